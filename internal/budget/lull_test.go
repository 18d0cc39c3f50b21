package budget

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// flooded returns the budget of one core, on which each look at the sockets takes a slice, and brings edits until some time.
func flooded(until time.Time) *Budget {
	b := &Budget{Cores: 1}
	b.Live = &Scheduler{poll: func() {
		if time.Now().Before(until) {
			time.Sleep(Slice)
			b.Delivered(0, time.Time{}) // edits that are parked count too
		}
	}}
	return b
}

func TestWorkThatCanWaitHasNoTurnUntilALullOrItsDeadline(t *testing.T) {
	const rest = 2 * Slice
	for _, c := range []struct {
		story       string
		priority    Priority
		need        float64
		flood, want time.Duration
	}{
		{"no edits come", Compaction, 0, 0, rest},
		{"edits come for a while", Compaction, 0, 100 * Slice, 100 * Slice},
		{"edits never end", Scrubbing, 0, time.Minute, starvedRest - Slice},
		{"it needs a tenth of the core", Compaction, 0.1, time.Minute, 9 * Slice},
		{"it needs all of the core", Compaction, 1, time.Minute, rest},
		{"it is a repair", Repair, 0, time.Minute, rest},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			task := Task{Budget: flooded(began.Add(c.flood)), Priority: c.priority, Need: func() float64 { return c.need }}
			if task.Rest(t.Context(), rest); time.Since(began) != c.want {
				t.Errorf("%s: it rested for %s, want %s", c.story, time.Since(began), c.want)
			}
			time.Sleep(time.Second) // for the scheduler's last look
		})
	}
}

func TestTheSocketsAreReadAgainAfterEachSliceOfALull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rivals = 5
		var turns atomic.Int32
		var atLooks []int32
		s := &Scheduler{running: true} // so that all queue before any is resumed
		s.poll = func() {
			synctest.Wait()
			atLooks = append(atLooks, turns.Load())
		}
		var all sync.WaitGroup
		for range rivals {
			all.Go(func() {
				(&Budget{Live: s}).AwaitLull(0, 0)
				turns.Add(1)
			})
		}
		synctest.Wait()
		s.run()
		all.Wait()
		for look := range rivals {
			if look >= len(atLooks) || atLooks[look] != int32(look) {
				t.Fatalf("the sockets were read after %v turns", atLooks)
			}
		}
	})
}

func TestUrgentWorkGoesAheadOfWorkThatHasWaitedLonger(t *testing.T) {
	var l lulls
	now, patient, urgent := time.Now(), make(chan struct{}), make(chan struct{})
	l.add(deferred{patient, now.Add(time.Second)})
	l.add(deferred{urgent, now.Add(Slice)})
	if l.due(now, false) || !l.due(now.Add(Slice), true) || l.waiting[0].turn != urgent {
		t.Errorf("%v wait at %s", l.waiting, now)
	}
}
