package stability

import (
	"slices"
	"testing"

	"time"

	"pgregory.net/rapid"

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
	b.hear(a, c.now)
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

func TestOnlyAReportThatEchoesThisPollIsFresh(t *testing.T) {
	for name, begin := range map[string]func(c *cluster, a *depot){
		"after a lost disk": func(c *cluster, a *depot) { a.Tracker = c.tracker(1, Memory{}) },
		"in a second wait":  func(c *cluster, a *depot) { a.waits = false; a.step(c.now); a.waits = true },
		"for heirs":         func(c *cluster, a *depot) { a.SetMembers(c.ids[:2]) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(3)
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
	c := newCluster(40)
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
	c := newCluster(4)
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

// vouchesBesideOtherEdits has a member with five edits that the author lacks hear of two that are stable there, of which it has some.
func vouchesBesideOtherEdits(has uint64, r Round, oneHasExpired bool) bool {
	c := newCluster(3)
	a, b := c.depots[0], c.depots[1]
	b.clock[b.origin()], b.watermark[b.origin()], b.members[3].Expired = 2, 2, oneHasExpired
	r.Waiting, r.NewNonce, r.Clock = true, a.newNonce, causal.Clock{b.origin(): has, c.depots[2].origin(): 5}
	for range 4 {
		r.Now, r.Claim = c.now, r.Clock
		a.Step(r)
		b.hear(a, c.now)
		c.tell(b, a)
	}
	return a.Poll(r.Clock).Covered > 0
}

type retiring causal.Clock

func (r retiring) Last(o causal.Origin) uint64 { return r[o] }

func TestOtherEditsDoNotMakeUpForTheStableOnes(t *testing.T) {
	if vouches := vouchesBesideOtherEdits; vouches(1, Round{}, false) || vouches(1, Round{}, true) {
		t.Error("a member vouches for one that lacks a stable edit")
	}
	stable := causal.Clock{causal.NewOrigin(2, 0): 2}
	for name, r := range map[string]Round{"under the watermark": {Watermark: stable}, "yet to be taken up": {Untaken: stable}, "retiring": {Retired: retiring(stable)}} {
		if !vouchesBesideOtherEdits(2, r, true) {
			t.Errorf("edits that are %s do not count", name)
		}
	}
}

func TestUndeliveredEditsAreWaitedForUnlessNothingCanDeliverThem(t *testing.T) {
	c := newCluster(2)
	a, b := c.depots[0], c.depots[1]
	lost := causal.NewOrigin(1, 9)
	var own, theirs Undelivered
	want := func(when string, ahead int) {
		t.Helper()
		for range 4 {
			c.now = c.now.Add(time.Second)
			a.Step(Round{Now: c.now, Clock: a.clock, Claim: a.clock, Waiting: true, NewNonce: a.newNonce, Undelivered: own})
			b.hear(a, c.now)
			b.clock[b.origin()]++ // so that its latest report is never covered
			b.Step(Round{Now: c.now, Clock: b.clock, Claim: b.clock, Echoes: b.Echoes(), Undelivered: theirs})
			a.hear(b, c.now)
		}
		a.clock[b.origin()] = b.clock[b.origin()] - 1
		if p := a.Poll(a.clock); len(p.Unheard) > 0 || len(p.Ahead) != ahead {
			t.Fatalf("%s: %+v", when, p)
		}
	}
	theirs = Undelivered{Edits: causal.Clock{lost: 5}}
	want("before the log has been read", 1)
	theirs.Awaits = causal.Clock{lost: 2}
	want("when they follow an edit that nobody has", 0)
	own.Edits = causal.Clock{lost: 2}
	want("when this member's own log may have that", 1)
	own.Awaits = causal.Clock{lost: 1}
	want("when that is stuck too", 0)
	a.clock[lost] = 2
	want("when it has come", 1)
	theirs = Undelivered{}
	want("when they have been given up", 0)
}

func TestAWatermarkThatHasPassedAMemberDoesNotMakeUpItsCount(t *testing.T) {
	c := newCluster(3)
	a, b, other := c.depots[0], c.depots[1], c.depots[2]
	b.clock[b.origin()], b.watermark[b.origin()], b.members[3].Expired = 1, 1, true
	a.waits, a.clock[other.origin()] = true, 1
	c.run(4*time.Second, c.depots[:2])
	a.Poll(a.clock)
	a.members[2].Expired, a.watermark[other.origin()] = true, 1
	if a.step(c.now); !slices.Contains(a.Poll(a.clock).Unheard, 2) {
		t.Errorf("%+v", a.Poll(a.clock))
	}
}

func TestAReportIsNeitherCoveredNorPassedOnWithoutWhatItLeavesOut(t *testing.T) {
	c := newCluster(3)
	a, b, other := c.depots[0], c.depots[1], c.depots[2]
	b.clock[b.origin()], b.watermark[b.origin()] = 1, 1
	a.waits, a.clock[other.origin()], a.watermark[other.origin()] = true, 1, 1 // which makes up the count
	want := func(when string, leftOut causal.Clock, read bool) {
		t.Helper()
		for range 4 {
			c.now = c.now.Add(time.Second)
			a.step(c.now)
			b.hear(a, c.now)
			b.step(c.now)
			report, _ := b.Report(2, Stamp{}, &Series{})
			a.Hear(report, &Series{LeftOut: leftOut}, c.now)
		}
		_, passed := a.Report(2, Stamp{}, &Series{})
		if p := a.Poll(a.clock); passed != read || slices.Contains(p.Ahead, 2) == read || p.Covered > 0 != read {
			t.Fatalf("%s: passed on: %v, %+v", when, passed, p)
		}
	}
	want("below the link's watermark", b.watermark.Clone(), false)
	b.clock, b.watermark = causal.Clock{}, causal.Clock{}
	want("when a later report shows that it is lost for good", nil, true)
}

func TestAWaitingMembersClaimsAreSentThoughItsLostDiskUsedTheSameBeat(t *testing.T) {
	c := newCluster(2)
	a := c.depots[0]
	a.waits = true
	c.run(4*time.Second, c.depots[:1])
	since := a.Stamp(1).Since
	if report, news := a.Report(1, Stamp{Beat: since, Since: since}, &Series{}); !news || report.Claims == nil {
		t.Errorf("it sends %+v", report)
	}
}

// wantTheHeirAskedAgain has a holder that waits already hand an edit on, and come back with more edits on another disk.
func wantTheHeirAskedAgain(t *testing.T, c *cluster, disk Memory) {
	a, heir, holder := c.depots[0], c.depots[1], c.depots[2]
	a.waits, holder.waits, holder.clock[a.origin()] = true, true, 1
	c.run(6*time.Second, c.depots)
	if p := a.Poll(a.clock); len(p.Unheard) > 0 || !slices.Equal(p.Ahead, c.ids[2:]) {
		t.Fatalf("before the handover: %+v", p)
	}
	heir.clock.Join(holder.clock)
	holder.Tracker, holder.clock = c.tracker(3, disk), causal.Clock{heir.origin(): 5}
	holder.HearOwn(a.Stamp(3))
	a.clock.Join(holder.clock)
	c.run(6*time.Second, []*depot{a, holder})
	if p := a.Poll(a.clock); !slices.Equal(p.Unheard, c.ids[1:2]) || len(p.Ahead) > 0 {
		t.Errorf("the heir is not asked again: %+v", p)
	}
}

func TestAHolderThatWaitedAlreadyAndLosesItsDiskReopensAPoll(t *testing.T) {
	wantTheHeirAskedAgain(t, newCluster(3), Memory{})
}

func TestMembersThatWaitForEachOthersEditsDoNotReopenEachOthersPollsForEver(t *testing.T) {
	for _, members := range []causal.MemberID{2, 3, 5} {
		c := newCluster(members)
		for _, d := range c.depots {
			d.waits, d.clock[d.origin()] = true, 1
		}
		c.run(4*time.Second, c.depots)
		c.depots[0].Tracker = c.tracker(1, Memory{})
		c.depots[0].HearOwn(c.depots[1].Stamp(1))
		c.run(4*time.Second, c.depots)
		for _, d := range c.depots {
			nonce := d.nonce
			if c.run(2*time.Second, c.depots); d.nonce != nonce || len(d.Poll(d.clock).Unheard) > 0 {
				t.Errorf("member %d of %d still reopens its poll: %+v", d.self, members, d.Poll(d.clock))
			}
		}
	}
}

// The relay has the edits, and has yet to take up their watermark, so no link tells the waiting member what the
// report leaves out as stable. That member has as many other stable edits, so no count tells it either.
func TestAReportThatEchoesAPollNeedsNoWatermarkToBeRead(t *testing.T) {
	c := newCluster(3)
	waiting, relay, author := c.depots[0], c.depots[1], c.depots[2]
	author.clock[author.origin()], author.watermark[author.origin()], relay.clock[author.origin()] = 2, 2, 2
	waiting.clock[waiting.origin()], waiting.watermark[waiting.origin()], waiting.waits = 5, 5, true
	var toRelay, toWaiting link
	poll := func() Poll {
		for range 3 {
			c.tell(waiting, author)
			author.step(c.now)
			toRelay.carry(author.Tracker, relay.Tracker, author.self, c.now)
			toWaiting.carry(relay.Tracker, waiting.Tracker, author.self, c.now)
		}
		return waiting.Poll(waiting.clock)
	}
	if p := poll(); p.Covered > 0 || !slices.Equal(p.Ahead, c.ids[2:]) {
		t.Fatalf("without the author's stable edits: %+v", p)
	}
	waiting.clock[author.origin()] = 2
	if p := poll(); p.Covered != 1 || len(p.Ahead) > 0 {
		t.Fatalf("with them: %+v", p)
	}
}

func TestAWholeClockCrossesALinkAsItsDifference(t *testing.T) {
	clock := rapid.Custom(func(t *rapid.T) []causal.Dot {
		entries := rapid.MapOf(rapid.Map(rapid.IntRange(1, 6), func(n int) causal.Origin { return causal.Origin(n) }), rapid.Uint64Range(1, 3))
		return causal.Clock(entries.Draw(t, "entries")).Dots()
	})
	rapid.Check(t, func(t *rapid.T) {
		from, to := clock.Draw(t, "from"), clock.Draw(t, "to")
		if d := differenceOf(from, to); !slices.Equal(d.applyTo(from), to) || (d.entries() == 0) != slices.Equal(from, to) {
			t.Fatalf("%v with %v gives %v", from, d, d.applyTo(from))
		}
	})
}
