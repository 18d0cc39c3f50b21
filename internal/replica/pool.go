package replica

import (
	"context"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// A repair is pooled where no one peer has all the edits that a good copy needs, as at a hub between members
// that get each other's edits only through it. Copies join as state deltas do, so several that cover those edits together will do (R13).

// Pool makes the repair a pooled one. It must come after Backdate, and before any answer.
func (p *Repair) Pool(ctx context.Context) error {
	if err := p.lock(ctx); err != nil {
		return err
	}
	r := p.r
	defer r.lock.Unlock()
	// Each copy must still be from after every accepted loss (R14), and speak for the origins that a clock may leave out (R17).
	least := causal.Clock{}
	for _, loss := range r.store.Losses() {
		least.Raise(loss.Declared)
	}
	least.Meet(r.history.Clock)
	least.Join(r.Watermark())
	least.Join(*r.origins.retiring.Load())
	whole, err := r.origins.Whole(p.Ask.Clock)
	p.pooled, p.Ask.Clock = whole, least
	return err
}

// Piece is Pool for copies that have holes, and begins with this replica's own. Each still has the edits from before its hole, and those
// that came after all that it may have lost. If every edit is among those at some member, nothing has been lost, and their join is a good copy.
// It takes the place of Backdate, and needs format 2.
func (p *Repair) Piece(ctx context.Context) error {
	if !p.r.damage.allKeepRemovals() {
		return ErrNoGoodCopy
	} else if err := p.lock(ctx); err != nil {
		return err
	}
	if p.back != nil {
		p.back.later.Close()
	}
	p.back, p.Ask.Holes, p.Ask.BytesMax = nil, true, RangeBytesMax
	p.begin()
	p.r.lock.Unlock()
	if err := p.Pool(ctx); err != nil {
		return err
	}
	own, err := p.r.damage.Copy(ctx, p.Ask)
	if err != nil {
		return err
	}
	return p.Add(own)
}

// Lacking reports whether a pooled repair needs more answers.
func (p *Repair) Lacking() bool {
	copies := p.exact.Copies.With(p.r.store.Copies()...)
	wanted, exact := causal.Cover{Clock: p.pooled, Copies: copies}, causal.Cover{Clock: p.exact.Clock, Copies: copies, Retired: p.exact.Retired}
	for d := range p.turningPoints(copies) {
		if wanted.Covers(d) && !exact.Covers(d) && !slices.ContainsFunc(p.witnesses, func(w witness) bool { return w.knows(d) }) {
			return true
		}
	}
	return len(p.clock) == 0
}

// turningPoints returns the first edit of each run that all the answers' clocks treat alike, by the dot that it was made as.
func (p *Repair) turningPoints(copies causal.Copies) map[causal.Dot]bool {
	clocks := []causal.Clock{p.pooled, p.exact.Clock}
	for _, w := range p.witnesses {
		clocks = append(clocks, w.has.Clock)
		for _, h := range w.holes {
			if clocks = append(clocks, h.Exact, h.Missed); h.Survey != nil {
				clocks = append(clocks, h.Survey.Lost, h.Survey.Before)
			}
		}
	}
	points := map[causal.Dot]bool{}
	for _, clock := range clocks {
		for o, n := range clock {
			points[copies.Original(causal.Dot{Origin: o, Counter: 1})], points[copies.Original(causal.Dot{Origin: o, Counter: n + 1})] = true, true
		}
	}
	return points
}

// knows reports whether the member knows an edit in full: it has its version unless that was removed, and knows what it has removed.
// One that has come twice, as itself and as a copy, counts by its first coming, since the second brings nothing (R12).
func (w witness) knows(d causal.Dot) bool {
	return w.has.Covers(d) && !slices.ContainsFunc(w.holes, func(h store.Hole) bool {
		return !w.had(h.Exact, d) && (h.Survey == nil || w.had(h.Survey.Lost, d) || w.had(h.Missed, d) && !w.had(h.Survey.Before, d))
	})
}

// had reports whether an edit had come, by any carrier, when the member had some clock.
func (w witness) had(then causal.Clock, d causal.Dot) bool {
	return causal.Cover{Clock: then, Copies: w.has.Copies}.Covers(d)
}

// gainsBy reports whether a pooled repair has a use for a copy. One from a sender's hole counts as far as it is exact, but only in format 2:
// a peer of release 1.0 keeps no removals there. One whose pending removals come in pieces would have those forgotten before the others' versions came.
func (p *Repair) gainsBy(c RangeCopy) bool {
	if p.Ask.Holes {
		return !c.MorePending && !slices.ContainsFunc(c.Holes, p.r.damage.predatesLoss)
	}
	with := p.exact.Clock.Clone()
	with.Join(c.Exact.Clock)
	return with.Lacks(p.pooled) < p.exact.Clock.Lacks(p.pooled) && (c.Exact.Clock.CoversAll(c.Clock) || p.r.damage.allKeepRemovals()) && !c.MorePending
}

// predatesLoss reports whether a hole's records are from before an accepted loss, whose result must be taken as it is (R14).
func (d *Damage) predatesLoss(h store.Hole) bool {
	return h.Conceded || len(h.Exact) > 0 && slices.ContainsFunc(d.Losses(), func(l store.Loss) bool {
		_, overlaps := l.Keys.Within(h.Range)
		return overlaps && !h.Exact.Covers(l.Declared)
	})
}

// HasOwn reports whether this disk's damage has made some hole.
func (d *Damage) HasOwn() bool { return len(ownHoles(d.r.store)) > 0 }
