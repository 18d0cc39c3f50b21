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
