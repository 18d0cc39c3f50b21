package replica

import (
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/storage/store"
)

// This file decides when a state delta carries its sender's holes (R14). A member that takes one
// has the hole too, so that is the last way in which edits travel.

// withholdRounds is how long a repair that is getting nowhere may keep state deltas from being sent.
const withholdRounds = 6

// A withholding puts off sending holes even to members that would take them, since a repair may soon end them.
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
	records := holes.Damage().Records()
	own := slices.ContainsFunc(records, func(h store.Hole) bool { return len(h.Exact) == 0 })
	return own && d.withheld.refuses(d.r.opts.Round) || len(records) > 0 && !ask.TakesHoles
}

// Withholds reports whether a state delta for ask must be refused now, so that no snapshot need be taken.
func (d *Damage) Withholds(ask Ask) bool { return d.withholds(d.r.store.Holes(), ask) }
