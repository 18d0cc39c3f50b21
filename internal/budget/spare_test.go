package budget

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSpareWorkStandsAsideForSyncsButKeepsHalfOfTheTime(t *testing.T) {
	const steps, step, syncEvery = 1000, Slice / 10, 10 * Slice
	for name, c := range map[string]struct {
		cores     float64
		syncTakes time.Duration
		want      time.Duration // for all the steps, within a tenth
	}{
		"no syncs":               {1, 0, steps * step},
		"a sound disk":           {1, syncEvery / 5, steps * step * 5 / 4},
		"a disk that never ends": {1, time.Hour, steps * step * 2},
		"cores to spare":         {roomyCores, time.Hour, steps * step},
	} {
		synctest.Test(t, func(t *testing.T) {
			b, began := &Budget{Cores: c.cores, Live: &Scheduler{poll: func() {}}}, time.Now()
			pace := b.Spare(func() <-chan struct{} {
				left := c.syncTakes - time.Since(began)%syncEvery
				if left <= 0 {
					return nil
				}
				ended := make(chan struct{})
				time.AfterFunc(left, func() { close(ended) })
				return ended
			})
			for range steps {
				time.Sleep(step)
				pace.Yield()
			}
			if took := time.Since(began); (took - c.want).Abs() > c.want/10 {
				t.Errorf("%s: the work took %v of fake time, want %v", name, took, c.want)
			}
		})
	}
}
