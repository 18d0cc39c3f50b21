package budget

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// shares runs greedy tasks beside live work that takes part of a core, and
// returns what the repairs and the compaction got in the last of ten seconds.
func shares(live float64, repairs int) (repair, compaction float64) {
	var b Budget
	var mu sync.Mutex
	var tasks sync.WaitGroup
	end := time.Now().Add(10*time.Second + Slice)
	work := func(spend func() time.Duration, got *float64) {
		for time.Now().Before(end) {
			time.Sleep(Slice)
			mu.Lock()
			*got += Slice.Seconds()
			mu.Unlock()
			time.Sleep(max(spend(), Slice))
		}
	}
	var repairing, keeping float64
	for range repairs {
		tasks.Go(func() { work(func() time.Duration { return b.Charge(Repair, Slice) }, &repairing) })
	}
	tasks.Go(func() { work(func() time.Duration { return b.Charge(Compaction, Slice) }, &keeping) })
	for range 10 {
		time.Sleep(time.Second)
		mu.Lock()
		repair, compaction, repairing, keeping = repairing, keeping, 0, 0
		mu.Unlock()
		b.Review(max(1-live-repair-compaction, 0), time.Second)
	}
	tasks.Wait()
	return repair, compaction
}

func TestTasksTakeWhatLiveWorkLeaves(t *testing.T) {
	for _, c := range []struct {
		story              string
		live               float64
		repairs            int
		repair, compaction float64
	}{
		{"a quiet core holds nothing back", 0, 0, 0, 0.5},
		{"compaction leaves some idle", 0.6, 0, 0, 0.12},
		{"repair goes first", 0.6, 1, 0.25, 0.03},
		{"repairs share one allowance", 0.6, 3, 0.25, 0.03},
		{"compaction has what repair cannot use", 0.1, 1, 0.5, 0.12},
		{"a full core stops neither", 1, 2, 0.2, 0.03},
	} {
		synctest.Test(t, func(t *testing.T) {
			if repair, compaction := shares(c.live, c.repairs); math.Abs(repair-c.repair) > 0.015 || math.Abs(compaction-c.compaction) > 0.015 {
				t.Errorf("%s: repair got %.3f and compaction %.3f, want %.2f and %.2f", c.story, repair, compaction, c.repair, c.compaction)
			}
		})
	}
}

func TestOnAFullCoreEachTaskHasItsLeastShareAndNoMore(t *testing.T) {
	for priority, least := range floors {
		synctest.Test(t, func(t *testing.T) {
			task := Task{Budget: &Budget{Cores: 1}, Priority: Priority(priority)}
			task.Budget.Review(0, time.Second)
			began := time.Now()
			for range time.Second / Slice {
				_ = task.Wait(func() error { return nil })
				time.Sleep(Slice)
				task.Yield(t.Context())
			}
			if got := 1 / time.Since(began).Seconds(); math.Abs(got-least) > least/50 {
				t.Errorf("a task that is owed %.3f of a full core got %.3f", least, got)
			}
		})
	}
}

// What is spare is averaged over rounds, and told to peers without a sign.
func TestAWildReadingLeavesNoLessThanNothingSpare(t *testing.T) {
	if spare := new(Budget).Review(-1e6, time.Second); spare != 0 {
		t.Errorf("%v of a core is spare", spare)
	}
}

func TestABuildGivesWayOnlyOnACrowdedCoreAndNeverStops(t *testing.T) {
	const step = 10 * Slice
	for spare, want := range map[float64]time.Duration{1: 0, 0.5: 0, 0.35: step, 0.2: 19 * step, 0: 19 * step} {
		var b Budget
		if b.Review(spare, time.Second); b.GiveWay(step).Round(Slice) != want {
			t.Errorf("with %.2f of the core spare it rests for %s, want %s", spare, b.GiveWay(step), want)
		}
	}
}

func TestABuildGivesWayToARepairThatSharesItsCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = 10 * Slice
		one := &Budget{Cores: 1, Live: &Scheduler{poll: func() {}}}
		many := &Budget{Cores: 8, Live: one.Live}
		pace := one.Live.Copy()
		time.Sleep(Slice)
		if pace.Yield(); one.GiveWay(step).Round(Slice) != 19*step || many.GiveWay(step) != 0 {
			t.Errorf("beside a repair it rests for %s on one core, and %s on many", one.GiveWay(step), many.GiveWay(step))
		}
		if time.Sleep(time.Second); one.GiveWay(step) != 0 {
			t.Errorf("beside a repair that waits for its line it rests for %s", one.GiveWay(step))
		}
	})
}
