package index

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

// A large state delta is worked into a copy of each index while it is being staged, and the copies take the indexes'
// places at the install. Queries so go on from the old records' index to the new records', with no build between.
// See journal/views-of-a-state-delta.md.
//
// A copy is a checkpoint of its index's tree, and follows no edit. Each staged change is applied to its key's row
// (staged.go). After the install the copy follows the log from where it was made. That is right because the edits which
// are delivered meanwhile commute with the state delta (R8).
// Whatever goes wrong with a copy, the index itself checks the changed keys afterwards (stale.go).
const (
	// previewsDir has the copies. It is no index's folder, since those end with a hash.
	previewsDir = "previews"
	// stagedPosition stands for that of an install which has yet to come.
	stagedPosition = math.MaxUint64
	// An install waits previewPatienceRounds for copies that make no progress. If they do, it waits for longer, by
	// previewStagings times what the staging took.
	previewPatienceRounds, previewStagings = 3, 4
)

// A staging is what the engine has told of one state delta. It is safe for concurrent use.
type staging struct {
	began time.Time
	// The edits up to the position base include all that the staged changes can remove. A copy must have them.
	base   uint64
	mu     sync.Mutex
	tables []string
	// installedAt is the position of the install's entry, and ended says that no more tables will come.
	installedAt uint64
	ended       bool
	// awaited says that the install is waiting, and done that it need not. steps counts those of the preview.
	awaited, done bool
	steps         int
}

func (st *staging) with(use func()) {
	st.mu.Lock()
	defer st.mu.Unlock()
	use()
}

// A preview is the copies for one state delta. The set's lock guards it.
type preview struct {
	*staging
	listed []staleKeys // of the tables that have been looked at
	paths  []string    // of those
	keys   uint64
	copies []*index
	// copied has the indexes that have been copied, or could not be.
	copied  []*index
	changes stagedChanges
}

// pending reports whether some copy has keys to check. v may be nil.
func (v *preview) pending() bool {
	return v != nil && slices.ContainsFunc(v.copies, func(c *index) bool { return len(c.Stale) > 0 && !c.failed() })
}

// Preview implements engine.Previewer.
func (s *Set) Preview(tables []string) {
	st := s.staging.Load()
	if tables == nil && s.staging.Swap(nil) != nil {
		st.with(func() { st.ended = true })
	} else if tables != nil {
		if st == nil {
			st = &staging{began: time.Now(), base: s.eng.Applied()}
			s.staging.Store(st)
		}
		st.with(func() { st.tables = tables })
	}
	s.wake.Send()
}

// AwaitPreview implements engine.Previewer.
func (s *Set) AwaitPreview(ctx context.Context) {
	st := s.staging.Load()
	if st == nil || len(s.all()) == 0 {
		return
	}
	st.with(func() { st.awaited = true })
	s.wake.Send()
	patience := previewPatienceRounds * s.round
	ctx, cancel := context.WithTimeout(ctx, patience+previewStagings*time.Since(st.began))
	defer cancel()
	for steps, movedAt := 0, time.Now(); time.Since(movedAt) < patience; {
		var done bool
		st.with(func() {
			if done = st.done; st.steps != steps {
				steps, movedAt = st.steps, time.Now()
			}
		})
		if done || !signal.Sleep(ctx, s.round/64) {
			return
		}
	}
}

// noteInstall is told of every change that the log has no edits for.
func (s *Set) noteInstall(position uint64, tables []string) {
	if st := s.staging.Load(); st != nil {
		st.with(func() {
			if slices.Equal(st.tables, tables) {
				st.installedAt = position
			}
		})
	}
}

// stepPreview takes the copies a step further, and reports whether there was anything to do. The indexes must have
// reached the moment. It needs the lock.
func (s *Set) stepPreview(now *kv.Moment) (worked bool) {
	if st := s.staging.Load(); s.preview == nil && st != nil && len(s.all()) > 0 {
		s.preview = &preview{staging: st}
	}
	v := s.preview
	if v == nil {
		return false
	}
	var tables []string
	var awaited, over bool
	v.with(func() { tables, awaited, over = v.tables, v.awaited, v.done || v.installedAt > 0 })
	if over || now.Position < v.base { // the moment was taken before the staging began
		return false
	}
	usable := !s.eng.Volume().Full() && s.listStaged(tables) == nil
	// A query waits for the check of a few keys, which is cheaper than a copy.
	worked = usable && v.keys > s.listedKeys && (s.copyNext(now) || s.checkStaged(now) || awaited && v.flushing())
	v.with(func() {
		if worked {
			v.steps++
		}
		v.done = !usable || awaited && !worked
	})
	return worked
}

// listStaged gives the copies the keys of the tables that are new.
func (s *Set) listStaged(tables []string) error {
	v := s.preview
	for _, path := range tables[len(v.paths):] {
		keys, count, err := store.TableSpan(s.files, path)
		if err != nil {
			return err
		}
		stale := staleKeys{deltaTable{stagedPosition, len(v.paths)}, store.Ranges{keys}, count}
		if v.paths, v.keys = append(v.paths, path), v.keys+count; count == 0 {
			continue
		}
		v.listed = append(v.listed, stale)
		for _, c := range v.copies {
			c.noteStale([]staleKeys{stale})
		}
	}
	return nil
}

// copyNext copies one more index, and reports whether any was left. One that has keys to check gets no copy.
func (s *Set) copyNext(now *kv.Moment) bool {
	v := s.preview
	i := slices.IndexFunc(s.all(), func(ix *index) bool {
		return !slices.Contains(v.copied, ix) && ix.complete() && !ix.failed()
	})
	if i < 0 {
		return false
	}
	ix := s.all()[i]
	v.copied = append(v.copied, ix)
	ix.flush()
	dir := s.path(previewsDir, ix.folder())
	err := errors.Join(ix.tree.Await(ix.ctx, ix.lastFlush), disk.RemoveAll(s.files, dir), disk.MakeDir(s.files, s.path(previewsDir)))
	if err == nil && ix.tree.Checkpoint(ix.ctx, s.files, dir) == nil {
		c := s.openIndexIn(dir, ix.Declaration, now)
		c.Rewind, v.copies = nil, append(v.copies, c)
		c.noteStale(v.listed)
	}
	return true
}

// checkStaged is Set.build for the copies.
func (s *Set) checkStaged(now *kv.Moment) (worked bool) {
	behind := slices.DeleteFunc(slices.Clone(s.preview.copies), func(c *index) bool { return len(c.Stale) == 0 })
	p := s.nextPass(behind, true)
	for _, b := range p.builders {
		b.ix.Seen = now.Session()
	}
	return s.runPass(&p, now)
}

// flushing has the copies saved, so that little is left to do at the install. It reports whether any had to be.
func (v *preview) flushing() (any bool) {
	for _, c := range v.copies {
		if !c.failed() && c.memtableBytes > 0 {
			c.flush()
			_, any = c.tree.Await(c.ctx, c.lastFlush), true // a failure ends the copy
		}
	}
	return any
}

// reviewPreview ends a preview whose state delta has been installed by a moment, or discarded. It needs the lock.
func (s *Set) reviewPreview(now *kv.Moment) {
	v := s.preview
	if v == nil {
		return
	}
	var installedAt uint64
	var ended bool
	v.with(func() { installedAt, ended = v.installedAt, v.ended })
	if installedAt == 0 && !ended || installedAt > now.Position {
		return
	}
	next := slices.Clone(s.all())
	for _, c := range v.copies {
		i := slices.IndexFunc(next, func(ix *index) bool { return ix.equal(c.Declaration) })
		if installedAt > 0 && i >= 0 && s.saveInstalled(c, installedAt, now) {
			next[i] = s.replace(next[i], c, now)
		}
	}
	if s.dropPreview(); !slices.Equal(next, s.all()) {
		s.indexes.Store(&next)
		s.follower.restart()
		s.unsynced.noteAll(now.Position)
	}
}

// saveInstalled makes a copy into an index that has been told of an install, and reports whether it could.
func (s *Set) saveInstalled(c *index, position uint64, now *kv.Moment) bool {
	if _, err := s.eng.Log().From(c.Position + 1).Next(); err != nil || c.failed() || !c.Built {
		return false
	}
	for i := range c.Stale {
		c.Stale[i].Table.Position = position
	}
	dense, sparse := s.scanWhereDense(nil, c.Stale, now)
	c.Stale = sparse
	c.uncheck(dense...)
	c.Previewed, c.Seen = position, now.Session()
	c.flush()
	return c.tree.Await(c.ctx, c.lastFlush) == nil
}

// replace puts a copy's folder in the place of an index's, and opens it there. A crash in between costs a build.
func (s *Set) replace(old, c *index, now *kv.Moment) *index {
	old.replaced.Store(true)
	old.close()
	c.close()
	dir := s.path(old.folder())
	if s.files.Rename(dir, s.path(previewsDir, "replaced-"+old.folder())) == nil {
		_ = s.files.Rename(s.path(previewsDir, old.folder()), dir) // or the index is built again
		_ = disk.SyncDir(s.files, s.path())                        // or a crash brings back the old one, which is right too
	}
	return s.openIndex(old.Declaration, now)
}

// dropPreview closes the copies that are left. Their folder is swept like that of an index which has been dropped.
func (s *Set) dropPreview() {
	if s.preview == nil {
		return
	}
	for _, c := range s.preview.copies {
		c.close()
	}
	s.preview.changes.close()
	s.swept = s.swept && len(s.preview.copied) == 0
	s.preview = nil
}

// copies returns those of the indexes, if a state delta is being previewed. It needs the lock.
func (s *Set) copies() []*index {
	if s.preview == nil {
		return nil
	}
	return s.preview.copies
}
