package signal

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// shares runs greedy chores beside live work that takes part of a core, and
// returns what the repairs and the upkeep got in the last of ten seconds.
func shares(live float64, repairs int) (repair, upkeep float64) {
	var slack Slack
	var mu sync.Mutex
	var chores sync.WaitGroup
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
		chores.Go(func() { work(func() time.Duration { return slack.Repair(SendingDelta, Slice) }, &repairing) })
	}
	chores.Go(func() { work(func() time.Duration { return slack.Upkeep(0.02) }, &keeping) })
	for range 10 {
		time.Sleep(time.Second)
		mu.Lock()
		repair, upkeep, repairing, keeping = repairing, keeping, 0, 0
		mu.Unlock()
		slack.Review(max(1-live-repair-upkeep, 0), time.Second)
	}
	chores.Wait()
	return repair, upkeep
}

func TestChoresTakeWhatLiveWorkLeaves(t *testing.T) {
	for _, c := range []struct {
		story          string
		live           float64
		repairs        int
		repair, upkeep float64
	}{
		{"a quiet core holds nothing back", 0, 0, 0, 0.5},
		{"upkeep leaves some idle", 0.6, 0, 0, 0.25},
		{"repair goes first", 0.6, 1, 0.25, 0.02},
		{"repairs share one allowance", 0.6, 3, 0.25, 0.02},
		{"upkeep has what repair cannot use", 0.2, 1, 0.5, 0.15},
		{"a full core stops neither", 1, 2, 0.1, 0.02},
	} {
		synctest.Test(t, func(t *testing.T) {
			if repair, upkeep := shares(c.live, c.repairs); math.Abs(repair-c.repair) > 0.015 || math.Abs(upkeep-c.upkeep) > 0.015 {
				t.Errorf("%s: repair got %.3f and upkeep %.3f, want %.2f and %.2f", c.story, repair, upkeep, c.repair, c.upkeep)
			}
		})
	}
}

// A member may send a state delta while it sends a replay, or takes one in.
func TestAChoreKeepsItsLeastShareBesideOneThatIsOwedLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lasts = 10 * time.Second
		var slack Slack
		slack.Review(0, time.Second)
		var chores sync.WaitGroup
		end := time.Now().Add(lasts)
		for kind, least := range map[Kind]float64{SendingDelta: 1.0 / 10, SendingReplay: 1.0 / 6, CatchingUp: 1.0 / 3} {
			chores.Go(func() {
				var worked time.Duration
				for ; time.Now().Before(end); worked += Slice {
					time.Sleep(Slice)
					time.Sleep(slack.Repair(kind, Slice))
				}
				if got := float64(worked) / float64(lasts); math.Abs(got-least) > 0.01 {
					t.Errorf("a chore that is owed %.3f of a full core got %.3f", least, got)
				}
			})
		}
		chores.Wait()
	})
}

// What is spare is averaged over rounds, and told to peers without a sign.
func TestAWildReadingLeavesNoLessThanNothingSpare(t *testing.T) {
	if spare := new(Slack).Review(-1e6, time.Second); spare != 0 {
		t.Errorf("%v of a core is spare", spare)
	}
}
