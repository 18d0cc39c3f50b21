package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// This file decides when a state delta may carry its sender's holes (R14). A member that takes one
// has the hole too, so a member that is sound and answers clients takes none until the operator accepts a loss.

const (
	// withholdRounds is how long a repair that is getting nowhere may keep state deltas from being sent.
	withholdRounds = 6
	// invitationRounds is how long a member takes holes after it was last invited to.
	invitationRounds = 30
)

// A withholding puts off sending holes even to members that would take them, since a backdated repair may soon end them.
type withholding struct {
	mu    sync.Mutex
	until time.Time // zero until the first refusal
}

// refuses reports whether a state delta that would name holes must wait.
func (w *withholding) refuses(round time.Duration) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.until.IsZero() {
		w.until = time.Now().Add(withholdRounds * round)
	}
	return time.Now().Before(w.until)
}

// extend is told of progress towards a repair, and that there are no holes left.
func (w *withholding) extend(sound bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if sound || time.Now().Before(w.until) {
		w.until = time.Time{}
	}
}

// withholds reports whether some holes must not be sent to an asker now.
func (d *Damage) withholds(holes store.Holes, ask Ask) bool {
	records := holes.Records()
	if len(records) > 0 && !ask.TakesHoles {
		return true
	}
	own := slices.ContainsFunc(records, func(h store.Hole) bool { return len(h.Exact) == 0 })
	return own && !d.isInvited() && d.withheld.refuses(d.r.opts.Round)
}

// Withholds reports whether a state delta for ask must be refused now, so that no snapshot need be taken.
func (d *Damage) Withholds(ask Ask) bool { return d.withholds(d.r.store.Holes(), ask) }

// takesHoles reports whether this replica asks for state deltas with holes too. One that has
// holes must, or two such members could each wait for the other's edits in order to repair them.
func (d *Damage) takesHoles() bool {
	return len(d.Ranges()) > 0 || d.isInvited()
}

// Invite says that a loss is being accepted, so that for a while holes are both taken and sent.
func (d *Damage) Invite() { d.invited.Store(new(time.Now())) }

func (d *Damage) isInvited() bool {
	invited := d.invited.Load()
	return invited != nil && time.Since(*invited) < invitationRounds*d.r.opts.Round
}

// Reach waits until this replica covers the clock of a member at which a loss is being accepted.
// If it is invited to, it takes that member's holes in order to get there.
func (d *Damage) Reach(ctx context.Context, clock causal.Clock, invited bool) error {
	if invited {
		d.Invite()
	}
	return d.awaitClock(ctx, clock)
}
