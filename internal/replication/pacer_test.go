package replication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/signal"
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

func TestOnAFullCoreEachRepairHasItsLeastShareAndNoMore(t *testing.T) {
	g := &Gossip{ctx: context.Background()}
	send := func(kind signal.Kind) func(time.Time) {
		e := &errand{g: g, kind: kind}
		return func(time.Time) { e.rest(g.ctx, 0) }
	}
	for want, rest := range map[time.Duration]func(began time.Time){
		10 * time.Second: send(signal.SendingDelta), 6 * time.Second: send(signal.SendingReplay), 3 * time.Second: g.giveWay,
	} {
		synctest.Test(t, func(t *testing.T) {
			g.Replica = new(replica.Replica)
			g.Replica.Slack().Review(0, time.Second)
			began := time.Now()
			for range time.Second / signal.Slice {
				slice := time.Now()
				time.Sleep(signal.Slice)
				rest(slice)
			}
			if took := time.Since(began); (took - want).Abs() > want/50 {
				t.Errorf("a second's work took %s of fake time, want %s", took, want)
			}
		})
	}
}
