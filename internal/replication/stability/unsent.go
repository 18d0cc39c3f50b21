package stability

import (
	"time"

	"depotledger.example/depot/internal/causal"
)

// strandedRounds is how long own edits may wait with none of them leaving. Some
// member's report comes in every round, so a healthy wait is a few at any size.
const strandedRounds = 15

// unsent follows the edits of this member that no other disk is known to hold.
type unsent struct {
	edits uint64
	sent  uint64
	// since is when some last left, or there were none.
	since    time.Time
	stranded bool
}

// ownPart returns what a reported clock holds of this member's edits.
func (t *Tracker) ownPart(clock packed) (own []causal.Dot) {
	for d := range t.origins.dots(clock) {
		if d.Origin.Member() == t.self {
			own = append(own, d)
		}
	}
	return own
}

// reviewUnsent tells the others at once when this member's edits stop leaving, or start again.
func (t *Tracker) reviewUnsent(r Round) {
	own, held := r.Clock.OfMember(t.self), r.Watermark.OfMember(t.self)
	for _, m := range t.members {
		for _, d := range m.holdsOwn {
			held.Raise(d)
		}
	}
	u := &t.unsent
	u.edits = held.Lacks(own)
	sent := own.Total() - u.edits
	if u.edits == 0 || sent > u.sent || len(t.members) == 0 || u.since.IsZero() {
		u.since = r.Now
	}
	stranded := r.Now.Sub(u.since) > strandedRounds*t.round
	u.sent, u.stranded, t.urgent = sent, stranded, t.urgent || stranded != u.stranded
}

// Unsent counts this member's edits that no other is known to hold, as of the last
// round, and reports whether they have stopped leaving.
func (t *Tracker) Unsent() (edits uint64, stranded bool) { return t.unsent.edits, t.unsent.stranded }
