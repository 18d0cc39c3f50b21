package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestATaskRestsForItsWorkAndNotForItsWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var used time.Duration
		work := func(d time.Duration) { used += d; time.Sleep(d) }
		task := Task{Budget: &Budget{Cores: 1, Used: func() time.Duration { return used }}}
		task.Due()
		for step := 1; step <= 8; step++ {
			work(Slice / 4)
			time.Sleep(3 * Slice)                                       // for the disk
			_ = task.Wait(func() error { work(2 * Slice); return nil }) // while others have the core
			began, want := time.Now(), time.Duration(0)
			if step%4 == 0 {
				want = Slice
			}
			if task.Yield(t.Context()); time.Since(began) != want {
				t.Fatalf("it rested for %v after step %d, want %v", time.Since(began), step, want)
			}
		}
	})
}

func TestARestIsAWholeNumberOfSlices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		task := Task{Budget: &Budget{Cores: 1}}
		task.Due()
		time.Sleep(Slice * 11 / 10)
		began := time.Now()
		if task.Yield(t.Context()); time.Since(began) != Slice {
			t.Errorf("it rested for %v", time.Since(began))
		}
	})
}
