package stability

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
)

// tell has one depot make a report, and another hear it.
func (c *cluster) tell(from, to *depot) {
	c.now = c.now.Add(time.Second)
	from.step(c.now)
	to.hear(from, c.now)
}

func TestOnlyAReportMadeDuringTheWaitVouches(t *testing.T) {
	c := newCluster(2)
	a, b := c.depots[0], c.depots[1]
	c.run(3*time.Second, c.depots)
	a.waits = true
	a.step(c.now)
	want := func(covered int, pending ...causal.MemberID) {
		t.Helper()
		if p := a.Poll(a.clock); p.Covered != covered || !slices.Equal(p.Pending, pending) {
			t.Fatalf("%+v", p)
		}
	}
	c.tell(b, a) // this one may have been lying at a neighbour
	want(0, 2)
	for b.clock[b.origin()] < 3 {
		b.clock[b.origin()]++
		c.tell(b, a)
		want(0, 2)
	}
	a.clock[b.origin()] = 1 // it need not keep up with the later ones
	want(1)
}

func TestAReportThatLeavesOutWhatIsStableStillNeedsIt(t *testing.T) {
	c := newCluster(2)
	a, b := c.depots[0], c.depots[1]
	a.waits, b.clock[b.origin()], b.watermark[b.origin()] = true, 1, 1
	c.run(3*time.Second, c.depots)
	if p := a.Poll(a.clock); p.Covered > 0 {
		t.Errorf("%+v", p)
	}
}

func TestAWaitingMemberVouchesForNobodyAndMovesNoWatermark(t *testing.T) {
	c := newCluster(2)
	for _, d := range c.depots {
		d.waits, d.clock[1] = true, 1
	}
	c.run(3*time.Second, c.depots)
	if a := c.depots[0]; a.Poll(a.clock).Waiting != 1 || a.Poll(a.clock).Covered > 0 || len(a.watermark) > 0 {
		t.Errorf("%+v, and %v is stable", a.Poll(a.clock), a.watermark)
	}
}
