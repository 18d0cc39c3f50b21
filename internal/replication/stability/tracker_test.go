package stability

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/codec"
)

const retention = 100 * time.Second

// A depot is a tracker and the clocks that a node would give it.
type depot struct {
	*Tracker
	clock, watermark causal.Clock
	waits            bool
	newNonce         func() uint64
}

// A cluster is some depots whose reports the test carries. Member n is depots[n-1].
type cluster struct {
	depots []*depot
	ids    []causal.MemberID
	now    time.Time
}

func newCluster(members causal.MemberID) *cluster {
	c, nonces := &cluster{now: time.Unix(1e9, 0)}, uint64(0)
	newNonce := func() uint64 { nonces++; return nonces<<32 | nonces }
	for id := range members {
		c.ids = append(c.ids, id+1)
	}
	for _, id := range c.ids {
		c.depots = append(c.depots, &depot{Tracker: c.tracker(id, Memory{}), clock: causal.Clock{}, watermark: causal.Clock{}, newNonce: newNonce})
	}
	return c
}

func (c *cluster) tracker(id causal.MemberID, memory Memory) *Tracker {
	t := NewTracker(id, time.Second, retention, memory)
	t.SetMembers(c.ids)
	return t
}

func (d *depot) origin() causal.Origin { return causal.NewOrigin(d.self, 0) }

func (d *depot) step(now time.Time) {
	raised, _ := d.Step(Round{Now: now, Clock: d.clock, Claim: d.clock, Watermark: d.watermark, Waiting: d.waits, NewNonce: d.newNonce, Echoes: d.Echoes()})
	d.watermark.Join(raised)
}

func (d *depot) hear(from *depot, now time.Time) {
	new(link).carry(from.Tracker, d.Tracker, from.self, now)
}

// A link goes one way.
type link struct {
	sent, heard             Series
	clocksSent, clocksHeard abridge.Abridger
	bytes                   int
}

// carry passes on a member's report, and reports whether it was news.
func (l *link) carry(from, to *Tracker, author causal.MemberID, now time.Time) bool {
	report, news := from.Report(author, to.Stamp(author), &l.sent)
	if !news {
		return false
	}
	encoded := report.Append(nil, &l.clocksSent)
	l.bytes += len(encoded)
	return to.Hear(ReadReport(codec.NewReader(encoded), &l.clocksHeard), &l.heard, now)
}

// run plays rounds in which the depots of each side hear each other.
func (c *cluster) run(d time.Duration, sides ...[]*depot) {
	for range d / time.Second {
		c.now = c.now.Add(time.Second)
		for _, side := range sides {
			for _, from := range side {
				from.step(c.now)
				for _, to := range side {
					to.hear(from, c.now)
				}
			}
		}
	}
}

func (d *depot) wantExpired(t *testing.T, ids ...causal.MemberID) {
	t.Helper()
	if got := d.Expired(); !slices.Equal(got, ids) {
		t.Fatalf("member %d has expired %v, want %v", d.self, got, ids)
	}
}

func TestTheWatermarkNeverPassesAnyMemberAndReachesThemAll(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newCluster(3)
		some := func(t *rapid.T) *depot { return c.depots[rapid.IntRange(0, 2).Draw(t, "depot")] }
		t.Repeat(map[string]func(*rapid.T){
			"write":   func(t *rapid.T) { d := some(t); d.clock[d.origin()]++ },
			"deliver": func(t *rapid.T) { some(t).clock.Join(some(t).clock) },
			"report": func(t *rapid.T) {
				d := some(t)
				d.Hurry()
				d.step(c.now)
				some(t).hear(d, c.now)
				some(t).hear(d, c.now)
			},
			"": func(t *rapid.T) {
				for _, d := range c.depots {
					if i := slices.IndexFunc(c.depots, func(other *depot) bool { return !other.clock.CoversAll(d.watermark) }); i >= 0 {
						t.Fatalf("member %d takes %v as stable, and member %d has only %v", d.self, d.watermark, i+1, c.depots[i].clock)
					}
				}
			},
		})
		for _, d := range slices.Concat(c.depots, c.depots) {
			c.depots[0].clock.Join(d.clock)
			d.clock.Join(c.depots[0].clock)
		}
		c.run(3*time.Second, c.depots)
		highest := causal.Clock{} // which links pass on, since a report leaves it out
		for _, d := range c.depots {
			highest.Join(d.watermark)
		}
		if !highest.CoversAll(c.depots[0].clock) {
			t.Fatalf("all have %v, and only %v is stable", c.depots[0].clock, highest)
		}
	})
}

func TestAReportCountsOnlyOnceItsAuthorsOwnEditsAreHere(t *testing.T) {
	c := newCluster(2)
	a, b := c.depots[0], c.depots[1]
	a.clock[a.origin()] = 1
	b.clock = causal.Clock{a.origin(): 1, b.origin(): 1} // which may admit a member that a must wait for

	b.step(c.now)
	a.hear(b, c.now)
	if a.step(c.now); len(a.watermark) != 0 {
		t.Fatalf("%v is stable too soon", a.watermark)
	}
	a.clock.Join(b.clock)
	if a.step(c.now); a.watermark[a.origin()] != 1 {
		t.Fatalf("only %v is stable", a.watermark)
	}
}

func TestASilentMemberHoldsTheWatermarkUntilItExpiresAndIsRefusedUntilItResyncs(t *testing.T) {
	c := newCluster(3)
	a, b, silent := c.depots[0], c.depots[1], c.depots[2]
	c.run(5*time.Second, c.depots)
	a.clock[a.origin()], b.clock[a.origin()] = 1, 1

	c.run(retention-2*time.Second, c.depots[:2], c.depots[2:])
	if a.wantExpired(t); len(a.watermark) != 0 || !a.View(3).Stalled {
		t.Fatalf("within the retention: watermark %v, %+v", a.watermark, a.View(3))
	}
	c.run(5*time.Second, c.depots[:2], c.depots[2:])
	if a.wantExpired(t, 3); len(a.watermark) == 0 {
		t.Fatal("trimming still waits for an expired member")
	}

	a.Tracker = c.tracker(1, a.Memory())
	silent.clock.Join(a.clock) // catching up is not enough
	a.wantExpired(t, 3)
	c.run(5*time.Second, c.depots)
	if a.wantExpired(t, 3); !silent.DeclaredExpired() {
		t.Fatal("it has not heard that it is expired")
	}
	silent.Resynced(time.Unix(0, 0)) // whatever its wall clock says
	c.run(5*time.Second, c.depots)
	if a.wantExpired(t); silent.DeclaredExpired() {
		t.Fatal("it is still declared expired")
	}
}

func TestAMemberThatTalksButNeverAdvancesExpiresAndASlowOneDoesNot(t *testing.T) {
	c := newCluster(5)
	author, stuck, slow := c.depots[0].origin(), c.depots[3], c.depots[4]
	for step := range uint64(20) {
		for _, d := range c.depots[:3] {
			d.clock[author] = 100 * (step + 1)
		}
		slow.clock[author]++
		stuck.clock[stuck.origin()]++ // its own writes are no progress
		c.run(retention/10, c.depots)
	}
	c.depots[0].wantExpired(t, 4)
}

func TestTimeCountsOnlyWhileAMajorityIsHeard(t *testing.T) {
	c := newCluster(4)
	c.run(5*time.Second, c.depots)
	c.run(3*retention, c.depots[:2], c.depots[2:])
	c.now = c.now.Add(3 * retention) // everyone is paused
	c.run(retention/2, c.depots[:3])
	for _, d := range c.depots {
		d.wantExpired(t)
	}
}

func TestAMemberIsNotChargedForTimeBeforeItWasHeardToBeLevel(t *testing.T) {
	c := newCluster(3)
	a := c.depots[0]
	for _, d := range c.depots {
		d.setting = 6 * time.Second // as short as a silence that still counts
	}
	c.run(5*time.Second, c.depots)
	c.run(5*time.Second, c.depots[:1], c.depots[1:])
	c.run(time.Second, c.depots)
	c.run(3*time.Second, c.depots[:2])
	a.wantExpired(t)
	c.run(6*time.Second, c.depots[:2])
	a.wantExpired(t, 3)
}

func TestRestartsNeitherHastenAnExpiryNorPutItOffForEver(t *testing.T) {
	c := newCluster(3)
	for _, want := range [][]causal.MemberID{nil, nil, nil, {3}} {
		c.run(retention*32/100, c.depots[:2])
		for _, d := range c.depots[:2] {
			d.wantExpired(t, want...)
			d.Tracker = c.tracker(d.self, d.Memory())
		}
	}
}

func TestAMemberWhoseWallClockWentBackOvertakesItsOldReports(t *testing.T) {
	c := newCluster(2)
	a, b := c.depots[0], c.depots[1]
	c.run(3*time.Second, c.depots)
	a.Tracker, a.clock = c.tracker(1, Memory{}), causal.Clock{a.origin(): 7}
	a.HearOwn(b.Stamp(1))
	a.step(c.now.Add(-time.Hour))
	if b.hear(a, c.now); b.View(1).Delivered != 7 {
		t.Errorf("its new report was taken for an old one: %+v", b.View(1))
	}
}

func TestAMemberTakesInAboutTenReportsARoundAtAnySize(t *testing.T) {
	for _, members := range []causal.MemberID{20, 1000} {
		tracker := NewTracker(1, time.Second, 168*time.Hour, Memory{})
		var ids []causal.MemberID
		for id := range members {
			ids = append(ids, id+1)
		}
		tracker.SetMembers(ids)
		reports := 0
		for round := range int64(1000) {
			if _, reported := tracker.Step(Round{Now: time.Unix(1e9+round, 0)}); reported {
				reports++
			}
		}
		if perRound := reports * int(members) / 1000; perRound < 8 || perRound > 12 {
			t.Errorf("among %d members there are %d reports a round", members, perRound)
		}
	}
}

func TestMembersThatStartTogetherDoNotReportTogether(t *testing.T) {
	var ids []causal.MemberID
	for id := range causal.MemberID(300) {
		ids = append(ids, id+1)
	}
	var reports [100]int
	for _, id := range ids {
		tracker := NewTracker(id, time.Second, 168*time.Hour, Memory{})
		tracker.SetMembers(ids)
		for round := range reports {
			if _, reported := tracker.Step(Round{Now: time.Unix(1e9+int64(round), 0)}); reported {
				reports[round]++
			}
		}
	}
	if most := slices.Max(reports[1:]); most > 2*reportsPerRound {
		t.Errorf("%d members reported in one round", most)
	}
}

// No report, however strange, makes stable what this member does not have.
func FuzzReport(f *testing.F) {
	c := newCluster(2)
	c.depots[1].clock[c.depots[0].origin()] = 9
	c.run(time.Second, c.depots)
	report, _ := c.depots[1].Report(2, Stamp{}, new(Series))
	f.Add(report.Append(nil, new(abridge.Abridger)))
	f.Fuzz(func(t *testing.T, data []byte) {
		c := newCluster(2)
		d := c.depots[0]
		d.clock[d.origin()] = 5
		d.Hear(ReadReport(codec.NewReader(data), new(abridge.Abridger)), new(Series), c.now)
		if d.step(c.now); !d.clock.CoversAll(d.watermark) {
			t.Fatalf("%v is stable", d.watermark)
		}
	})
}

// Beats once counted seconds, and short rounds made them run ahead. After a
// restart, whoever held a report of the last incarnation ignored the new ones, and
// expired a member that was alive.
func TestAfterARestartAMembersFirstReportIsNews(t *testing.T) {
	const round = 100 * time.Millisecond
	now := time.Unix(1e9, 0)
	listener := NewTracker(2, round, retention, Memory{})
	listener.SetMembers([]causal.MemberID{1, 2})
	for run := range 2 {
		author := NewTracker(1, round, retention, Memory{})
		for range 100 {
			now = now.Add(round)
			author.Step(Round{Now: now, Wall: now})
			if !new(link).carry(author, listener, 1, now) {
				t.Fatalf("a report of run %d was taken for an old one", run)
			}
		}
	}
}

func TestBeatsRiseAcrossRestartsThatSetTheWallClockBack(t *testing.T) {
	now := time.Unix(1e9, 0)
	listener := NewTracker(2, time.Second, retention, Memory{})
	listener.SetMembers([]causal.MemberID{1, 2})
	var saved Memory
	for run, reports := range []int{1, beatsReserved, beatsReserved + 1, 3 * beatsReserved, 1} {
		author := NewTracker(1, time.Second, retention, saved)
		author.HearOwn(Stamp{Beat: 1, Since: 1}) // from a neighbour that knows less than the listener
		for range reports {
			now = now.Add(time.Second)
			author.Step(Round{Now: now, Wall: now.Add(-time.Duration(run) * time.Hour)})
			if memory := author.Memory(); !memory.Equal(saved) {
				saved = memory
			}
			if !new(link).carry(author, listener, 1, now) {
				t.Fatalf("a report of run %d was taken for an old one", run)
			}
		}
	}
}

// Its reports come from furthest away, so the others have always reported more.
func TestTheOnlyWriterIsNotExpired(t *testing.T) {
	c := newCluster(3)
	writer, here, near := c.depots[0], c.depots[1], c.depots[2]
	for range 3 * retention / time.Second {
		c.now = c.now.Add(time.Second)
		writer.step(c.now)
		writer.clock = causal.Clock{writer.origin(): writer.clock[writer.origin()] + 100}
		here.clock, near.clock = writer.clock, writer.clock
		near.step(c.now)
		here.hear(near, c.now)
		here.step(c.now)
		here.hear(writer, c.now)
	}
	if expired := here.Expired(); len(expired) > 0 {
		t.Errorf("it has expired %v", expired)
	}
}

func TestAReportThatWaitsForLostEditsIsNamedAndThenGivenUp(t *testing.T) {
	c := newCluster(2)
	here, author := c.depots[0], c.depots[1]
	here.clock, author.clock = causal.Clock{here.origin(): 1}, causal.Clock{author.origin(): 1}
	if c.run(20*time.Second, c.depots); !here.View(author.self).Uncounted {
		t.Error("nothing says that its report waits for its edit")
	}
	// Its next disk lacks that edit, and its new ones always come a report late.
	next := causal.NewOrigin(author.self, 1)
	for n := range uint64(20) {
		here.clock, author.clock = causal.Clock{here.origin(): 1, next: n + 1}, causal.Clock{here.origin(): 1, next: n + 3}
		c.run(time.Second, c.depots)
	}
	if here.watermark[next] == 0 || here.View(author.self).Uncounted {
		t.Errorf("the watermark is %v, and the view %+v", here.watermark, here.View(author.self))
	}
}

// Each change of the Memory is a write of the node state, which takes two syncs.
func TestTheMemoryOfAnIdleClusterStandsStill(t *testing.T) {
	c := newCluster(3)
	c.run(20*time.Second, c.depots)
	before := c.depots[0].Memory()
	for range 4 * rememberRounds {
		if c.run(time.Second, c.depots); !c.depots[0].Memory().Equal(before) {
			t.Fatalf("%+v has become %+v", before, c.depots[0].Memory())
		}
	}
}
