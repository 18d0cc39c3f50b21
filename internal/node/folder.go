package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	lockName = "lock"
	// A damaged log or store is set aside under one of these and a number. Nothing says what
	// such a store holds, so only the operator may remove it.
	quarantinedLogPrefix, quarantinedStorePrefix = "salvage-", "damaged-store-"
)

// Found makes the data folder of a founder whose fellow founders are on other machines. Neither the folder nor a copy
// of it can tell whether another copy has been served, so each waits for the other founders before it first answers.
func Found(files vfs.FS, dataDir string) error { return found(files, dataDir, true) }

// FoundLocal is Found for a cluster that is all on this machine. The folder itself then answers at once, and only a copy waits.
func FoundLocal(files vfs.FS, dataDir string) error { return found(files, dataDir, false) }

func found(files vfs.FS, dataDir string, spread bool) error {
	if err := disk.MakeDir(files, dataDir); err != nil {
		return err
	}
	if err := format.Mark(files, dataDir); err != nil {
		return err
	}
	marker, err := newMarker(files, dataDir)
	if err != nil {
		return err
	}
	return nodestate.New(files, dataDir, nodestate.State{Marker: marker, FoundedAt: time.Now().Unix(), Spread: spread}).Save()
}

// NoteGrowth tells a founder's data folder that has never been served that the cluster has gained a member, which the
// founder does not know of. Neither the folder nor a copy of it then begins a cluster (R16). Any other folder, or none, is left alone.
func NoteGrowth(dataDir string) error {
	unserved := func() (*nodestate.File, bool) {
		file, err := nodestate.Load(vfs.Default, dataDir)
		return file, err == nil && !file.Get().Used && file.Get().Stale == "" && !file.Get().Grown
	}
	if _, ok := unserved(); !ok {
		return nil
	}
	lock, err := lockFolder(vfs.Default, dataDir)
	if err != nil {
		return nil // its first start is under way
	}
	defer lock.Close()
	file, ok := unserved()
	if !ok {
		return nil
	}
	file.Change(func(s *nodestate.State) { s.Grown = true })
	return file.Save()
}

func takeLock(files vfs.FS, dir string) (io.Closer, error) {
	if err := disk.MakeDir(files, dir); err != nil && !(disk.Exists(files, dir) && disk.Unwritable(files, dir, err)) {
		return nil, err
	}
	lock, err := files.Lock(files.PathJoin(dir, lockName))
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s; is it in use by another process? %w", dir, err)
	}
	return lock, nil
}

// A folder is a node's data folder, and what the node knows of how far it can be trusted.
type folder struct {
	opts      *Options
	nodeState *nodestate.File
	readOnly  bool // as was found at the start, or on opening the replica again
	// full says that it is readOnly only for want of room, and acceptLater that stale data is to be accepted once there is some.
	full, acceptLater bool
	// storeUnusable says that a read-only replica cannot be opened with the store, which it would first have to mend.
	storeUnusable bool
	// lastOld, if it is not nil, is the last incarnation of a store that has yet to be migrated.
	lastOld *causal.Origin
	// roomPause is the rounds from one try at a full disk to the next, and roomWait those that are left.
	roomPause, roomWait int
}

func (f *folder) path(names ...string) string {
	return f.opts.FS.PathJoin(append([]string{f.opts.Dir}, names...)...)
}

func (f *folder) unwritable(err error) bool { return disk.Unwritable(f.opts.FS, f.opts.Dir, err) }

// refusesWrites reports whether err came of a disk that is full, or unwritable.
func (f *folder) refusesWrites(err error) bool { return disk.NoSpace(err) || f.unwritable(err) }

// inspect loads the node's state, and notices an empty or copied disk.
func (f *folder) inspect() (err error) {
	files := f.opts.FS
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
	f.nodeState.Change(func(s *nodestate.State) { s.Begin(f.opts.WallClock()) })
	if err := f.saveNodeStateAtStart(); err != nil {
		return err
	}
	f.renewMarks()
	return nil
}

// saveNodeStateAtStart lets a folder that holds a replica start on a full or read-only disk. The next
// start would find again all that this one has found, and each round tries again to save it.
func (f *folder) saveNodeStateAtStart() error {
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

// noteOpened records that a replica has been opened for writing.
func (f *folder) noteOpened(r *replica.Replica, acceptStale bool) error {
	if err := f.noteLogHeld(r); err != nil {
		return fmt.Errorf("read the log that was set aside: %w", err)
	}
	if acceptStale {
		f.acceptStaleData()
	}
	if !f.nodeState.Get().Used {
		f.nodeState.Change(func(s *nodestate.State) { s.Used, s.NewLogFrom = true, r.Quarantined().NewLogFrom })
	}
	f.roomPause = 0
	return f.saveNodeStateAtStart()
}

// hasRoom reports whether to try a full disk again. It may have bytes to spare, and no inode or quota.
// Each try drops the links, so the pauses between those that fail double.
func (f *folder) hasRoom() bool {
	const pauseMax = 256
	if f.roomWait--; f.roomWait > 0 || disk.NewVolume(context.Background(), f.opts.FS, f.opts.Dir).Full() {
		return false
	}
	f.nodeState.Change(func(*nodestate.State) {})
	if f.nodeState.Save() != nil {
		return false
	}
	f.roomPause = min(2*f.roomPause+1, pauseMax)
	f.roomWait = f.roomPause
	return true
}

// doWithoutStore is for a read-only folder. Its replica then has less than the disk, so it must vouch for nobody.
func (f *folder) doWithoutStore() {
	f.storeUnusable = true
	f.nodeState.Change(func(s *nodestate.State) { s.Stale, s.LogHeld = nodestate.Damaged, nil })
}

// without returns the folders that a read-only replica must do without, since they are damaged and cannot be set aside.
func (f *folder) without() []string {
	if !f.readOnly {
		return nil
	} else if f.storeUnusable {
		return replicaFolders(true)
	}
	return f.nodeState.Get().Clear
}

// acceptStaleData ends a wait for a peer before it has begun.
func (f *folder) acceptStaleData() {
	if was := f.nodeState.Get(); !was.Whole() {
		f.opts.Logger.Warn("answering from a disk that may be out of date, as asked", "because", cmp.Or(was.Stale, "it has not caught up"))
		f.nodeState.Change(func(s *nodestate.State) { s.Accept(f.opts.Retention) })
	}
}

// replicaFolders returns the folders that a quarantine clears.
func replicaFolders(withStore bool) []string {
	folders := []string{replica.LogDir, replica.IncomingDir, replica.SnapshotsDir}
	if withStore {
		folders = append(folders, replica.StoreDir)
	}
	return folders
}

// quarantine durably decides to set damaged folders aside. A store whose log is
// damaged is only an old disk. A store that cannot be opened at all must be refilled from a peer.
func (f *folder) quarantine(damage error) error {
	f.opts.Logger.Error("stored data is damaged, so the node will sync from a peer and keep its own edits that it can still read", "error", damage)
	refill := errors.As(damage, new(replica.StoreDamage))
	f.nodeState.Change(func(s *nodestate.State) {
		why := nodestate.Damaged
		if s.Stale == "" && !s.Refill && !refill {
			why = nodestate.DamagedLog
		}
		s.Stale, s.LogHeld, s.Used, s.Refill = why, nil, false, s.Refill || refill
		s.Clear = replicaFolders(s.Refill)
	})
	if f.readOnly { // a later start finds the same damage
		return nil
	}
	// A log that is missing must be set aside too, so that its loss is named.
	return errors.Join(disk.MakeDir(f.opts.FS, f.path(replica.LogDir)), f.nodeState.Save())
}

// clear carries out quarantine's decision. The log is kept for edit recovery, and the store for the operator.
func (f *folder) clear() error {
	folders := f.nodeState.Get().Clear
	if len(folders) == 0 || f.readOnly {
		return nil
	} else if err := f.nodeState.Save(); err != nil { // the disk may have had no room for the decision
		return err
	}
	if err := f.setAside(replica.LogDir, quarantinedLogPrefix); err != nil {
		return err
	}
	if slices.Contains(folders, replica.StoreDir) && f.nodeState.Get().Stale == nodestate.Damaged && f.hasTables() {
		if err := f.setAside(replica.StoreDir, quarantinedStorePrefix); err != nil {
			return err
		}
	}
	for _, name := range folders {
		if err := disk.RemoveAll(f.opts.FS, f.path(name)); err != nil {
			return err
		}
	}
	f.nodeState.Change(func(s *nodestate.State) { s.Clear = nil })
	return f.nodeState.Save()
}

func (f *folder) hasTables() bool {
	names, _ := f.opts.FS.List(f.path(replica.StoreDir))
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, disk.TableSuffix) })
}

// quarantined returns the names of the folders that have been set aside under a prefix, oldest first.
func (f *folder) quarantined(prefix string) []string {
	names, _ := f.opts.FS.List(f.opts.Dir) // quarantinedLogs meets the same trouble, and reports it
	return withPrefix(names, prefix)
}

func withPrefix(names []string, prefix string) []string {
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
	slices.Sort(names)
	return names
}

// quarantinedLogs describes the logs that have been set aside, for the replica that is about to be opened.
func (f *folder) quarantinedLogs() (replica.Quarantine, error) {
	names, err := f.opts.FS.List(f.opts.Dir)
	state := f.nodeState.Get()
	q := replica.Quarantine{Fresh: !state.Used && state.Stale != nodestate.Restored, StoreLost: state.Refill, NewLogFrom: state.NewLogFrom}
	for _, name := range withPrefix(names, quarantinedLogPrefix) {
		q.Logs = append(q.Logs, f.path(name))
	}
	if slices.Contains(f.without(), replica.LogDir) {
		q.Logs = append(q.Logs, f.path(replica.LogDir))
	}
	return q, err
}

// setAside durably moves one of the replica's folders out of the way, if it exists.
func (f *folder) setAside(name, prefix string) error {
	files := f.opts.FS
	if !disk.Exists(files, f.path(name)) {
		return nil
	}
	next := 0
	for _, older := range f.quarantined(prefix) {
		if n, err := strconv.Atoi(strings.TrimPrefix(older, prefix)); err == nil {
			next = max(next, n+1)
		}
	}
	if err := files.Rename(f.path(name), f.path(fmt.Sprintf("%s%04d", prefix, next))); err != nil {
		return err
	}
	return disk.SyncDir(files, f.opts.Dir)
}
