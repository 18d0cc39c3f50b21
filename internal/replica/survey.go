package replica

import (
	"errors"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
)

// An accepted loss keeps each version that any member has left, so it must know of every removal that any member does (R14).
// A record shows a removal only by what it lacks, and in a hole that proves nothing. So there the removals are kept among
// the pending ones until the hole ends, and each hole has a survey of what it may have lost. Anything else that is missing was removed.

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

// survey notes what the tables around this disk's damage still say. Compactions wait for that.
func (d *Damage) survey() (err error) {
	if err := d.surveying.LockContext(d.r.ctx); err != nil {
		return err
	}
	defer d.surveying.Unlock()
	for err == nil || errors.Is(err, lsm.ErrMoreDamage) {
		holes := d.r.store.Holes().Unsurveyed()
		if len(holes) == 0 {
			return nil
		}
		err = d.surveyHoles(holes)
	}
	return err
}

func (d *Damage) surveyHoles(holes store.Holes) (err error) {
	r := d.r
	if err := r.lock.Barrier(r.ctx); err != nil { // every later edit keeps its own removals
		return err
	}
	fresh := len(holes)
	holes = append(holes, r.store.Holes().Listing(holes)...)
	surveys, s := make([]store.Survey, len(holes)), surveyor{r: r}
	for i, h := range holes {
		q, err := store.Inquire(r.store, h, func() (causal.Clock, error) { return r.origins.Whole(causal.Clock{}) })
		if err == nil && i < fresh {
			surveys[i], err = s.survey(q)
		} else if err == nil {
			surveys[i] = *store.Holes{h}.Records()[0].Survey
			surveys[i].ID, err = s.list(q)
		}
		if err != nil {
			return err
		}
	}
	if s.saved { // or a survey could be on the disk without them
		if err := r.store.Flush(r.ctx); err != nil {
			return err
		}
	}
	return d.commit(func(b *store.Batch) {
		for i, survey := range surveys {
			b.Survey(holes[i], survey)
		}
	})
}

// commit fills a batch and commits it, under the write lock.
func (d *Damage) commit(fill func(*store.Batch)) error {
	r := d.r
	if err := r.lock.Lock(r.ctx); err != nil {
		return err
	}
	defer r.lock.Unlock()
	b := r.store.NewBatch()
	fill(b)
	b.Commit(0)
	return nil
}

// A surveyor saves what it finds, a batch at a time.
type surveyor struct {
	r        *Replica
	id       uint64 // of the survey in hand
	whole    []string
	removals []causal.Pending
	saved    bool // anything, of any
}

func (s *surveyor) survey(q *store.Inquiry) (survey store.Survey, err error) {
	r := s.r
	if survey.ID, err = s.list(q); err != nil {
		return survey, err
	}
	q.Unnamed = q.Unnamed || !r.damage.allKeepRemovals() // release 1.0 would take both branches' versions
	err = q.Removals(r.branches.Forks(), func(p causal.Pending) error {
		s.removals = append(s.removals, p)
		return s.save(trimBatch)
	})
	if err = errors.Join(err, s.save(1)); err != nil {
		return survey, err
	}
	if survey.Lost, survey.Before = q.Lost, q.Before; q.Lost == nil || q.Unkept {
		survey.Lost, err = r.origins.Whole(r.Clock())
	}
	return survey, err
}

// list notes the records that have been written whole above the damage, and returns the list's ID, or zero if there are none.
func (s *surveyor) list(q *store.Inquiry) (id uint64, err error) {
	s.id = uint64(DrawOrigin(s.r.opts.Member))
	err = q.Whole(func(key string) error {
		s.whole, id = append(s.whole, key), s.id
		return s.save(trimBatch)
	})
	return id, errors.Join(err, s.save(1))
}

// save stores what has been found, if that is at least so much.
func (s *surveyor) save(least int) error {
	r := s.r
	if len(s.whole)+len(s.removals) < least {
		return nil
	}
	return r.damage.commit(func(b *store.Batch) {
		for _, key := range s.whole {
			b.NoteWhole(s.id, key)
		}
		holes := r.store.Holes()
		for _, removal := range s.removals {
			if holes.Hold(removal.Key) && r.history.Covers(removal.Dot) {
				b.Pend(removal)
			}
		}
		s.whole, s.removals, s.saved = nil, nil, true
	})
}

// A witness is what a member that has holes knows of the versions that it lacks.
type witness struct {
	has   causal.Cover
	holes []store.Hole // all among the keys in question
	whole func(s *store.Survey, key string) bool
}

// ownWitness needs the write lock, for as long as it is used.
func (d *Damage) ownWitness(holes []store.Hole) witness {
	return witness{d.r.history.Cover, holes, store.NotesIn(d.r.store).IsWhole}
}

// peerWitness goes by a copy that has come with its holes. Its sender has every origin that has left the clock here (R17).
func (d *Damage) peerWitness(c RangeCopy) witness {
	has := causal.Cover{Clock: c.Clock, Copies: c.Exact.Copies, Retired: sweptOrigins{&d.r.origins}}
	return witness{has, c.Holes, func(s *store.Survey, key string) bool {
		_, listed := slices.BinarySearch(s.Whole, key)
		return listed
	}}
}

// vouches reports whether the member would hold a version, had it not been removed.
func (w witness) vouches(key string, dot causal.Dot) bool {
	for _, h := range w.holes {
		switch s := h.Survey; {
		case !h.Holds(key) || w.had(h.Exact, dot):
		case s == nil:
			return false
		case !w.had(s.Lost, dot):
		case w.whole(s, key):
		case w.had(s.Before, dot):
		default:
			return false
		}
	}
	return w.has.Covers(dot)
}

// sift drops the versions that are not among those held, and that some witness to those vouches for.
func sift(key string, joined, held causal.Record, witnesses ...witness) causal.Record {
	joined.Versions = slices.DeleteFunc(joined.Versions, func(v causal.Version) bool {
		return !held.Holds(v.Dot) && slices.ContainsFunc(witnesses, func(w witness) bool { return w.vouches(key, v.Dot) })
	})
	return joined
}
