package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestACopyKeepsAQuarterOfTheTimeThoughTurnsComeSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work, wait = 300 * Slice, 9 * Slice
		s, turns := &Scheduler{running: true}, 0
		pace := s.Copy()
		for range work / liveSlice {
			time.Sleep(liveSlice)
			turn := time.AfterFunc(wait, func() { s.resume(long) })
			if pace.Yield(); !turn.Stop() {
				turns++
			}
		}
		if want := int(3 * work / wait); turns != want {
			t.Errorf("it waited for %d turns, want %d", turns, want)
		}
	})
}
