package stability

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
)

// One of the edits that a pinned member has made may admit a member that is not pinned.
func TestAPinCountsOnlyOnceItsAuthorsEditsAreHere(t *testing.T) {
	now, pinned := time.Now(), Software{Reads: 2, Pinned: 2}
	edits := causal.Clock{causal.NewOrigin(2, 1): 1}
	here, there := NewTracker(1, time.Second, time.Hour, Memory{}), NewTracker(2, time.Second, time.Hour, Memory{})
	here.SetMembers([]causal.MemberID{1, 2})
	there.SetMembers([]causal.MemberID{1, 2})
	there.Step(Round{Now: now, Wall: now, Clock: edits, Claim: edits, Software: pinned})
	report, _ := there.Report(2, Stamp{}, &Series{})
	here.Hear(report, &Series{}, now)

	for _, clock := range []causal.Clock{{}, edits} {
		now = now.Add(time.Second)
		here.Step(Round{Now: now, Wall: now, Clock: clock, Claim: clock, Software: pinned})
		if _, use := here.Formats(); (use == 2) != (len(clock) > 0) {
			t.Errorf("with %v delivered, it may use format %d", clock, use)
		}
	}
}
