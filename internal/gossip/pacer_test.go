package gossip

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRepairGivesWayToLiveTrafficButNeverStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, total := newPacer(3000), uint64(0)
		for _, c := range []struct{ repair, others, want uint64 }{
			{3000, 0, 3000}, {3000, 1500, 3000}, {3000, 2000, 2500}, {3000, 9000, 1500}, {0, 0, 3000},
		} {
			time.Sleep(time.Second)
			p.sent.Add(c.repair)
			total += c.repair + c.others
			if p.review(total); uint64(p.Limit()+0.5) != c.want {
				t.Errorf("%+v: repair may send %.0f", c, p.Limit())
			}
		}
	})
}
