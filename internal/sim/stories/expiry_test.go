package stories

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// keepWriting has each member begin a write after every pause, whether or not its last has ended, until stop.
func keepWriting(members []*sim.Member, pause time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var crews sync.WaitGroup
	for _, m := range members {
		n := m.Node()
		crews.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				time.Sleep(pause)
				op := replica.Op{Key: fmt.Sprint(m.Name, "/", i), Value: []byte("x")}
				crews.Go(func() { _, _, _ = n.Write(ctx, replica.Session{}, replica.Request{Ops: []replica.Op{op}}) })
			}
		})
	}
	return func() { cancel(); crews.Wait() }
}

// A round waits for a sync, and meanwhile reports come that its clock does not cover.
func TestTrimmingGoesOnAmongWritersWithSlowDisks(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 9}, func(c *sim.Cluster) {
		for i, m := range c.Members { // so that their rounds are spread evenly
			c.Must(m.Stop())
			c.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second + time.Duration(i)*time.Second/9)))
			m.Start()
			m.Disk.Slow(200 * time.Millisecond)
		}
		c.Rounds(10)
		defer keepWriting(c.Members, 97*time.Millisecond)()
		c.Rounds(15)
		a := c.Members[0]
		before := a.Clock()
		c.Await("those edits to be stable", sim.ConvergeRounds, func() bool { return a.Watermark().CoversAll(before) })
	})
}

func TestAStuckMemberExpiresThoughTheOthersRestart(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, stuck := abc(c)
		fill(a, 0, 400)
		settle(c)
		stuck.Disk.SetCapacity(stuck.Disk.Used() * 11 / 10)
		for i := range 15 {
			erase(a, 20*i, 20)
			c.Rounds(20)
			m := []*sim.Member{a, b}[i%2]
			c.Must(m.Stop())
			m.Start()
		}
		c.Rounds(10)
		check(c, a.Status().Tombstones == 0 && len(a.Status().WaitingFor) == 0, "after five retentions, trimming still waits for %v", a.Status().WaitingFor)
	})
}

// Each of the others in turn is down when its line drops, and so is told of a later beat than it had heard.
func TestAStuckMemberExpiresThoughItsLineDropsWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: 5 * time.Minute}, func(c *sim.Cluster) {
		a, b, stuck := abc(c)
		fill(a, 0, 400)
		settle(c)
		stuck.Disk.SetCapacity(stuck.Disk.Used() * 11 / 10)
		for i := range 15 {
			erase(a, 20*i, 20)
			c.Rounds(60)
			m := []*sim.Member{a, b}[i%2]
			c.Must(m.Stop())
			c.Rounds(5)
			c.Partition(stuck)
			c.Rounds(15)
			m.Start()
			c.Rounds(15)
			c.Heal()
		}
		c.Rounds(10)
		check(c, a.Status().Tombstones == 0 && len(a.Status().WaitingFor) == 0, "after five retentions, trimming still waits for %v", a.Status().WaitingFor)
	})
}

// The bystander is cut off just before the depot's return, and is back during its next, short outage.
func TestAMemberThatMissedADepotsReturnDoesNotCountFromTheOutageBefore(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct {
		awayRounds int
		restarts   bool
	}{"nearly expired": {570, false}, "expired": {630, false}, "nearly expired, and restarted": {570, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 5, Retention: 10 * time.Minute}, func(c *sim.Cluster) {
				a, bystander, depot := c.Members[0], c.Members[3], c.Members[4]
				mend := func(m *sim.Member) {
					for _, other := range c.Members[:3] {
						c.Net.Mend(m, other)
					}
				}
				fill(a, 0, 40)
				settle(c)
				c.Partition(depot)
				erase(a, 0, 10)
				c.Rounds(story.awayRounds)
				c.Partition(bystander)
				mend(depot)
				c.Rounds(20)
				c.Converge(a, depot)
				resyncs := depot.Status().FullResyncs

				c.Partition(depot)
				erase(a, 10, 10)
				if c.Rounds(15); story.restarts {
					restart(c, bystander)
				}
				mend(bystander)
				c.Rounds(45)
				c.Heal()
				c.Rounds(10)
				c.Converge()
				check(c, depot.Status().FullResyncs == resyncs, "a minute away cost it a resync, with a retention of ten")
			})
		})
	}
}

// Its clock was once fast, and those that it links to have forgotten the beats of its lost disk.
func TestAFarMemberHearsADepotWhoseBeatsHaveGoneBack(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, Retention: shortRetention}, func(c *sim.Cluster) {
		hub, other, far := abc(c)
		depot := c.Members[3]
		c.Net.Cut(far, depot)
		depot.SetWallClock(365 * 24 * time.Hour)
		restart(c, depot)
		c.Rounds(5)
		depot.SetWallClock(0)
		fill(hub, 0, 20)
		settle(c)
		depot.Wipe()
		c.Rounds(20)
		for _, m := range []*sim.Member{hub, other} {
			restart(c, m)
			c.Rounds(8)
		}
		depot.Start()
		c.Converge()

		resyncs, l := depot.Status().FullResyncs, load{c: c}
		l.runFor(150)
		check(c, len(far.Status().Expired) == 0 && depot.Status().FullResyncs == resyncs, "it has been expired, with no fault")
	})
}

func TestTheStatusNamesAnExpiredDepotWhoseResyncHoldsTrimming(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, Retention: shortRetention}, func(c *sim.Cluster) {
		a, b, depot := abc(c)
		settle(c)
		c.Partition(depot)
		fill(a, 0, 10_000)
		c.Rounds(80)
		settle(c, a, b)
		check(c, len(a.Status().WaitingFor) == 0, "it is waited for while it is away")
		c.Net.Shape(depot, a, 20*time.Millisecond, 8<<10)
		c.Net.Shape(depot, b, 20*time.Millisecond, 8<<10)
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		erase(a, 0, 10)
		c.Rounds(sim.ConvergeRounds)
		for _, m := range []*sim.Member{a, b} {
			s := m.Status()
			check(c, s.Tombstones > 0 && slices.Contains(s.WaitingFor, depot.Name), "%s has %d tombstones, and waits for %v", m, s.Tombstones, s.WaitingFor)
		}
	})
}
