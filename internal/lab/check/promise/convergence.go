package promise

import (
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/check/history"
)

const (
	// boundRounds is the documented bound, reconnecting included.
	boundRounds = 20
	// linkBytesPerSecond prices the rest of the bound, "the time that the links need to carry the bytes
	// owed". It is slow for loopback, because all the members share one machine's processors and disk.
	linkBytesPerSecond = 4 << 20
)

// checkConvergence wants every survey to find every member holding the same siblings, in the same order,
// and to find that they got there within the bound.
func checkConvergence(m *model, v *Verdict) {
	if len(m.Surveys) == 0 {
		v.broken("the record ends before the members were compared")
	}
	for _, survey := range m.Surveys {
		at := history.Stamp(survey.Start)
		for _, member := range slices.Sorted(maps.Keys(survey.Absent)) {
			if !m.lostBetween(member, history.Never, history.Never) {
				v.broken("survey at %s: %s could not be scanned: %s", at, member, survey.Absent[member])
			}
		}
		if !survey.Agreed {
			v.broken("survey at %s: after %d rounds the members were still not all ready, with one clock digest, no damage and none expired", at, survey.Rounds)
		} else if allowed, bounded := m.roundsAllowed(survey); bounded && survey.Rounds > allowed {
			v.broken("survey at %s: the members took at least %d rounds of %v to agree, and the bound with %d bytes owed is %d",
				at, survey.Rounds, survey.Interval, survey.Bytes, allowed)
		}
		for i := 1; i < len(survey.Views); i++ {
			a, b := survey.Views[0], survey.Views[i]
			inA, inB := firstDifference(a.Items, b.Items)
			v.broken("survey at %s: the members differ, first in\n%v at %v\n%v at %v", at, inA, a.Members, inB, b.Members)
		}
	}
}

func (m *model) roundsAllowed(survey *history.Survey) (rounds int64, bounded bool) {
	if survey.Interval == 0 {
		return 0, false
	}
	speed := float64(linkBytesPerSecond)
	if limit := m.Header.LinkBitsPerSecond; limit > 0 {
		speed = min(speed, float64(limit)/8)
	}
	carrying := time.Duration(float64(survey.Bytes) / speed * float64(time.Second))
	return boundRounds + int64(carrying/survey.Interval), true
}

// firstDifference returns the first items in which two scans differ. A scan that has ended gives an empty item.
func firstDifference(a, b []history.Item) (inA, inB history.Item) {
	for len(a) > 0 && len(b) > 0 && a[0].Equal(b[0]) {
		a, b = a[1:], b[1:]
	}
	if len(a) > 0 {
		inA = a[0]
	}
	if len(b) > 0 {
		inB = b[0]
	}
	return inA, inB
}
