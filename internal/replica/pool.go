package replica

import (
	"context"

	"depotledger.example/depot/internal/causal"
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
	p.pooled, p.Ask.Clock = p.Ask.Clock, least
	return nil
}

// Lacking reports whether a pooled repair needs more answers.
func (p *Repair) Lacking() bool { return len(p.clock) == 0 || !p.exact.Clock.CoversAll(p.pooled) }

// gainsBy reports whether a pooled repair has a use for a copy. One from a sender's hole counts as far as it is exact, but only in format 2:
// a peer of release 1.0 keeps no removals there. One whose pending removals come in pieces would have those forgotten before the others' versions came.
func (p *Repair) gainsBy(c RangeCopy) bool {
	with := p.exact.Clock.Clone()
	with.Join(c.Exact.Clock)
	return with.Lacks(p.pooled) < p.exact.Clock.Lacks(p.pooled) && (c.Exact.Clock.CoversAll(c.Clock) || p.r.damage.allKeepRemovals()) && !c.MorePending
}

// HasOwn reports whether this disk's damage has made some hole.
func (d *Damage) HasOwn() bool { return len(ownHoles(d.r.store)) > 0 }
