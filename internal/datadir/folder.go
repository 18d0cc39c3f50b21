// Package datadir owns a member's data folder: its lock and owner, the markers that tell it from an older one,
// the quarantine and recovery of its damaged parts, and its backups. It decides how the replica in it is opened,
// and knows nothing of peers or clients.
package datadir

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const lockName = "lock"

// Options says which folder to open, and for which member.
type Options struct {
	FS        vfs.FS
	Dir       string
	Identity  *identity.Identity
	Logger    *slog.Logger
	WallClock func() time.Time
	// Memory and Retention are the replica's.
	Memory    int64
	Retention time.Duration
}

// A Folder is a locked data folder, and what is known of how far it can be trusted.
// Format, State, QuarantinedStores, Backup and Salvage are safe for concurrent use. The other methods need one caller at a time.
type Folder struct {
	opts      Options
	lock      io.Closer
	rounds    int // calls of Tend
	nodeState *nodestate.File
	format    *format.InUse
	readOnly  bool // as was found at the start, or on opening the replica again
	// full says that it is readOnly only for want of room, and acceptLater that stale data is to be accepted once there is some.
	full, acceptLater bool
	// lastOld, if it is not nil, is the last incarnation of a store that has yet to be migrated.
	lastOld *causal.Origin
	// restored, once it has been read, has the edits for whose sake restoredDir is kept.
	restored causal.Clock
	// roomPause is the rounds from one try at a full disk to the next, and roomWait those that are left.
	roomPause, roomWait int
}

// Open locks a data folder, migrates it if it is of an earlier release, and notes in its state whether it is empty, old or a copy.
func Open(ctx context.Context, opts Options) (*Folder, error) {
	lock, old, err := lockAnyFolder(opts.FS, opts.Dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{opts: opts, lock: lock}
	if old {
		err = f.migrateAtStart(ctx)
	}
	if err == nil {
		err = f.inspect()
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return f, nil
}

// Tend is due once in each round. It keeps the folder distinct from the copies and images that have been taken of it.
func (f *Folder) Tend() {
	if f.rounds++; f.rounds%markerRounds == 0 || f.markerSpent() {
		f.renewMarks()
	}
}

// Close is for a clean stop, once the replica has been closed.
func (f *Folder) Close() error {
	f.renewMarks()
	return f.Unlock()
}

// Unlock is for a start that has failed. It writes nothing.
func (f *Folder) Unlock() error { return f.lock.Close() }

// Format returns the level and the disk number of the folder.
func (f *Folder) Format() *format.InUse { return f.format }

// State returns what the member remembers apart from its data.
func (f *Folder) State() *nodestate.File { return f.nodeState }

func (f *Folder) path(names ...string) string {
	return f.opts.FS.PathJoin(append([]string{f.opts.Dir}, names...)...)
}

func (f *Folder) unwritable(err error) bool { return disk.Unwritable(f.opts.FS, f.opts.Dir, err) }

// refusesWrites reports whether err came of a disk that is full, or unwritable.
func (f *Folder) refusesWrites(err error) bool { return disk.NoSpace(err) || f.unwritable(err) }

// inspect loads the folder's format and the node's state, and notices an empty or copied disk.
func (f *Folder) inspect() (err error) {
	files := f.opts.FS
	if f.format, err = format.Load(files, f.opts.Dir); err != nil {
		return err
	}
	f.nodeState, err = nodestate.Load(files, f.opts.Dir)
	switch lost := errors.Is(err, fs.ErrNotExist) || errors.Is(err, disk.ErrDamaged); {
	case lost && disk.Exists(files, f.path(replica.StoreDir)):
		f.nodeState = nodestate.New(files, f.opts.Dir, nodestate.State{Stale: nodestate.Damaged, Used: true})
	case lost:
		f.nodeState = nodestate.New(files, f.opts.Dir, nodestate.State{Stale: nodestate.Empty, Refill: true, Clear: replicaFolders(true)})
	case err != nil:
		return err
	}
	if err := f.checkOwner(); err != nil {
		return err
	}
	if err := f.checkMarker(); err != nil {
		return err
	}
	if err := f.checkServed(); err != nil {
		return err
	}
	f.takeOverFiles()
	f.nodeState.Change(func(s *nodestate.State) { s.Begin(f.opts.WallClock()) })
	if err := f.saveNodeStateAtStart(); err != nil {
		return err
	}
	f.renewMarks()
	return nil
}

// saveNodeStateAtStart lets a folder that holds a replica start on a full or read-only disk. The next
// start would find again all that this one has found, and each round tries again to save it.
func (f *Folder) saveNodeStateAtStart() error {
	err := nameOwner(f.opts.FS, f.opts.Dir, f.opts.Identity)
	if err == nil {
		err = f.nodeState.Save()
	}
	unwritable := f.unwritable(err)
	switch used := f.nodeState.Get().Used || (unwritable || disk.NoSpace(err)) && f.hasServed(); {
	case used && disk.NoSpace(err):
		f.opts.Logger.Warn("the disk is full, so this member starts without writing to it, and refuses writes until there is room")
	case used && unwritable:
		f.opts.Logger.Error("the disk is read-only, or fails its writes, so this member starts only to send its edits to the others", "error", err)
		f.readOnly = true
	default:
		return err
	}
	return nil
}
