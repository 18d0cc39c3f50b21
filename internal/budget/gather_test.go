package budget

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// gatherBeside starts an answer while a call waits for its turn, and returns whether the answer has gone.
func gatherBeside(s *Scheduler) *atomic.Bool {
	sent := new(atomic.Bool)
	go s.wait(calls, "another")
	synctest.Wait()
	go func() { s.Gather(); sent.Store(true) }()
	synctest.Wait()
	return sent
}

func TestAnAnswerWaitsOnlyBrieflyAndOnlyForOtherCalls(t *testing.T) {
	for name, c := range map[string]struct {
		then func(*Scheduler)
		sent bool
	}{
		"calls go on":              {func(s *Scheduler) { time.Sleep(gatherMost - 1); s.sendAnswers(calls) }, false},
		"they go on too long":      {func(s *Scheduler) { time.Sleep(gatherMost); s.sendAnswers(calls) }, true},
		"a scan is next":           {func(s *Scheduler) { s.sendAnswers(long) }, true},
		"the last call has a turn": {func(s *Scheduler) { s.serve(calls, liveSlice) }, true},
		"it starts without a turn": {func(s *Scheduler) { s.nextClass(time.Now()) }, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Scheduler{running: true, gathers: true} // so that only the test gives turns
			s.Gather()                                    // which has nothing to wait for
			sent := gatherBeside(s)
			c.then(s)
			if synctest.Wait(); sent.Load() != c.sent {
				t.Errorf("%s: the answer was sent: %v, and want %v", name, sent.Load(), c.sent)
			}
			s.run()
		})
	}
}

func TestEveryGatheredAnswerIsSent(t *testing.T) {
	const clients, each = 50, 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, cores := range []int{1, 4} {
		runtime.GOMAXPROCS(cores)
		synctest.Test(t, func(t *testing.T) { // which fails if one is left waiting
			s := &Scheduler{gathers: true}
			var all sync.WaitGroup
			for range clients {
				all.Go(func() {
					for range each {
						s.Begin("script", true)
						s.Gather()
					}
				})
			}
			all.Wait()
			if synctest.Wait(); s.running || s.answers.send != nil {
				t.Errorf("on %d cores the scheduler has not come to rest", cores)
			}
		})
	}
}
