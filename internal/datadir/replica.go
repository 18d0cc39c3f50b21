package datadir

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
)

// Opened is a replica, and how its folder has had to open it.
type Opened struct {
	Replica *replica.Replica
	// Recovery puts back the edits of any logs that were set aside.
	Recovery *Recovery
	// ReadOnly says that the disk takes no writes, so the replica can only send.
	ReadOnly bool
	// AcceptStale says that the operator's acceptance of stale data applies to this replica.
	AcceptStale bool
}

// OpenReplica opens the folder's replica, and sets aside whatever it finds damaged. If the disk refuses a write
// that this takes, or a folder with a bad inode cannot be set aside, it opens the replica read-only. On a full disk, acceptStale is kept for the first opening that has room.
// Any replica that it has opened before must have been closed.
func (f *Folder) OpenReplica(opts replica.Options, acceptStale bool) (Opened, error) {
	acceptStale, f.acceptLater = acceptStale || f.acceptLater, false
	if f.full {
		f.readOnly, f.full = false, false
	}
	opened, err := f.tryOpen(opts, acceptStale)
	if f.readOnly || !f.refusesWrites(err) && !disk.BadInode(err) || !f.hasServed() {
		return opened, err
	}
	if f.readOnly, f.full = true, disk.NoSpace(err); f.full {
		f.acceptLater, acceptStale = acceptStale, false
	}
	f.opts.Logger.Error("the disk takes no writes, so this member starts only to send its edits to the others", "error", err)
	if opened, err = f.tryOpen(opts, acceptStale); errors.Is(err, disk.ErrReadsFail) { // it is out altogether, which may pass
		f.readOnly = false
	}
	return opened, err
}

func (f *Folder) tryOpen(opts replica.Options, acceptStale bool) (Opened, error) {
	r, err := f.openUndamaged(opts)
	if err != nil {
		return Opened{}, err
	}
	if err = f.noteLogHeads(r); err != nil {
		err = fmt.Errorf("read a log that was set aside: %w", err)
	} else if !f.readOnly {
		err = f.noteOpened(r, acceptStale)
	}
	if err != nil {
		return Opened{}, errors.Join(err, r.Close())
	}
	return Opened{Replica: r, Recovery: f.newRecovery(r, acceptStale), ReadOnly: f.readOnly, AcceptStale: acceptStale}, nil
}

// openUndamaged quarantines damaged parts until the rest opens.
func (f *Folder) openUndamaged(opts replica.Options) (*replica.Replica, error) {
	const attempts = 3 // the log may be found damaged, and then the store
	for attempt := 1; ; attempt++ {
		err := f.clear()
		if err == nil {
			opts.Quarantine, err = f.quarantinedLogs()
		}
		if err != nil {
			return nil, err
		}
		r, err := replica.Open(f.complete(opts))
		if !errors.Is(err, disk.ErrDamaged) || attempt == attempts {
			return r, err
		} else if err := f.quarantine(err); err != nil {
			return nil, err
		}
	}
}

// complete fills in the options of a replica that depend on its folder.
func (f *Folder) complete(opts replica.Options) replica.Options {
	state := f.nodeState.Get()
	opts.FS, opts.Dir, opts.Format = f.opts.FS, f.opts.Dir, f.format
	opts.Used, opts.Began = state.Used, state.Began
	opts.ReadOnly, opts.AwaitsRoom, opts.Without = f.readOnly, f.full, f.without()
	opts.Explained = func(o causal.Origin, began uint64) bool {
		state := f.nodeState.Get()
		return state.Replaced() || state.Explains(o, began)
	}
	return opts
}

// noteOpened records that a replica has been opened for writing.
func (f *Folder) noteOpened(r *replica.Replica, acceptStale bool) error {
	if err := f.noteLogHeld(r); err != nil {
		return fmt.Errorf("read the log that was set aside: %w", err)
	}
	if acceptStale {
		f.adoptOwnOrigins(r)
		f.acceptStaleData()
	}
	if !f.nodeState.Get().Used {
		f.nodeState.Change(func(s *nodestate.State) { s.Used, s.NewLogFrom = true, r.Quarantined().NewLogFrom })
	}
	f.roomPause = 0
	return f.saveNodeStateAtStart()
}

// HasRoom reports whether to try a full disk again. It may have bytes to spare, and no inode or quota.
// Each try drops the links, so the pauses between those that fail double.
func (f *Folder) HasRoom() bool {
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

// without returns the folders that a read-only replica must do without, since they are damaged and cannot be set aside.
func (f *Folder) without() []string {
	if !f.readOnly {
		return nil
	}
	return f.nodeState.Get().Clear
}

// adoptOwnOrigins notes those that a replaced disk came with, before the override makes it forget that it was replaced.
// They have ended, and a peer may have gone on with them. An unattached disk took none from its cluster.
func (f *Folder) adoptOwnOrigins(r *replica.Replica) {
	if was := f.nodeState.Get(); !was.Replaced() || r.Unattached(was.Inherited()) {
		return
	}
	for origin := range r.Clock().OfMember(r.Origin().Member()) {
		if origin != r.Origin() {
			f.nodeState.Change(func(s *nodestate.State) { s.Adopt(origin) })
		}
	}
}

// acceptStaleData ends a wait for a peer before it has begun.
func (f *Folder) acceptStaleData() {
	if was := f.nodeState.Get(); !was.Whole() {
		f.opts.Logger.Warn("answering from a disk that may be out of date, as asked", "because", cmp.Or(was.Stale, "it has not caught up"))
		f.nodeState.Change(func(s *nodestate.State) { s.Accept(f.opts.Retention) })
	}
}
