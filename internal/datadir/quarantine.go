package datadir

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/disk"
)

// A damaged log or store is set aside under one of these and a number. Nothing says what
// such a store holds, so only the operator may remove it.
const quarantinedLogPrefix, quarantinedStorePrefix = "salvage-", "damaged-store-"

// Quarantine has the next OpenReplica set aside what a closed replica has found damaged.
// A disk that takes no writes is no error, since that opening then does without the damaged part.
func (f *Folder) Quarantine(damage error) error {
	if err := f.quarantine(damage); err != nil && !f.refusesWrites(err) {
		return err
	}
	return nil
}

// QuarantinedStores returns the names of the stores that have been set aside, oldest first.
func (f *Folder) QuarantinedStores() []string { return f.quarantined(quarantinedStorePrefix) }

// replicaFolders returns the folders that a quarantine clears.
func replicaFolders(withStore bool) []string {
	folders := []string{replica.LogDir, replica.IncomingDir, replica.SnapshotsDir}
	if withStore {
		folders = append(folders, replica.StoreDir, restoredDir)
	}
	return folders
}

// quarantine durably decides to set damaged folders aside. A store whose log is
// damaged is only an old disk. A store that cannot be opened at all must be refilled from a peer.
func (f *Folder) quarantine(damage error) error {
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
func (f *Folder) clear() error {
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

func (f *Folder) hasTables() bool {
	names, _ := f.opts.FS.List(f.path(replica.StoreDir))
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, disk.TableSuffix) })
}

// quarantined returns the names of the folders that have been set aside under a prefix, oldest first.
func (f *Folder) quarantined(prefix string) []string {
	names, _ := f.opts.FS.List(f.opts.Dir) // quarantinedLogs meets the same trouble, and reports it
	return withPrefix(names, prefix)
}

func withPrefix(names []string, prefix string) []string {
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, prefix) })
	slices.Sort(names)
	return names
}

// quarantinedLogs describes the logs that have been set aside, for the replica that is about to be opened.
func (f *Folder) quarantinedLogs() (replica.Quarantine, error) {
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
func (f *Folder) setAside(name, prefix string) error {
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

// noteLogHeld remembers all that the disk had, if a log that has just been set aside says so exactly.
// The member then need not hear from every other before it answers.
func (f *Folder) noteLogHeld(r *replica.Replica) error {
	logs := r.Quarantined().Logs
	if state := f.nodeState.Get(); state.Used || state.Stale != nodestate.DamagedLog || len(logs) == 0 {
		return nil
	}
	held, err := logs[len(logs)-1].Held(r.Log().Head())
	if held != nil {
		held.Join(r.Clock())
		f.nodeState.Change(func(s *nodestate.State) { s.LogHeld = held })
	}
	return err
}

// noteLogHeads has peers judge the own edits that only the logs have. If those are of a second life, the replica
// would otherwise be refilled with the first life's under the same dots, and the logs be taken for delivered.
func (f *Folder) noteLogHeads(r *replica.Replica) error {
	self, last := f.opts.Identity.Self().ID, map[causal.Origin]causal.Head{}
	skipped := r.Quarantined().All.Of(func(m causal.MemberID) bool { return m != self })
	skipped.Join(r.Clock())
	for _, log := range r.Quarantined().Logs {
		for e, err := range log.EntriesBeyond(r.Origins().With(skipped)) {
			if err != nil {
				return err
			} else if origin := e.First.Origin; origin.Member() == self && e.Last().Counter > last[origin].Counter {
				last[origin] = causal.Head{Dot: e.Last(), Digest: causal.HashOf(e.Batch)}
			}
		}
	}
	if len(last) > 0 {
		f.nodeState.Change(func(s *nodestate.State) { s.NoteUnchecked(slices.Collect(maps.Values(last))) })
	}
	return nil
}
