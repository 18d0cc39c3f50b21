package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABacklogIsTheWaitThatItsSpeedPredictsForEachClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Scheduler{}
		serve := func(n int, each time.Duration) {
			for range n {
				time.Sleep(each)
				s.resume(calls)
			}
		}
		for range 1100 {
			s.queues[calls].Push("script", make(chan struct{}))
		}
		if wait := s.Backlog("script"); wait != 0 {
			t.Errorf("a burst whose speed is unknown has a backlog of %v", wait)
		}
		serve(100, time.Millisecond)
		if script, crew := s.Backlog("script"), s.Backlog("crew"); script != time.Second || crew != 0 {
			t.Errorf("the script would wait %v, and a crew %v", script, crew)
		}
		serve(1000-backlogMin+1, time.Second)
		if wait := s.Backlog("script"); wait != 0 {
			t.Errorf("a few calls on a host that pauses have a backlog of %v", wait)
		}
	})
}

// Each look at the sockets refuses what came during the last round.
func TestRoundsStayShortWhileRefusalsTakeMostOfTheCore(t *testing.T) {
	const refusal = 25 * time.Microsecond
	for _, percent := range []time.Duration{10, 50, 60, 90} {
		var look, round time.Duration
		for range 1000 {
			round = look + callsQuantum(look, int64(look/refusal))
			look = round * percent / 100
		}
		if round > 100*time.Millisecond {
			t.Errorf("with refusals for %d%% of the core, a round takes %v", percent, round)
		}
	}
}

func TestAFewRefusalsLeaveCallsTheirHalfBesideOtherWorkThatTakesNoTurns(t *testing.T) {
	const look = 200 * time.Millisecond
	if quantum := callsQuantum(look, 10); quantum < look*9/10 {
		t.Errorf("after a look of %v, calls get %v", look, quantum)
	}
}
