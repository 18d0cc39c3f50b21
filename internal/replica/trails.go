package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// Trails is a replica's part in repairing its trails from its peers' (R15). Damage leaves gaps in them, and so does a state delta, which brings
// only the latest. A head that falls in a gap could be of another branch, and nothing would say so.
type Trails struct {
	r *Replica
	// owed counts the times that gaps may have been left. asked and settled are what it was at the last search, and the last that needed no other.
	owed, asked, settled atomic.Uint64
	unsaved              atomic.Bool // some have been filled since the last Save
	// provisional says that a search was owed in format 1. Not every neighbour can be asked there, so format 2 begins with another.
	provisional atomic.Bool
	missed      atomic.Bool // a meeting has found a fork in an origin that is Lost
}

// Trails returns the replica's part in repairing its trails.
func (r *Replica) Trails() *Trails { return &r.trails }

func (t *Trails) load() error {
	owed, err := t.r.store.Trails.Owed()
	if owed {
		t.owed.Add(1)
	} else if !t.r.writer.hashes() && len(t.r.history.Clock) > 0 && err == nil { // release 1.0 leaves gaps without a word
		t.owe()
	}
	return err
}

// owe must come before whatever hides the gaps is durable. It needs the write lock.
func (t *Trails) owe() {
	t.owed.Add(1)
	b := t.r.store.NewBatch()
	b.OweTrails(true)
	b.Commit(0)
}

// mend comes before a hole in the trails is ended. It puts back what the log has, which may be all that is left of a branch's.
func (t *Trails) mend() error {
	r := t.r
	if err := r.lock.Lock(r.ctx); err != nil {
		return err
	}
	t.owe()
	err := r.store.Trails.DropDoubted()
	if r.lock.Unlock(); err != nil {
		return err
	}
	gaps, err := t.Gaps(r.ctx)
	byOrigin := map[causal.Origin][]store.Gap{}
	for _, g := range gaps {
		byOrigin[g.Origin] = append(byOrigin[g.Origin], g)
	}
	if err == nil && len(gaps) > 0 {
		err = t.fillFromLog(byOrigin)
	}
	if errors.Is(err, ErrDiskFull) { // the neighbours are still to be asked
		return nil
	}
	return err
}

func (t *Trails) fillFromLog(gaps map[causal.Origin][]store.Gap) error {
	r := t.r
	task := budget.Task{Budget: r.opts.Budget, Priority: budget.Repair}
	for entries, err := range r.log.Pass(r.log.Oldest) {
		if err != nil {
			return err
		}
		task.Yield(r.ctx)
		for origin, trails := range t.ofEntries(entries, gaps) {
			for i, g := range gaps[origin] {
				if _, gaps[origin][i], err = t.Fill(r.ctx, g, trails); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// ofEntries returns the trails of some entries of the log, for the origins that have gaps.
func (t *Trails) ofEntries(entries []wal.Entry, gaps map[causal.Origin][]store.Gap) map[causal.Origin][]causal.Trail {
	trails := map[causal.Origin][]causal.Trail{}
	for _, e := range entries {
		o := e.First.Origin
		b, err := causal.ParseBatch(e.Batch)
		if err != nil || len(gaps[o]) == 0 { // as a hole is
			continue
		}
		if n := len(trails[o]); n == 0 || trails[o][n-1].Last != e.First.Counter-1 {
			trails[o] = append(trails[o], causal.NewTrail(headBefore(b, e.Prior).Dot))
		}
		trails[o][len(trails[o])-1].Extend(causal.Head{Dot: e.Last(), Digest: e.Prior.Then(b, hashOf(b))}, t.r.branches.noteSums(b))
	}
	return trails
}

// readLog stands in for mend, which fills nothing on a disk that takes no writes. If the trails may have
// gaps, it visits those of the log's batches, each origin's in order, until visit returns false.
func (t *Trails) readLog(wanted func(causal.Origin) bool, visit func(causal.Trail) bool) error {
	if !t.r.store.Holes().InTrails() && t.owed.Load() == t.settled.Load() {
		return nil
	}
	for entries, err := range t.r.log.Pass(t.r.log.Oldest) {
		if err != nil {
			return err
		}
		for _, e := range entries {
			if e.Hole() || !wanted(e.First.Origin) {
				continue
			}
			if b, err := causal.ParseBatch(e.Batch); err == nil && !visit(trailOf(e, b)) {
				return nil
			}
		}
	}
	return nil
}

func trailOf(e wal.Entry, b causal.Batch) causal.Trail {
	trail := causal.NewTrail(headBefore(b, e.Prior).Dot)
	trail.Extend(causal.Head{Dot: e.Last(), Digest: e.Prior.Then(b, hashOf(b))}, nil)
	return trail
}

// reachingEach is the store's ReachingEach, with what readLog adds.
func (t *Trails) reachingEach(dots []causal.Dot) (map[causal.Dot]causal.Head, error) {
	ends, sought := t.r.store.Trails.ReachingEach(dots), map[causal.Origin][]causal.Dot{}
	if len(ends) == len(dots) {
		return ends, nil
	}
	for _, d := range dots {
		if _, found := ends[d]; !found {
			sought[d.Origin] = append(sought[d.Origin], d)
		}
	}
	return ends, t.readLog(func(o causal.Origin) bool { return sought[o] != nil }, func(trail causal.Trail) bool {
		for _, d := range sought[trail.Origin] {
			if end, found := trail.Reaching(d.Counter); found {
				ends[d] = end
			}
		}
		return len(ends) < len(dots)
	})
}

// oweFor is owe for a state delta, unless that has the trails of all that it brings. It needs the write lock.
func (t *Trails) oweFor(offer Offer) {
	reached := causal.Clock{}
	for _, f := range offer.Branches.Forks { // a new origin's earlier dots name nothing
		reached[f.As] = f.Common
	}
	for _, trail := range offer.Trails {
		if trail.After <= max(reached[trail.Origin], t.r.history.Last(trail.Origin)) {
			reached[trail.Origin] = trail.Last
		}
	}
	if !reached.CoversAll(t.r.history.Lacking(offer.Clock)) || !reached.CoversAll(t.r.history.Lacking(offer.Retired)) {
		t.owe()
	}
}

// Owed reports whether there may be gaps that the neighbours can fill, and gives the number to end a search with.
func (t *Trails) Owed() (search uint64, owed bool) {
	final := t.r.writer.hashes()
	if final && t.provisional.Swap(false) {
		t.owed.Add(1)
	}
	search = t.owed.Load()
	if owed = search != t.settled.Load(); owed && !final {
		t.provisional.Store(true)
	}
	return search, owed
}

// Awaited reports whether the trails may soon have more than they do: from the log, or from neighbours that have yet to be asked, if there are any.
func (t *Trails) Awaited(neighbours bool) bool {
	mends := !t.r.volume.WasFull() && !onlySends(t.r)
	damaged := mends && t.r.store.Holes().InTrails() // first, since the search is owed before that ends
	return damaged || neighbours && t.owed.Load() != t.asked.Load() && t.r.writer.hashes()
}

// Unsettled reports whether the trails may yet have more than they do, however long the neighbours take to answer.
// Like Awaited it counts on no neighbour in format 1, where none may be able to.
func (t *Trails) Unsettled() bool {
	damaged := t.Awaited(false)
	return damaged || t.owed.Load() != t.settled.Load() && t.r.writer.hashes()
}

// Lost returns the first edit that is not stable of each other member's origin, where no trail has it.
func (t *Trails) Lost() causal.Clock {
	r, lost := t.r, causal.Clock{}
	if r.enter() != nil {
		return nil
	}
	defer r.leave()
	stable := r.Watermark().Clone()
	for _, f := range r.branches.Forks() { // a new origin's earlier dots name nothing
		stable.Raise(causal.Dot{Origin: f.As, Counter: f.Common})
	}
	for o, n := range r.Clock() {
		if n > stable[o] && o.Member() != r.opts.Member {
			lost[o] = stable[o] + 1
		}
	}
	for d := range r.store.Trails.ReachingEach(lost.Dots()) {
		delete(lost, d.Origin)
	}
	return lost
}

// NamesLost reports whether a meeting should say what is Lost. That takes a lookup for each origin, so it needs a reason.
func (t *Trails) NamesLost() bool { return t.missed.Load() || t.Unsettled() }

// Miss gives it one, if an origin that has forked is Lost. It reports whether it is.
func (t *Trails) Miss(o causal.Origin) bool {
	lost := t.Lost()[o] > 0
	if lost {
		t.missed.Store(true)
	}
	return lost
}

// EndSearch says that the neighbours have been asked, and whether that is the end of it.
func (t *Trails) EndSearch(ctx context.Context, search uint64, settled bool) error {
	r := t.r
	if t.asked.Store(search); !settled {
		return nil
	} else if err := r.enter(); err != nil {
		return err
	}
	defer r.leave()
	if err := r.lock.Lock(ctx); err != nil {
		return err
	}
	defer r.lock.Unlock()
	if t.settled.Store(search); t.owed.Load() == search && !t.provisional.Load() {
		b := r.store.NewBatch()
		b.OweTrails(false)
		b.Commit(0)
	}
	return nil
}

// Gaps returns what the trails lack.
func (t *Trails) Gaps(ctx context.Context) ([]store.Gap, error) {
	r := t.r
	if err := r.enter(); err != nil {
		return nil, err
	}
	defer r.leave()
	if err := r.lock.Barrier(ctx); err != nil { // an install owes a search before it has left its gaps
		return nil, err
	}
	whole, err := r.origins.Whole(r.Clock())
	if err != nil {
		return nil, err
	}
	return r.store.Trails.Gaps(ctx, &budget.Task{Budget: r.opts.Budget, Priority: budget.Repair}, whole)
}

// A Filling is what a peer has of one gap.
type Filling struct {
	Trails []causal.Trail
	// Behind says that it has yet to reach the anchor, and More that it had no room for the rest.
	Behind, More bool
}

// Fillings answers a peer, for as many of its gaps as fit in about bytesMax. It gives nothing unless it is known to be on the same branch.
// Of the long trails it gives only the asker's own.
func (t *Trails) Fillings(asker causal.MemberID, gaps []store.Gap, bytesMax int) (fillings []Filling, err error) {
	r := t.r
	if err := r.enter(); err != nil {
		return nil, err
	}
	defer r.leave()
	anchors, had := make([]causal.Head, len(gaps)), r.origins.committed()
	for i, g := range gaps {
		anchors[i] = g.Anchor
	}
	same, _, err := r.branches.Compare(anchors, false)
	for i := 0; i < len(gaps) && bytesMax > 0 && err == nil; i++ {
		g, f := gaps[i], Filling{Behind: !had.Delivered(gaps[i].Anchor.Dot)}
		if !f.Behind && g.Anchor.Digest == 0 || slices.Contains(same, g.Anchor) {
			from := r.store.Trails.ShortFrom
			if g.Origin.Member() == asker {
				from = r.store.Trails.From
			}
			err = from(causal.Dot{Origin: g.Origin, Counter: g.After + 1}, func(trail causal.Trail) bool {
				if part := g.Clip(trail); part.Last > part.After {
					f.Trails, bytesMax = append(f.Trails, part), bytesMax-len(part.Batches)
				}
				f.More = bytesMax <= 0 && trail.Last < g.Last
				return bytesMax > 0 && trail.Last < g.Last
			})
		}
		fillings = append(fillings, f)
	}
	return fillings, err
}

// Fill stores what a peer has sent of a gap. It returns the parts that the peer has passed over, and what is left after the last that it sent.
func (t *Trails) Fill(ctx context.Context, g store.Gap, trails []causal.Trail) (passed []store.Gap, rest store.Gap, _ error) {
	r := t.r
	if len(trails) == 0 {
		return nil, g, nil
	} else if err := r.enter(); err != nil {
		return nil, g, err
	}
	defer r.leave()
	if r.volume.Full() {
		return nil, g, ErrDiskFull
	} else if err := r.lock.Lock(ctx); err != nil {
		return nil, g, err
	}
	defer r.lock.Unlock()
	b := r.store.NewBatch()
	for _, trail := range trails {
		if trail = g.Clip(trail); trail.Last > trail.After {
			var before store.Gap
			if before, g = b.FillGap(g, trail); before.Last > before.After {
				passed = append(passed, before)
			}
		}
	}
	b.Commit(0)
	t.unsaved.Store(true)
	return passed, g, nil
}

// Save makes what Fill has stored durable. No log has it, and the peer that sent it may not be there after a restart.
func (t *Trails) Save(ctx context.Context) error {
	r := t.r
	if !t.unsaved.Swap(false) {
		return nil
	} else if err := r.enter(); err != nil {
		return err
	}
	defer r.leave()
	ctx, cancel := r.volume.Patience(ctx, r.opts.Round) // the flush goes on
	defer cancel()
	return r.store.Flush(ctx)
}

// spareBytes is the room that trails leave, beside that for a full resync. It is several eras.
const spareBytes = 1 << 30

// Age lets the trails expire that are no longer wanted. It keeps long ones of this member's origins and its neighbours', which an old disk calls first.
// Release 1.0 would leave those behind in a rename, so it does nothing in format 1.
func (t *Trails) Age(ctx context.Context, neighbours []causal.MemberID) error {
	r := t.r
	if !r.writer.hashes() || r.opts.InMemory || onlySends(r) {
		return nil
	} else if err := r.enter(); err != nil {
		return err
	}
	defer r.leave()
	clock, stable := sync.OnceValue(r.Clock), sync.OnceValue(r.Watermark)
	return r.store.Trails.Age(ctx, store.Aging{
		Unstable: func(d causal.Dot) bool { return stable()[d.Origin] < min(d.Counter+1, clock()[d.Origin]) },
		Long: func(o causal.Origin) bool {
			return o.Member() == r.opts.Member || slices.Contains(neighbours, o.Member())
		},
		Tight: r.volume.Room() < r.store.Size()-r.store.Trails.Size()+spareBytes,
		Task:  &budget.Task{Budget: r.opts.Budget, Priority: budget.Repair},
		Exclusive: func(commit func()) error {
			if err := r.lock.Lock(ctx); err != nil {
				return err
			}
			defer r.lock.Unlock()
			commit()
			return nil
		},
	})
}
