package stability

import "depotledger.example/depot/internal/causal"

// A rollCall finds edits that are unanimous (R27): every member has them, expired or not, and this
// one has all that any member had by then. The watermark says less, since it stops waiting for a member that expires.
type rollCall struct {
	began, ended RollCall // the one in progress, and the last
}

// A RollCall is what was stable when one began, and so is unanimous when it ends.
type RollCall struct {
	Number    uint64 // which rises
	Watermark causal.Clock
	// RetiredEdits is as in Round. Origins that have left the watermark since may not be unanimous.
	RetiredEdits uint64
}

// callRoll ends the roll call if this member covers a fresh report from each of the others, and begins the next.
// A watermark that has passed a member comes of a verdict, which its author's fresh report has.
func (t *Tracker) callRoll(r Round) {
	covers := t.coverer(r.Clock)
	all := true
	for _, m := range t.members {
		if m.Expired || m.claims.waiting { // only what it reports after its resync will do
			m.roll = ballot{}
		}
		all = m.roll.count(m.statement, covers) && all
	}
	if !all && t.roll.began.Number > 0 {
		return
	}
	t.roll = rollCall{RollCall{t.roll.began.Number + 1, r.Watermark, r.RetiredEdits}, t.roll.began}
	for _, m := range t.members {
		m.roll = ballot{}
	}
}

// RollCall returns the last that has ended, which is zero if none has.
func (t *Tracker) RollCall() RollCall { return t.roll.ended }
