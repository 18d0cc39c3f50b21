package promise

import (
	"slices"

	"depotledger.example/depot/internal/lab/check/history"
)

// checkSyncing wants a member that has only crashed or fallen behind to keep answering, and one with an empty
// or old disk not to answer until it has caught up. An expired member may be syncing, but only for a full resync.
// A founder that has yet to hold an edit has an empty disk, however often it has started.
func checkSyncing(m *model, v *Verdict) {
	v.blame(m.lapses, func(l lapse) bool { return l.scope == freshDisk })

	type spell struct {
		member string
		since  history.Time
	}
	resyncFrom, servingAgain := map[spell]history.Time{}, map[spell]history.Time{}
	firstHeld := m.firstHeld()
	for _, op := range m.Ops {
		if op.Code != "syncing" {
			continue
		}
		since, until := m.scansAround(op.Member, op.Start)
		if m.lostBetween(op.Member, since, op.End) || op.Start < firstHeld[op.Member] && since == 0 {
			continue
		}
		s := spell{op.Member, since}
		if _, known := resyncFrom[s]; !known {
			samples := m.samplesBetween(since, until)
			resyncFrom[s], servingAgain[s] = resyncDue(samples, op.Member), resyncsOver(samples, op.Member)
		}
		if op.End < resyncFrom[s] {
			v.broken("%v\nbut since it was last surveyed the member has neither lost its disk, nor expired and gone on to a full resync", op)
		} else if op.Start > servingAgain[s] {
			v.broken("%v\nbut the member was ready at %s, and has neither lost its disk nor done a full resync since", op, history.Stamp(servingAgain[s]))
		}
	}
}

// firstHeld returns when each member first showed or acknowledged a write.
func (m *model) firstHeld() map[string]history.Time {
	first := map[string]history.Time{}
	for _, l := range m.lots {
		for _, s := range l.sights {
			for _, member := range s.members {
				if at, known := first[member]; s.vouched == nil && (s.acked != nil || len(s.shown) > 0) && (!known || s.end < at) {
					first[member] = s.end
				}
			}
		}
	}
	return first
}

// resyncDue returns the earliest time at which a member can have been refused for having expired, or Never.
func resyncDue(samples []*history.Sample, member string) history.Time {
	first, listers := expiry(samples, member)
	if listers == 0 || surelyNoResync(samples, member, first) {
		return history.Never
	}
	return first - newsDelay
}

// resyncsOver returns when a member was first seen ready with no resync still to come before it was last seen
// ready, or Never.
func resyncsOver(samples []*history.Sample, member string) history.Time {
	own := slices.DeleteFunc(slices.Clone(samples), func(s *history.Sample) bool { return s.Member != member })
	if len(own) == 0 || own[len(own)-1].Status.State != "ready" {
		return history.Never
	}
	for i, s := range own[:len(own)-1] {
		if s.Status.State == "ready" && surelyNoResync(own[i:], member, s.Start) {
			return s.End
		}
	}
	return history.Never
}

// scansAround returns the start of the last survey before t that found the member ready, and the end of the next.
func (m *model) scansAround(member string, t history.Time) (since, until history.Time) {
	for _, survey := range m.Surveys {
		if survey.End >= t {
			return since, survey.End
		}
		if slices.ContainsFunc(survey.Views, func(view *history.View) bool { return slices.Contains(view.Members, member) }) {
			since = survey.Start
		}
	}
	return since, history.Never
}
