package gossip

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestRepairGivesWayToOtherTrafficButNeverStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, total := newPacer(3000), uint64(0)
		for _, c := range []struct{ others, want uint64 }{{0, 3000}, {1800, 3000}, {2300, 2500}, {9000, 2000}, {100, 3000}} {
			time.Sleep(time.Second)
			p.sent.Add(3000)
			total += 3000 + c.others
			if p.review(total); uint64(p.Limit()+0.5) != c.want {
				t.Errorf("beside %d bytes a second, repair may send %.0f, want %d", c.others, p.Limit(), c.want)
			}
		}
	})
}
