package replica

import (
	"errors"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/store"
)

// An accepted loss keeps each version that any member has left, so it must know of every removal that any member does (R14).
// A record shows a removal only by what it lacks, and in a hole that proves nothing. So there the removals are kept among
// the pending ones until the hole ends, and each hole has a survey of what it may have lost. Anything else that is missing was removed.

// wholeKeysMax bounds a survey, which is written with every flush.
const wholeKeysMax = 1024

// allKeepRemovals reports whether every member does this, which release 1.0 did not.
func (d *Damage) allKeepRemovals() bool {
	return d.r.opts.Format == nil || d.r.opts.Format() >= format.Second
}

// keepRemovals keeps those of an edit in a hole.
func keepRemovals(b *store.Batch, e *causal.Edit) {
	for _, p := range e.Replaces {
		b.Pend(causal.Pending{Key: e.Key, Removal: causal.Removal{Dot: p.Dot, Cut: p.Cut, Mark: p.Mark}})
	}
}

// within yields the removals that are pending or kept in a range, a page at a time. It needs the write lock.
func (p *pendingRemovals) within(keys store.Range) iter.Seq[causal.Pending] {
	return func(yield func(causal.Pending) bool) {
		for after := ""; ; {
			page, more, err := p.r.store.Pending().Page(keys, after, partBytesMax)
			p.check(err)
			for _, removal := range page {
				if !yield(removal) {
					return
				}
			}
			if !more || err != nil {
				return
			}
			after = store.WaitingOf(page[len(page)-1]).Place()
		}
	}
}

// dropKept goes with the end of a hole. It does not carry them out, since a result must be taken as it is. It needs the write lock.
func (p *pendingRemovals) dropKept(b *store.Batch, keys store.Range) {
	for removal := range p.within(keys) {
		if !p.r.history.Covers(removal.Dot) {
			continue
		}
		if _, waits := p.r.marks.find(removal.Key, causal.Marked{Dot: removal.Dot, Mark: removal.Mark}); !waits {
			b.Unpend(store.WaitingOf(removal))
		}
	}
}

// reviewKept drops those of the holes that have ended by no repair.
func (p *pendingRemovals) reviewKept() error {
	if err := p.r.lock.Lock(p.r.ctx); err != nil {
		return err
	}
	defer p.r.lock.Unlock()
	return p.review()
}

// survey notes what the tables above this disk's damage still say, before a compaction or the log is applied to them.
func (d *Damage) survey() error {
	r := d.r
	holes := r.store.Holes().Unsurveyed()
	surveys, removals := map[int]store.Survey{}, 0
	for i, h := range holes.Records() {
		if later := r.store.Later(h.Range, true); later != nil {
			survey, kept, err := d.surveyHole(h.Range, later)
			if later.Close(); err != nil {
				return err
			}
			surveys[i], removals = survey, removals+kept
		}
	}
	if len(surveys) == 0 {
		return nil
	} else if removals > 0 { // or a survey could be on the disk without them
		if err := r.store.Flush(r.ctx); err != nil {
			return err
		}
	}
	if err := r.lock.Lock(r.ctx); err != nil {
		return err
	}
	defer r.lock.Unlock()
	b := r.store.NewBatch()
	for i, survey := range surveys {
		b.Survey(holes[i], survey)
	}
	b.Commit(0)
	return nil
}

// surveyHole returns a hole's survey, and how many removals it has kept.
func (d *Damage) surveyHole(keys store.Range, later *store.Later) (survey store.Survey, kept int, err error) {
	r := d.r
	var removals []causal.Pending
	err = later.Each(keys, func(key string, c causal.Change, whole bool) {
		if whole && len(survey.Whole) < wholeKeysMax {
			survey.Whole = append(survey.Whole, key)
		}
		for _, dot := range removedBy(c) {
			c.Cuts = append(c.Cuts, causal.Removal{Dot: dot})
		}
		for _, removal := range c.Cuts {
			removals = append(removals, causal.Pending{Key: key, Removal: removal})
		}
	})
	if err != nil && !errors.Is(err, store.ErrUnlayered) { // a wide change is passed over, and what has been found is still true
		return survey, 0, err
	}
	if err := r.lock.Lock(r.ctx); err != nil {
		return survey, 0, err
	}
	defer r.lock.Unlock()
	b, holes := r.store.NewBatch(), r.store.Holes()
	for _, removal := range removals {
		if holes.Hold(removal.Key) && r.history.Covers(removal.Dot) && !r.branches.forks.Doubles(removal.Dot) { // it has no mark (R15)
			b.Pend(removal)
			kept++
		}
	}
	b.Commit(0)
	survey.Lost, err = r.origins.Whole(later.Since)
	return survey, kept, err
}

// A witness is what a member that has holes knows of the versions that it lacks.
type witness struct {
	has   causal.Cover
	holes []store.Hole // all among the keys in question
	forks causal.Forks
}

// ownWitness needs the write lock, for as long as it is used.
func (d *Damage) ownWitness(holes []store.Hole) witness {
	return witness{d.r.history.Cover, holes, d.r.branches.Forks()}
}

// vouches reports whether the member would hold a version, had it not been removed.
func (w witness) vouches(key string, dot causal.Dot) bool {
	covers := func(c causal.Clock) bool { return causal.Cover{Clock: c, Copies: w.has.Copies}.Covers(dot) }
	renamed := slices.ContainsFunc(w.forks, func(f causal.Fork) bool { return f.As == dot.Origin }) // perhaps since a survey
	return w.has.Covers(dot) && !slices.ContainsFunc(w.holes, func(h store.Hole) bool {
		if !h.Holds(key) || covers(h.Exact) {
			return false
		} else if h.Survey == nil {
			return true
		}
		_, whole := slices.BinarySearch(h.Survey.Whole, key)
		return !whole && (renamed || covers(h.Survey.Lost))
	})
}

// sift drops the versions that are not among those held, and that some witness to those vouches for.
func sift(key string, joined, held causal.Record, witnesses ...witness) causal.Record {
	joined.Versions = slices.DeleteFunc(joined.Versions, func(v causal.Version) bool {
		return !held.Holds(v.Dot) && slices.ContainsFunc(witnesses, func(w witness) bool { return w.vouches(key, v.Dot) })
	})
	return joined
}
