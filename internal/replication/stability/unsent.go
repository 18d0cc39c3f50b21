package stability

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// strandedRounds is how long own edits may wait with none of them leaving. Some
// member's report comes in every round, so a healthy wait is a few at any size.
const strandedRounds = 15

// Unsent describes the edits of this member that no other disk is known to hold.
type Unsent struct {
	Edits uint64
	// Waited is how long it is since some last left. Stranded says that this is too long.
	Waited   time.Duration
	Stranded bool
	// Held is the rest of its edits. It is never changed.
	Held causal.Clock

	sent  uint64
	since time.Time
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
	u.Edits, u.Held = held.Lacks(own), held
	sent := own.Total() - u.Edits
	if u.Edits == 0 || sent > u.sent || len(t.members) == 0 || u.since.IsZero() {
		u.since = r.Now
	}
	u.Waited = r.Now.Sub(u.since)
	stranded := u.Waited > strandedRounds*t.round
	u.sent, u.Stranded, t.urgent = sent, stranded, t.urgent || stranded != u.Stranded
}

// Unsent describes the edits that no other disk is known to hold, as of the last round.
func (t *Tracker) Unsent() Unsent { return t.unsent }

// Holders returns the other members whose reports show an edit of this one's. Reports leave out what is stable.
func (t *Tracker) Holders(own causal.Dot, stable bool) map[causal.MemberID]bool {
	holders := map[causal.MemberID]bool{}
	shows := func(d causal.Dot) bool { return d.Origin == own.Origin && d.Counter >= own.Counter }
	for id, m := range t.members {
		if !m.Expired && (stable || slices.ContainsFunc(m.holdsOwn, shows)) {
			holders[id] = true
		}
	}
	return holders
}
