package stability

import (
	"iter"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// knowsTheMembers reports whether the roster can be relied on to name all who must be waited
// for. A stale disk may have forgotten some. If its roster names no other, nobody can correct
// it, so it waits for a retention: by then any forgotten member would have expired.
// A fresh founding folder is exempt, since adding a member marks it.
func (t *Tracker) knowsTheMembers(r Round) bool {
	if t.wary = max(0, t.wary-t.round); r.Waiting && !r.Founding && len(t.members) == 0 {
		t.wary = t.retention
	}
	return !r.Waiting && (t.wary == 0 || len(t.members) > 0)
}

// Wary returns how much longer that wait lasts.
func (t *Tracker) Wary() time.Duration {
	if len(t.members) > 0 {
		return 0
	}
	return t.wary
}

// minimum returns what every member that is not expired has, beyond the
// watermark (R10).
func (t *Tracker) minimum(r Round) causal.Clock {
	lowest := slices.Collect(t.origins.unstable(r).entries)
	for id, m := range t.members {
		t.count(id, m, r)
		if !m.Expired && len(lowest) > 0 {
			lowest = meet(lowest, m.counted)
		}
	}
	raised := causal.Clock{}
	for _, e := range lowest {
		if d := t.origins.dot(e); !r.Watermark.Covers(d) {
			raised.Raise(d)
		}
	}
	return raised
}

// count counts a member's report once its author's edits are here, and so whom the author has admitted.
// Those may always come later than its next report, so the oldest is kept until it can be counted.
func (t *Tracker) count(id causal.MemberID, m *member, r Round) {
	accept := func(s *statement) {
		m.counted, m.oldest, m.countedAt = s.clock, nil, r.Now
	}
	if !m.uncounted || t.authorDelivered(id, m.clock, r.Clock) {
		accept(&m.statement)
		m.uncounted = false
		return
	}
	if m.oldest != nil && t.authorDelivered(id, m.oldest.clock, r.Clock) {
		accept(m.oldest)
	}
	if m.countedAt.IsZero() {
		m.countedAt = r.Now
	}
	if m.oldest == nil || t.disowns(id, m, r.Clock) {
		m.oldest = new(m.statement)
	}
}

// disowns reports whether a member's latest report lacks own edits that its oldest waits for. They were lost with a disk, and may never come.
func (t *Tracker) disowns(id causal.MemberID, m *member, clock causal.Clock) bool {
	latest := causal.ClockOf(slices.Collect(t.origins.authored(m.clock, id)))
	for d := range t.origins.authored(m.oldest.clock, id) {
		if !clock.Covers(d) && !latest.Covers(d) {
			return true
		}
	}
	return false
}

// Authored returns the unstable edits that some members have made, by their own latest reports.
func (t *Tracker) Authored(members iter.Seq[causal.MemberID]) causal.Clock {
	edits := causal.Clock{}
	for id := range members {
		for d := range t.origins.authored(t.latest(id).clock, id) {
			edits.Raise(d)
		}
	}
	return edits
}

// authorDelivered reports whether clock has all that is claimed of one author's edits.
func (t *Tracker) authorDelivered(author causal.MemberID, claimed packed, clock causal.Clock) bool {
	for d := range t.origins.authored(claimed, author) {
		if !clock.Covers(d) {
			return false
		}
	}
	return true
}

// meet lowers sorted entries, in place, to what a packed clock covers too.
func meet(sorted []entry, clock packed) []entry {
	met := sorted[:0]
	for e := range clock.entries {
		for len(sorted) > 0 && sorted[0].number < e.number {
			sorted = sorted[1:]
		}
		if len(sorted) > 0 && sorted[0].number == e.number {
			e.counter = min(e.counter, sorted[0].counter)
			met, sorted = append(met, e), sorted[1:]
		}
	}
	return slices.Clip(met)
}
