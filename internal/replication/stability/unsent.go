package stability

import (
	"iter"
	"time"

	"depotledger.example/depot/internal/causal"
)

// This file says which other disks hold this member's edits. People destroy disks on its word, so it goes only by what each
// member has said of itself. The watermark says nothing of a member that is expired, or was declared after it rose.
// Nor does a damaged member count, since its clock covers what its holes have lost (R14), or a newcomer, or one that is leaving.
// A leaver that does not know it yet still counts, since its drain will hand over all that it holds.

const (
	// strandedRounds is how long own edits may wait with none of them leaving. Some
	// member's report comes in every round, so a healthy wait is a few at any size.
	strandedRounds = 15
	// receiptRounds is how often the Receipt may advance, since each change is written to the disk.
	receiptRounds = 60
)

// Copies is the part of a Tracker that says whose disks may be counted on.
type Copies struct{ *Tracker }

// Copies returns that part.
func (t *Tracker) Copies() Copies { return Copies{t} }

// Unsent describes the edits of this member that no other disk is known to hold.
type Unsent struct {
	Edits uint64
	// Waited is how long it is since some last left. Stranded says that this is too long.
	Waited   time.Duration
	Stranded bool
	// Held is the rest of its edits. Left also has those that have reached only damaged members and newcomers.
	Held, Left causal.Clock
}

// A Receipt is what one other member has reported of this one's edits. A start goes by it until that member reports again.
type Receipt struct {
	Member causal.MemberID `json:"member"`
	Holds  causal.Clock    `json:"holds"`
}

// sending is what one round leaves for the next.
type sending struct {
	sent      uint64
	since     time.Time // when some last left, or none was waiting
	stranded  bool
	receipt   Receipt
	receiptAt time.Time
	stableAt  map[causal.MemberID]causal.Clock // as in Round
}

// A holding is what a member's report shows of this one's edits.
type holding struct {
	own causal.Clock // never changed in place
	// reported says that this is no mere receipt, but a report that adds up. Its author has the retired origins too.
	reported bool
}

// isCopy reports whether what a member holds may be counted on.
func (m *member) isCopy() bool { return !m.claims.damaged && !m.newcomer }

// holdingOf reads a report. Its clock leaves out what is stable, and may have gained or lost some of that
// on its way. So it is believed only if its author's own count of edits is enough for it and the watermark together.
func (t *Tracker) holdingOf(s statement) holding {
	stable := t.origins.watermark
	own, total := stable.OfMember(t.self), stable.Total()+t.retiredEdits
	for d := range t.origins.onDisk(s) {
		if total += d.Counter - min(d.Counter, stable[d.Origin]); d.Origin.Member() == t.self {
			own.Raise(d)
		}
	}
	if s.claims.delivered < total {
		return holding{}
	}
	return holding{own, true}
}

// Unsent describes those of this member's edits, up to own, that no other member has reported.
func (t *Tracker) Unsent(own causal.Clock, now time.Time) Unsent {
	u := Unsent{Held: causal.Clock{}, Left: causal.Clock{}}
	for id, m := range t.members {
		// Its report leaves out what is under its own watermark, which it holds.
		for _, held := range []causal.Clock{m.holds.own, t.sending.stableAt[id]} {
			if u.Left.Join(held); m.isCopy() {
				u.Held.Join(held)
			}
		}
	}
	if u.Edits = u.Held.Lacks(own); !u.Left.CoversAll(own) && len(t.members) > 0 && !t.sending.since.IsZero() {
		u.Waited = now.Sub(t.sending.since)
	}
	u.Stranded = u.Waited > strandedRounds*t.round
	return u
}

// reviewUnsent tells the others at once when this member's edits stop leaving, or start again.
func (t *Tracker) reviewUnsent(r Round) {
	s, own := &t.sending, r.Clock.OfMember(t.self)
	s.stableAt = r.StableAt
	u := t.Unsent(own, r.Now)
	sent := own.Total() - u.Left.Lacks(own)
	if u.Waited == 0 || sent > s.sent {
		s.since, u.Stranded = r.Now, false
	}
	s.sent, s.stranded, t.urgent = sent, u.Stranded, t.urgent || u.Stranded != s.stranded
	t.reviewReceipt(r.Now)
}

// reviewReceipt takes the fullest now and then, and at once if the last is no longer borne out.
func (t *Tracker) reviewReceipt(now time.Time) {
	s := &t.sending
	if m := t.members[s.receipt.Member]; m == nil || !m.isCopy() || !m.holds.own.CoversAll(s.receipt.Holds) {
		s.receipt = Receipt{}
	} else if now.Sub(s.receiptAt) < receiptRounds*t.round {
		return
	}
	if t.takeFullestReceipt() {
		s.receiptAt = now
	}
}

// takeFullestReceipt reports whether some member has reported more than the receipt said.
func (t *Tracker) takeFullestReceipt() (taken bool) {
	for id, m := range t.members {
		if m.isCopy() && m.holds.own.Total() > t.sending.receipt.Holds.Total() {
			t.sending.receipt, taken = Receipt{id, m.holds.own}, true
		}
	}
	return taken
}

// Holders yields the other members that are staying, and whose own reports show all of some edits, whoever made them.
func (t Copies) Holders(edits causal.Clock) iter.Seq[causal.MemberID] {
	dots := causal.Cover{Retired: t.origins.retired}.Lacking(edits).Dots() // a report that adds up has the retired origins
	return func(yield func(causal.MemberID) bool) {
		for id, m := range t.members {
			if !m.Expired && m.isCopy() && t.holdsAll(m, dots) && !yield(id) {
				return
			}
		}
	}
}

// HasReported reports whether a member's own report shows all of some edits, whether or not it counts as a copy.
func (t Copies) HasReported(id causal.MemberID, edits causal.Clock) bool {
	m := t.members[id]
	return m != nil && t.holdsAll(m, causal.Cover{Retired: t.origins.retired}.Lacking(edits).Dots())
}

func (t Copies) holdsAll(m *member, edits []causal.Dot) bool {
	for _, d := range edits {
		if own := d.Origin.Member() == t.self; own && !m.holds.own.Covers(d) || !own && !t.shows(m, d) {
			return false
		}
	}
	return m.holds.reported
}

// Damaged reports whether a member has said that it may have lost some of the edits that it covers, or is leaving.
func (t Copies) Damaged(id causal.MemberID) bool { return t.latest(id).claims.damaged }
