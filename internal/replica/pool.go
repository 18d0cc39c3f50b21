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
	for origin, n := range p.pooled {
		if p.reach(origin) < n {
			return true
		}
	}
	return len(p.clock) == 0
}

// reach returns the counter up to which each of an origin's edits is known in full to one of the answers.
func (p *Repair) reach(o causal.Origin) uint64 {
	for n := p.exact.Last(o); ; {
		from := n
		for _, w := range p.witnesses {
			n = w.reach(o, n)
		}
		if n == from {
			return n
		}
	}
}

// reach returns how far the member knows in full an origin's edits after the nth: it has their versions unless those were removed, and knows what they have removed.
// A dot that may have another name, or come under another, counts only before a hole.
func (w witness) reach(o causal.Origin, n uint64) uint64 {
	doubled := slices.ContainsFunc(w.forks, func(f causal.Fork) bool { return f.Origin == o || f.As == o }) ||
		slices.ContainsFunc(w.has.Copies, func(s causal.Stretch) bool { return s.Origin == o || s.Of.Origin == o })
	last := w.has.Last(o)
	for _, h := range w.holes {
		if h.Survey == nil || doubled || h.Survey.Lost[o] > max(n, h.Exact[o]) {
			last = min(last, h.Exact[o])
		} else if before := max(h.Exact[o], h.Survey.Before[o]); h.Missed[o] > max(n, before) {
			last = min(last, before)
		}
	}
	return max(n, last)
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
