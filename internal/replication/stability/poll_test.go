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

func newClusterOfFormatTwo(members causal.MemberID) *cluster {
	c, last := newCluster(members), uint64(0)
	for _, d := range c.depots {
		d.newNonce = func() uint64 { last++; return last }
	}
	return c
}

func TestOnlyAReportThatEchoesThisPollIsFresh(t *testing.T) {
	for name, begin := range map[string]func(c *cluster, a *depot){
		"after a lost disk": func(c *cluster, a *depot) { a.Tracker = c.tracker(1, Memory{}) },
		"in a second wait":  func(c *cluster, a *depot) { a.waits = false; a.step(c.now); a.waits = true },
		"for heirs":         func(c *cluster, a *depot) { a.SetMembers(c.ids[:2]) },
		"begun in format 1": func(c *cluster, a *depot) {
			a.Tracker, a.newNonce = c.tracker(1, Memory{}), nil
			a.step(c.now)
			a.newNonce = c.depots[1].newNonce
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOfFormatTwo(3)
			a, b := c.depots[0], c.depots[1]
			a.waits = true
			c.run(3*time.Second, c.depots[:2])
			begin(c, a)
			a.step(c.now)
			for range 5 { // each echoes the poll before
				if c.tell(b, a); a.Poll(a.clock).Covered > 0 {
					t.Fatal("a member vouches that has not heard of this poll")
				}
			}
			a.HearOwn(b.Stamp(1))
			c.tell(a, b)
			if c.tell(b, a); a.Poll(a.clock).Covered != 1 {
				t.Errorf("after the echo: %+v", a.Poll(a.clock))
			}
		})
	}
}

func TestMembersThatAllWaitHearEachOtherAndALinkCarriesTheirEchoesOnce(t *testing.T) {
	c := newClusterOfFormatTwo(40)
	for _, d := range c.depots {
		d.waits = true
	}
	c.run(5*c.depots[0].interval(), c.depots)
	for _, d := range c.depots {
		if p := d.Poll(d.clock); p.Waiting != p.Others {
			t.Fatalf("member %d: %+v", d.self, p)
		}
	}
	var l link
	to, entries := c.tracker(1, Memory{}), 0
	for _, author := range c.ids[1:] {
		report, _ := c.depots[1].Report(author, Stamp{}, &l.sent)
		to.Hear(report, &l.heard, c.now)
		if entries += report.Entries(); !slices.Equal(to.latest(author).claims.echoes, c.depots[author-1].own.claims.echoes) {
			t.Fatalf("the echoes of member %d have changed on their way", author)
		}
	}
	if entries > 3*len(c.ids) {
		t.Errorf("the reports of %d members have %d entries", len(c.ids), entries)
	}
}

// Nobody has the joiner's admission, and only the last of the others hears its reports.
func TestAStrangersPollIsEchoedByAllUntilItEnds(t *testing.T) {
	c := newClusterOfFormatTwo(4)
	founders, joiner := c.depots[:3], c.depots[3]
	for _, d := range founders {
		d.SetMembers(c.ids[:3])
	}
	joiner.waits = true
	c.run(4*time.Second, founders, c.depots[2:])
	for _, d := range founders {
		c.tell(d, joiner)
	}
	if p := joiner.Poll(joiner.clock); p.Covered != len(founders) {
		t.Errorf("%+v", p)
	}
	joiner.waits = false
	c.run(4*time.Second, founders, c.depots[2:])
	for _, d := range founders {
		if echoes := d.Echoes(); len(echoes) > 0 {
			t.Errorf("member %d still echoes %v", d.self, echoes)
		}
	}
}
