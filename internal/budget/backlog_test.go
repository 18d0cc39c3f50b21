package budget

import (
	"runtime"
	"sync"
	"sync/atomic"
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

// A slow machine only makes the looks rarer.
func TestTheSocketsAreReadSeldomWhileCallsAreRefused(t *testing.T) {
	// Calls that are few enough to start at once leave the scheduler no round, and so no look.
	const workers, slices = 4 * sparseBurst, 25
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var looks atomic.Int64
	s, began := new(Scheduler), time.Now()
	s.poll = func() { looks.Add(1); s.Refuse() }
	var all sync.WaitGroup
	for range workers {
		all.Go(func() {
			for range slices {
				s.wait(calls, "script")
				for began := time.Now(); time.Since(began) < liveSlice; {
				}
			}
		})
	}
	all.Wait()
	if most := int64(time.Since(began)/amidRefusals) + 2*slices; looks.Load() == 0 || looks.Load() > most {
		t.Errorf("the sockets were read %d times, and want from 1 to %d", looks.Load(), most)
	}
}
