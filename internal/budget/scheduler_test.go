package budget

import (
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestAClientWithManyItemsGetsNoMoreTurns(t *testing.T) {
	var q FairQueue[string]
	for _, item := range strings.Fields("a1 a2 a3 a4 b1 b2 c1") {
		q.Push(item[:1], item)
	}
	var order []string
	for item, ok := q.Pop(); ok; item, ok = q.Pop() {
		order = append(order, item)
	}
	if got := strings.Join(order, " "); got != "a1 b1 c1 a2 b2 a3 a4" || len(q.items) > 0 {
		t.Errorf("the order was %s, and %d clients are still remembered", got, len(q.items))
	}
}

// Go may run the scheduler ahead of a waiter that it has resumed, so a few turns can pass, but not one for each rival.
func TestANewCallWaitsForFewOfAnyNumberOfRivals(t *testing.T) {
	const rivals, each, few = 1000, 3, 50
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, c := range map[string]class{"another token's calls": calls, "links": peers, "long calls": long} {
		synctest.Test(t, func(t *testing.T) {
			s := &Scheduler{running: true} // so that all queue before any is resumed
			turns := make(chan bool, rivals*each+1)
			var all sync.WaitGroup
			for range rivals {
				all.Go(func() {
					for range each {
						s.wait(c, "rival")
						turns <- false
					}
				})
			}
			synctest.Wait()
			all.Go(func() { s.Begin("crew", true); turns <- true })
			synctest.Wait()
			s.run()
			all.Wait()
			before := 0
			for !<-turns {
				before++
			}
			if before > few {
				t.Errorf("beside %d of %s, a call waited for %d turns", rivals, name, before)
			}
		})
	}
}

func TestWorkGivesWayAfterEachSliceAndNotForItsWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Scheduler)
		pace := s.Long()
		for range 100 {
			pace.Wait(func() { time.Sleep(time.Second) })
			time.Sleep(liveSlice / 10) // stands for work
			pace.Yield()
		}
		if got := time.Duration(s.longWork.Load()); got != 10*liveSlice {
			t.Errorf("ten slices of work gave way for %s", got)
		}
	})
}

func TestTheSocketsAreReadBetweenSlices(t *testing.T) {
	const slices = 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	polls, poll := make(chan struct{}, 2*slices), newPoller()
	s := &Scheduler{poll: func() { poll(); polls <- struct{}{} }}
	pace := s.Long()
	for range slices {
		for began := time.Now(); time.Since(began) < liveSlice; {
		}
		pace.Yield()
	}
	if len(polls) < slices/4 {
		t.Errorf("the sockets were read %d times in %d slices", len(polls), slices)
	}
}

func TestLongCallsRestAfterAStallOnlyWhileSmallOnesCome(t *testing.T) {
	for name, c := range map[string]struct {
		small    bool
		calls    int
		wantRest time.Duration
	}{
		"beside batches":    {false, 20, 0},
		"beside one crew":   {true, 1, smallTime},
		"beside many crews": {true, 20, restMost},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			s := &Scheduler{poll: func() {}, restedAt: began.Add(restMost)}
			var others sync.WaitGroup
			defer others.Wait()
			others.Go(func() {
				for range c.calls {
					s.Begin("other", c.small)
					time.Sleep(Slice)
				}
			})
			synctest.Wait()
			if s.wait(long, ""); time.Since(began) != c.wantRest {
				t.Errorf("%s, a long call rested for %s, want %s", name, time.Since(began), c.wantRest)
			}
		})
	}
}

func TestOnlySparseCallsDoWithoutATurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, direct := new(Scheduler), 0
		for range 1000 {
			if time.Sleep(sparseGap / 10); s.arrive(time.Now(), true) {
				direct++
			}
		}
		if want := 100 + sparseBurst; direct != want {
			t.Errorf("%d calls started at once, want %d", direct, want)
		}
	})
}

func TestWaitingCallsStartAtTheSparseRateThoughNoRoundEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waiting, gaps = 100, 10
		s := &Scheduler{running: true} // so that no round serves them
		for range sparseBurst + 1 + waiting {
			go s.Begin("crew", true)
		}
		time.Sleep(gaps * sparseGap)
		if s.arrive(time.Now(), true) {
			t.Error("a new call passed those that wait")
		}
		if got := s.queues[calls].Len(); got != waiting-gaps {
			t.Errorf("%d calls still wait, want %d", got, waiting-gaps)
		}
		s.run()
	})
}

func TestAnIndexHasNoTurnWhileALinkWaitsForOne(t *testing.T) {
	s := new(Scheduler)
	for range 3 {
		s.queues[peers].Push("", make(chan struct{}))
		s.lulls.add(deferred{make(chan struct{}), time.Now().Add(time.Hour)})
	}
	for _, want := range []class{peers, peers, peers, spare, spare, spare} {
		s.lulls.quiet = true
		if got, _ := s.nextClass(time.Now()); got != want || !s.resume(got) {
			t.Fatalf("class %d had the turn, want %d", got, want)
		}
	}
}

func TestWorkThatHasJustWokenWaitsOnlyIfOtherWorkTakesTurns(t *testing.T) {
	for _, busy := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := &Scheduler{poll: func() {}, running: busy} // no round is served until the end
			task, link := Task{Budget: &Budget{Cores: 1, Live: s}}, s.Link()
			var woken sync.WaitGroup
			woken.Go(func() { task.Rest(t.Context(), Slice) })
			woken.Go(link.Queue)
			time.Sleep(2 * Slice)
			s.mu.Lock()
			waiting := s.queues[tasks].Len() + s.queues[peers].Len()
			if s.mu.Unlock(); busy && waiting != 2 || !busy && waiting != 0 {
				t.Errorf("with other work queued (%t), %d wait for a turn", busy, waiting)
			}
			s.run()
			woken.Wait()
		})
	}
}
