package budget

import (
	"testing"
	"time"
)

func TestRepairGivesWayToLiveTrafficButNeverStops(t *testing.T) {
	b, total := NewBandwidth(3000), uint64(0)
	for _, c := range []struct{ repair, live, want uint64 }{
		{3000, 0, 3000}, {3000, 750, 3000}, {3000, 1250, 2500}, {3000, 9000, 1500}, {0, 0, 3000},
	} {
		b.sent.Add(c.repair)
		total += c.repair + c.live
		if b.Review(total, time.Second); uint64(b.limiter.Limit()+0.5) != c.want {
			t.Errorf("%+v: repair may send %.0f", c, b.limiter.Limit())
		}
	}
}
