package protocol

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
)

// Any one of the strangers may be the only member that this one's group can reach.
func TestAMemberOfACutOffGroupTriesEveryStrangerWithinTheBound(t *testing.T) {
	bugtest.ExpectFailure(t, "Stall3", `it has tried \d+ of the 98 members`, func(t *testing.T) {
		const members, boundRounds = 100, 20
		r := newRig(t)
		var ids Members
		for id := range causal.MemberID(members) {
			ids = append(ids, id+1)
		}
		r.step(ids)
		r.connect(r.dialer.neighbours[0], Status{}, nil)
		r.log = nil
		r.pass(boundRounds * r.Round)
		tried := map[causal.MemberID]bool{}
		for _, entry := range r.log {
			if ready, ok := entry.(Ready); ok {
				for _, id := range ready.Dial {
					tried[id] = true
				}
			}
		}
		if len(tried) < members-2 {
			t.Errorf("it has tried %d of the %d members that it has no route to", len(tried), members-2)
		}
	})
}
