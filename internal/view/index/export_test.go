package index

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
)

// ShrinkPages makes every kind of page end after a few documents.
func (s *Set) ShrinkPages() { s.bounds = bounds{work: 3 * documentWork, time: time.Hour, bytes: 100} }

// Hasten makes references frequent, and windows so many edits long. It must come before any edit.
func (s *Set) Hasten(windowEdits int) {
	s.Paused(func() {
		s.annotator.tuning, s.annotator.random = tuning{editsPerOrigin: 1}, rand.New(rand.NewPCG(uint64(s.eng.Options().Member), 0))
		s.annotator.window.capacity, s.follower.carried.window.capacity = windowEdits, windowEdits
		s.annotator.forget()
		s.follower.forget()
	})
}

// AnnounceNext has the next edit that may change an index announce a reference, and no other for an hour.
func (s *Set) AnnounceNext() {
	s.annotator.tuning, s.annotator.announced = tuning{spread: time.Hour}, time.Time{}
}

// NeverAnnounce undoes AnnounceNext.
func (s *Set) NeverAnnounce() {
	s.annotator.tuning, s.annotator.announced = tuning{spread: time.Hour}, time.Now()
}

// AfterDrafts has a call follow each draft of a patch. That of a large document holds no lock.
func (s *Set) AfterDrafts(call func()) { s.db.SetAnnotator(interruptedAnnotator{s.annotator, call}) }

type interruptedAnnotator struct {
	*Annotator
	after func()
}

func (a interruptedAnnotator) Draft(key string, doc *document.Document, w document.Write) (document.Drafted, error) {
	defer a.after()
	return a.Annotator.Draft(key, doc, w)
}

// Audit checks that each index has just the entries that its digest stands for.
func (s *Set) Audit(ctx context.Context) (err error) {
	for _, ix := range s.all() {
		err = errors.Join(err, s.audit(ctx, ix, func(context.Context, int) {}))
	}
	return err
}

// AwaitAtMost sets how many keys a query waits for, when a state delta has left them to be checked.
func (s *Set) AwaitAtMost(keys int64) { s.Paused(func() { s.awaitedKeys = keys }) }

// ListAtMost sets how many keys a state delta may have, and still be checked key by key wherever they are dense.
func (s *Set) ListAtMost(keys uint64) { s.Paused(func() { s.listedKeys = keys }) }

// Copies counts those that are being prepared for a state delta.
func (s *Set) Copies() (n int) {
	s.Paused(func() { n = len(s.copies()) })
	return n
}

// WithholdDescriptors leaves the indexes only so many more, until end.
func (s *Set) WithholdDescriptors(left int64) (end func()) {
	withheld := s.files.left.Swap(left) - left
	return func() { s.files.left.Add(withheld) }
}

// DescriptorsLeft returns how many more files the indexes may open.
func (s *Set) DescriptorsLeft() int64 { return s.files.left.Load() }

// Digests returns that of each index, once it has followed the whole log, and saves them all if that is asked.
func (s *Set) Digests(ctx context.Context, flush bool) (map[string]uint64, error) {
	digests := map[string]uint64{}
	now, err := s.caughtUp(ctx, s.newPace(), &index{}, false, func() (err error) {
		for _, ix := range s.all() {
			if digests[ix.Name] = ix.Digest; flush && err == nil {
				ix.flush()
				err = ix.tree.Await(ctx, ix.lastFlush)
			}
		}
		return err
	})
	if err == nil {
		now.Close()
	}
	return digests, err
}

// Compact rewrites every index, and returns how many entries and rows are left.
func (s *Set) Compact(ctx context.Context) (left uint64, _ error) {
	for _, ix := range s.all() {
		if err := ix.tree.Compact(ctx); err != nil {
			return 0, err
		}
		left += ix.tree.Entries()
	}
	return left, nil
}

// Paused calls do while nothing is followed or built.
func (s *Set) Paused(do func()) {
	if now, err := s.at(s.ctx, false, func(*kv.Moment) error { do(); return nil }); err == nil {
		now.Close()
	}
}

// FollowOneStep needs Paused. It follows one run of the log, and returns the size of the first index's memtable, and its limit.
func (s *Set) FollowOneStep() (held, limit int64) {
	now, _ := s.db.Moment(s.ctx, false)
	defer now.Close()
	_, _ = s.follower.advance(s.ctx, now)
	return s.all()[0].memtableBytes, s.memtableBytes(1)
}

// SaveBehind needs Paused, and indexes that had caught up. It follows only so many batches, and saves the indexes as they are then.
func (s *Set) SaveBehind(ctx context.Context, batches uint64) error {
	now, err := s.db.Moment(ctx, false)
	if err != nil {
		return err
	}
	defer now.Close()
	f, indexes := &s.follower, s.all()
	for _, ix := range indexes {
		ix.Seen = now.Session()
	}
	f.pending, err = f.log.NextUntil(min(f.reached+batches, now.Position), nil)
	for len(f.pending) > 0 {
		events, _ := f.followRun(now, indexes)
		f.reached, f.pending = f.pending[events-1].Position, f.pending[events:]
	}
	for _, ix := range indexes {
		ix.Position = f.reached
		ix.flush()
		err = errors.Join(err, ix.tree.Await(ctx, ix.lastFlush))
	}
	return err
}

// CompareWithDocuments checks every row and entry of the indexes, which must be ready, against the merged documents.
func (s *Set) CompareWithDocuments(ctx context.Context) error {
	digests, err := s.Digests(ctx, false)
	if err = errors.Join(err, s.Audit(ctx)); err != nil {
		return err
	}
	now, err := s.db.Moment(ctx, false)
	if err != nil {
		return err
	}
	defer now.Close()
	for _, ix := range s.all() {
		records, digest, fields := now.Records(ix.keys, false), uint64(0), len(ix.Fields)
		for ; records.Valid(); records.Next() {
			key := records.Key()
			var want row
			err = errors.Join(err, now.Merge(ctx, key, records.Peek(), func(doc *document.Document) { want = rowOf(doc, ix.Fields) }))
			for terms := range want.entries(fields) {
				digest += xxhash.Sum64(appendEntryKey(nil, &terms, key[len(document.Prefix):]))
			}
			got, unread := ix.readRow(key)
			for i, c := range got.cells[:fields] {
				if w := want.cells[i]; unread != nil || !slices.Equal(c.terms, w.terms) || !c.intricate && !w.intricate && c.holder != w.holder {
					err = errors.Join(err, fmt.Errorf("in %s, %q has the row %+v (%v), want %+v", ix.Name, key, got, unread, want))
				}
			}
		}
		if err = errors.Join(err, records.Close()); digest != digests[ix.Name] {
			err = errors.Join(err, fmt.Errorf("the entries of %s are not those of the documents", ix.Name))
		}
	}
	return err
}

// Stored counts the first index's entries and rows, dead or alive, in all its tables and memtables.
func (s *Set) Stored() uint64 { return s.all()[0].tree.Entries() }

// StepsThroughEntries counts those of a walk through all the first index's entries.
func (s *Set) StepsThroughEntries() int {
	walk := s.all()[0].tree.Walk()
	defer walk.Close()
	for walk.Seek([]byte{tableEntries}, []byte{tableRows}); walk.Next(); {
	}
	return walk.Steps()
}

// ForgetReferences leaves the next that is announced as the only one for edits to name.
func (s *Set) ForgetReferences() { s.annotator.window.references = nil }

// FlushNow needs Paused. It saves the first index as far as that has come.
func (s *Set) FlushNow(ctx context.Context) error {
	ix := s.all()[0]
	ix.flush()
	return ix.tree.Await(ctx, ix.lastFlush)
}

// Retained counts the old sets of tables that the first index keeps for its leases.
func (s *Set) Retained() int {
	l := &s.all()[0].leases
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.retained)
}

// RestAfter needs Paused. It returns how long the follower would rest after a step.
func (s *Set) RestAfter(step time.Duration) time.Duration { return s.restAfter(step) }

// PreviewLate takes a step of the set's work, which is held up between taking its moment and previewing.
func (s *Set) PreviewLate(ctx context.Context, meanwhile func()) error {
	now, err := s.at(ctx, false, func(now *kv.Moment) (err error) {
		for reached := false; !reached && err == nil; {
			reached, err = s.follower.advance(ctx, now)
		}
		for meanwhile(); s.stepPreview(now); {
		}
		return err
	})
	if err == nil {
		now.Close()
	}
	return err
}
