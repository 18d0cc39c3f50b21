package stream

import "depotledger.example/depot/internal/causal"

// A memberSet is the members that a lane carries. Every link asks it about every entry in the log,
// and most are another link's, so a bit turns those away before the map is looked at.
type memberSet struct {
	all   map[causal.MemberID]struct{}
	maybe [maybeWords]uint64
}

// maybeWords gives each member a bit of its own, in a cluster that was founded whole.
const maybeWords = 32

func newMemberSet() *memberSet { return &memberSet{all: map[causal.MemberID]struct{}{}} }

func (s *memberSet) place(m causal.MemberID) (word *uint64, bit uint64) {
	return &s.maybe[m/64%maybeWords], 1 << (m % 64)
}

func (s *memberSet) mayHave(m causal.MemberID) bool {
	word, bit := s.place(m)
	return *word&bit != 0
}

func (s *memberSet) has(m causal.MemberID) bool {
	if !s.mayHave(m) {
		return false
	}
	_, found := s.all[m]
	return found
}

// change adds the members that have a clock, and removes those that have none.
func (s *memberSet) change(changes map[causal.MemberID]causal.Clock) {
	for m, has := range changes {
		if delete(s.all, m); has != nil {
			s.all[m] = struct{}{}
		}
	}
	clear(s.maybe[:])
	for m := range s.all {
		word, bit := s.place(m)
		*word |= bit
	}
}
