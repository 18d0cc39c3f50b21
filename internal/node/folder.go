package node

import (
	"cmp"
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

// Found makes the data folder of a founder, whose first start is ready at once. A copy of it
// may be a first start too, or a machine that has been rebuilt, so that waits for the other founders (R16).
func Found(dataDir string) error { return FoundOn(vfs.Default, dataDir, format.Supported.Newest) }

// FoundOn is Found on any file system, and in any format.
func FoundOn(files vfs.FS, dataDir string, inUse int) error {
	if err := disk.MakeDir(files, dataDir); err != nil {
		return err
	}
	if err := markFormat(files, dataDir, inUse); err != nil {
		return err
	}
	marker, err := newMarker(files, dataDir)
	if err != nil {
		return err
	}
	return nodestate.New(files, dataDir, nodestate.State{Marker: marker, FoundedAt: time.Now().Unix()}).Save()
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

// openFormat comes before anything judges or changes a folder, since a later format would look like damage.
func openFormat(files vfs.FS, dir string, reads format.Range) (*format.Markers, error) {
	was, err := nodestate.Load(files, dir)
	unfilled := err == nil && was.Get().Stale == nodestate.Empty
	return format.Open(files, dir, reads, !unfilled && disk.Exists(files, files.PathJoin(dir, replica.StoreDir)))
}

// markFormat sets the format of a folder that has no replica yet.
func markFormat(files vfs.FS, dir string, inUse int) error {
	markers, err := format.Open(files, dir, format.Supported, false)
	if err != nil {
		return err
	}
	return markers.Use(inUse, func() {})
}

func lockFolder(files vfs.FS, dir string) (io.Closer, error) {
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
	readOnly  bool             // as was found at the start, or on opening the replica again
	hearsay   *replica.Hearsay // is set only in a shadow
	// originsLost says that the retired origins must be rebuilt before the replica is opened.
	originsLost bool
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

// markUsed notes that a replica has been opened.
func (f *folder) markUsed(r *replica.Replica) {
	if !f.nodeState.Get().Used {
		f.nodeState.Change(func(s *nodestate.State) { s.Used, s.NewLogFrom = true, r.Quarantined().NewLogFrom })
	}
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
	if errors.Is(damage, replica.ErrOriginsLost) { // for which nothing need be set aside
		f.opts.Logger.Error("some retired origins are lost, so the node rebuilds them from its records, and will resync from a peer", "error", damage)
		f.originsLost = true
		return nil
	}
	f.opts.Logger.Error("stored data is damaged, so the node will sync from a peer and keep its own edits that it can still read", "error", damage)
	if err := disk.MakeDir(f.opts.FS, f.path(replica.LogDir)); err != nil { // so that a log which is missing is named too
		return err
	}
	refill := errors.As(damage, new(replica.StoreDamage))
	f.nodeState.Change(func(s *nodestate.State) {
		if refill {
			s.LogsPutBack = nil
		}
		why := nodestate.Damaged
		if s.Stale == "" && !s.Refill && !refill {
			why = nodestate.DamagedLog
		}
		s.DamagedCopy = s.DamagedCopy || s.Stale == nodestate.Copied
		s.Stale, s.LogHeld, s.Used, s.Refill = why, nil, false, s.Refill || refill
		s.Clear = replicaFolders(s.Refill)
	})
	return f.nodeState.Save()
}

// clear carries out quarantine's decision. The log is kept for edit recovery, and the store for the operator.
func (f *folder) clear() error {
	folders := f.nodeState.Get().Clear
	if len(folders) == 0 {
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
	q := replica.Quarantine{Fresh: !state.Used && state.Stale != nodestate.Restored, StoreLost: state.Refill, NewLogFrom: state.NewLogFrom, Own: state.LogsOwn, PutBack: state.LogsPutBack}
	for _, name := range withPrefix(names, quarantinedLogPrefix) {
		q.Logs = append(q.Logs, f.path(name))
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

// noteProvenance remembers how own edits came to be on the disk, for when it is no longer stale, or some of its old logs have gone (R15).
func (f *folder) noteProvenance(r *replica.Replica) {
	f.nodeState.Change(func(s *nodestate.State) {
		if s.RecoveredUnrecorded() {
			s.Recovered = r.Quarantined().Own
		} else if !s.Used {
			s.Stored = storedOfOneLife(*s, r.Clock().OfMember(r.Origin().Member()))
		}
		if s.LogsOwn = r.Quarantined().Own; s.Replaced() {
			s.Inherited = r.Clock().OfMember(r.Origin().Member())
		}
		if s.Stale == nodestate.Copied || s.DamagedCopy {
			s.InCopy, s.DamagedCopy = s.Inherited.Clone(), false
			s.InCopy.Join(s.LogsOwn)
		}
		if word := f.opts.ResumedFrom.String(); word != "" && word != s.CommonBy { // it may correct the last
			s.Common, s.CommonBy = nil, word
		}
	})
	f.spare(r)
}

// noteCommon keeps later passes from judging edits again, since their proof may be trimmed, or the operator's word taken out (R15).
func (f *folder) noteCommon(r *replica.Replica, common causal.Clock) {
	if len(common) == 0 {
		return
	}
	f.nodeState.Change(func(s *nodestate.State) {
		common.Join(s.Common)
		s.Common = common
	})
	f.spare(r)
}

// spare tells the replica which own edits no edit recovery doubts.
func (f *folder) spare(r *replica.Replica) {
	state := f.nodeState.Get()
	spared := state.Recovered.Clone()
	spared.Join(state.Common)
	spared.Join(state.Stored)
	spared.Join(state.InCopy)
	r.Branches().Doubts().Spare(spared)
}

// storedOfOneLife returns the own edits of a store that has outlived its log, which a meeting will compare. One that has been lost has none.
// It leaves out what has come since an earlier log was set aside, unless that has been recovered, since it may be of another life.
func storedOfOneLife(s nodestate.State, own causal.Clock) causal.Clock {
	stored := causal.Clock{}
	for o, n := range own {
		if s.LogsOwn[o] > s.Recovered[o] {
			n = min(n, s.Stored[o])
		}
		stored.Raise(causal.Dot{Origin: o, Counter: n})
	}
	return stored
}

// provenance is what the replica needs of that.
func (f *folder) provenance() replica.Provenance {
	s := f.nodeState.Get()
	p := replica.Provenance{Replaced: s.Replaced(), Inherited: s.Inherited}
	if f.opts.ResumedFrom.String() != s.SpentResume {
		p.Resume = f.opts.ResumedFrom
	}
	return p
}

// spendResume keeps a setting that has been left in place from answering a later doubt (R15). A start without it lets it be given again.
func (f *folder) spendResume(whole bool) {
	if word := f.opts.ResumedFrom.String(); word != f.nodeState.Get().SpentResume && (whole || word == "") {
		f.nodeState.Change(func(s *nodestate.State) { s.SpentResume = word })
	}
}
