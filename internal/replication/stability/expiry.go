package stability

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// expire charges the time that has passed to every member, and expires those
// that have not earned it back. The only time that counts is between two
// moments at which a majority was heard, close together. So a member that is
// stopped, paused or cut off charges nobody.
func (t *Tracker) expire(r Round, total uint64) {
	t.agreeRetention()
	heard, delivered := append(t.heard[:0], r.Now), append(t.delivered[:0], total)
	for _, m := range t.members {
		heard, delivered = append(heard, m.heardAt), append(delivered, m.claims.delivered)
	}
	t.heard, t.delivered = heard, delivered
	slices.SortFunc(heard, time.Time.Compare)
	slices.Sort(delivered)
	majority := (len(heard) - 1) / 2 // this one and those above it are over half
	passed := heard[majority].Sub(t.quorumAt)
	t.quorumAt, t.median = heard[majority], delivered[majority]
	if passed > t.patience() {
		t.quorumSince = r.Now
	}
	if r.Waiting || r.Stopped || passed <= 0 || passed > t.patience() {
		return
	}
	for _, m := range t.members {
		if t.quorumAt.Sub(m.heardAt) > t.patience() {
			m.Sighted = max(m.Sighted, m.stamp.Beat)
		}
		// A majority is heard late, so some of that time may be forgiven already.
		owed := min(passed, max(0, t.quorumAt.Sub(m.clearedAt)))
		if m.Held += owed; m.Held > t.retention && !m.Expired {
			m.Expired, t.urgent = true, true
		}
	}
}

// keepsUp reports whether a member's latest report, which followed the claims before, earns back its time.
func (t *Tracker) keepsUp(m *member, before statement, now time.Time) bool {
	// Reports take time to come, so this compares it with some rounds ago. Otherwise an only writer would always seem behind.
	level := len(t.totals) > 0 && m.behind == 0
	// A start has nothing to compare a first report with, and does not know the majority's count until it has heard them all.
	advanced := before.stamp.Beat > 0 && m.claims.foreign > before.claims.foreign
	settled := !t.quorumSince.IsZero() && now.Sub(t.quorumSince) > t.patience()
	return level || advanced || settled && m.claims.delivered >= t.median
}

// A headway lets a member earn back its time during a state delta, in which it may deliver no edit (R8).
// An attempt counts only once it has come further than the earlier ones, so a member whose transfers keep failing still expires.
type headway struct {
	foreign  uint64 // other members' edits, as of the last report
	furthest uint64 // the most that a transfer has brought since that changed
	earlier  uint64 // what transfers had counted for until then; it stays in the sum, so that an install shows as a rise
}

// count returns what a report is to claim as foreign.
func (h *headway) count(foreign, transferred uint64) uint64 {
	if foreign != h.foreign {
		*h = headway{foreign: foreign, earlier: h.earlier + h.furthest}
	} else {
		h.furthest = max(h.furthest, transferred)
	}
	return foreign + h.earlier + h.furthest
}

// agreeRetention puts in force the shortest retention that satisfies over half of the
// members heard from. Every member adopts any other's verdict, so one wrong setting would rule all.
func (t *Tracker) agreeRetention() {
	settings := append(t.settings[:0], t.setting)
	for _, m := range t.members {
		if m.claims.retention > 0 {
			settings = append(settings, m.claims.retention)
		}
	}
	slices.Sort(settings)
	t.settings, t.retention = settings, settings[len(settings)/2]
}

// Stalled reports whether a watermark that has not moved for so long is waiting for more than reports take.
func (t *Tracker) Stalled(age time.Duration) bool { return age > t.patience() }

// Retention returns the retention that is in force.
func (t *Tracker) Retention() time.Duration { return t.retention }

// HasExpired is View(id).Expired, for every frame.
func (t *Tracker) HasExpired(id causal.MemberID) bool {
	m := t.members[id]
	return m != nil && m.Expired
}

// Expired returns the members that are refused until they resync, in order.
func (t *Tracker) Expired() []causal.MemberID {
	var expired []causal.MemberID
	for id, m := range t.members {
		if m.Expired {
			expired = append(expired, id)
		}
	}
	slices.Sort(expired)
	return expired
}

// A View is how another member looks from here.
type View struct {
	Expired bool
	// By its last report, it does not answer clients (R16), or its own edits have stopped leaving.
	Waiting, Stranded bool
	// Stalled says that it has gone without advancing for longer than a healthy
	// member does, and Held for how long.
	Stalled bool
	Held    time.Duration
	// Uncounted says that its reports have long been waiting for its own edits.
	Uncounted bool
	// Withholds says that it has edits which it does not yet let be trimmed, as while it keeps a snapshot for another.
	Withholds bool
	// Delivered and Behind count the edits it had and lacked at its last report.
	Delivered, Behind uint64
	// Release and Raised are as in MemberState.
	Release string
	Raised  bool
}

// View returns how a member looks from here.
func (t *Tracker) View(id causal.MemberID) View {
	m := t.members[id]
	if m == nil {
		return View{}
	}
	return View{
		Expired: m.Expired, Waiting: m.claims.waiting, Stranded: m.claims.stranded, Stalled: m.Held > t.patience(), Held: m.Held,
		Uncounted: m.oldest != nil && t.reviewedAt.Sub(m.countedAt) > t.patience(),
		Withholds: len(m.claims.withheld) > 0,
		Delivered: m.claims.delivered, Behind: m.behind, Release: m.Release, Raised: m.Raised,
	}
}
