package stories

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// Pushed, the backlog would fill the slow links, and be sent again by another
// route each time that one of them looked late.
func TestAnOutagesBacklogIsSentOnce(t *testing.T) {
	sim.Run(t, sim.Config{Members: 3, Memory: 64 << 20}, func(c *sim.Cluster) {
		const batches, editsEach = 300, 100
		away := c.Member("c")
		c.Converge()
		c.Partition(away)
		c.Rounds(10)
		for i := range batches {
			ops := make([]replica.Op, editsEach)
			for j := range ops {
				ops[j] = replica.Op{Key: fmt.Sprint("wagon/", i, "/", j), Value: []byte("inspected")}
			}
			c.Members[i%2].Write(ops...)
		}
		c.Rounds(2)
		for _, m := range c.Members[:2] {
			c.Net.Shape(m, away, 30*time.Millisecond, 20<<10)
		}
		c.Heal()
		c.Converge()
		if twice := away.Status().EditsDuplicate; twice > batches*editsEach/50 {
			t.Errorf("%d of %d edits came twice", twice, batches*editsEach)
		}
	})
}

// returningDepot has d make a backlog over five minutes away, while a, b and c stay together.
func returningDepot(c *sim.Cluster) (away *sim.Member) {
	away = c.Member("d")
	c.Converge()
	c.Partition(away)
	for i := range backlogEdits / 20 {
		fill(away, 20*i, 20)
		c.Sleep(5 * time.Minute / (backlogEdits / 20))
	}
	return away
}

const backlogEdits = 8000

// Whoever has the backlog first overwrites records in it, and everything that
// they write from then on waits for it (R3).
func TestLiveEditsDoNotWaitForABacklogOnASlowLink(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, Memory: 64 << 20}, func(c *sim.Cluster) {
		_, fast, slow := abc(c)
		away := returningDepot(c)
		c.Net.Shape(slow, away, sim.Delay, 40<<10)
		c.Heal()
		for i := 0; i < backlogEdits; i += 500 {
			c.Await("the backlog to reach b", 10, func() bool { return len(fast.Values(key(i))) == 1 })
			fast.Put(key(i), "seen", fast.Get(key(i)).Context)
			c.Await("b's edit to reach c", 1, func() bool { return slices.Equal(slow.Values(key(i)), []string{"seen"}) })
		}
		c.Converge()
	})
}

func TestABusyLinkHardlyWaitsForAReturningMembersEdits(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, Memory: 64 << 20}, func(c *sim.Cluster) {
		_, fast, slow := abc(c)
		away := returningDepot(c)
		c.Net.Shape(slow, away, sim.Delay, 40<<10)
		made := 0
		writeUntil := func(done func() bool) time.Duration {
			began := time.Now()
			for ; !done() && time.Since(began) < 10*time.Second; made++ {
				fast.Put("live/"+key(made), "v", causal.Context{})
				c.Sleep(2 * time.Millisecond)
			}
			return time.Since(began)
		}
		writeUntil(func() bool { return made > 1000 })
		c.Heal()
		const record = 2000 // the slow link needs many seconds to get that far
		writeUntil(func() bool { return len(fast.Values(key(record))) == 1 })
		fast.Put(key(record), "seen", fast.Get(key(record)).Context)
		took := writeUntil(func() bool { return slices.Equal(slow.Values(key(record)), []string{"seen"}) })
		check(c, took < c.Config.Round/5, "the edit took %s", took)
		c.Converge()
	})
}

func TestALateBacklogIsBorrowedFromOneNeighbourAtATime(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 8, Memory: 64 << 20}, func(c *sim.Cluster) {
		slow, fast := c.Members[0], c.Members[4:]
		away := returningDepot(c)
		c.Net.Shape(slow, away, sim.Delay, 40<<10)
		c.Heal()
		for i := 0; i < backlogEdits; i += 500 {
			c.Await("the backlog to reach the others", 10, every(fast, func(m *sim.Member) bool { return len(m.Values(key(i+len(fast)))) == 1 }))
			for j, m := range fast {
				m.Put(key(i+j), "seen", m.Get(key(i+j)).Context)
			}
			c.Await("their edits to reach a", 1, func() bool { return slices.Equal(slow.Values(key(i)), []string{"seen"}) })
		}
		twice := slow.Status().EditsDuplicate
		check(c, twice < backlogEdits/2, "%d of %d edits came twice", twice, backlogEdits)
		c.Converge()
	})
}

// Every member takes and relays a backlog, on top of the live edits.
func TestABacklogIsSpreadOutOnlyWhileOthersWrite(t *testing.T) {
	for _, busy := range []bool{true, false} {
		t.Run(fmt.Sprint("busy=", busy), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4, Memory: 64 << 20}, func(c *sim.Cluster) {
				writer, reader, _ := abc(c)
				returningDepot(c)
				c.Heal()
				live := backlogEdits
				arrives := func(i int) float64 {
					return c.Await("the backlog", 10, func() bool {
						if busy {
							fill(writer, live, 100)
							live += 100
						}
						return len(reader.Values(key(i))) == 1
					})
				}
				arrives(0)
				rounds := arrives(backlogEdits - 1)
				check(c, busy == (rounds > 2), "the backlog took %.1f rounds", rounds)
			})
		})
	}
}

func TestAGapIsRepairedWhileABacklogIsStillComing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, Memory: 64 << 20}, func(c *sim.Cluster) {
		a, b, neighbour := abc(c)
		away := returningDepot(c)
		c.Net.Shape(neighbour, away, sim.Delay, 40<<10)
		c.Net.Mend(neighbour, away)
		for _, m := range []*sim.Member{a, b} {
			c.Net.Shape(m, away, sim.Delay, 1)
		}
		c.Await("the backlog to start", 20, func() bool { return len(neighbour.Values(key(0))) == 1 })
		c.Rounds(8)

		// With its author gone, no push will bring this edit.
		c.Net.Cut(a, neighbour)
		c.Net.Cut(b, neighbour)
		a.Put(wagon, "missed", causal.Context{})
		c.Rounds(1)
		a.PowerCut()
		c.Rounds(8)
		c.Net.Mend(b, neighbour)
		c.Await("the gap to be repaired", 8, func() bool { return len(neighbour.Values(wagon)) == 1 })
		check(c, len(neighbour.Values(key(backlogEdits-1))) == 0, "the backlog ended too soon to tell")
	})
}

// The members form a line, so each backlog is relayed to the puller of the other.
func TestTwoBacklogsDoNotSlowEachOtherOnceWritesHaveStopped(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4, Memory: 64 << 20, Round: 250 * time.Millisecond}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		ends := c.Members[2:]
		c.Converge()
		c.Partition(ends[0])
		c.Partition(ends[1])
		for i := range 200 {
			fill(ends[0], 200*i, 100)
			fill(ends[1], 200*i+100, 100)
			c.Sleep(time.Second)
		}
		c.Net.Mend(ends[0], a)
		c.Net.Mend(ends[1], b)
		c.Converge()
	})
}

// Two long replays from one peer would each get half of its repair rate.
func TestTheSecondOfTwoLongReplaysMovesToAnotherPeer(t *testing.T) {
	t.Parallel()
	// The rate is so low that neither replay is far ahead for having begun a round or two sooner.
	sim.Run(t, sim.Config{Members: 4, Memory: 256 << 20, RepairRate: 48 << 10}, func(c *sim.Cluster) {
		const missed, extra = 140_000, 5000 // the first is well past a replay's share
		first, second, askers := c.Member("a"), c.Member("b"), c.Members[2:]
		writeEmpty(first, "old/", missed+2*extra) // a smaller store would take a state delta
		c.Await("the old records to spread", 200, func() bool { return c.Level() })
		c.Partition(askers[0])
		c.Partition(askers[1])
		c.Rounds(10)
		writeEmpty(first, "new/", missed)
		c.Await("b to be level", 200, func() bool { return c.Level(first, second) })
		c.Partition(second)
		writeEmpty(second, "extra/", extra) // so that it is the better choice, once it can be had
		c.Rounds(10)

		askerOf := func(peer *sim.Member) func(*sim.Member) bool {
			return func(m *sim.Member) bool { p := m.Status().CatchUp; return p != nil && p.Peer == peer.Name }
		}
		c.Net.Mend(first, askers[0])
		c.Net.Mend(first, askers[1])
		c.Await("both replays to start", 20, every(askers, askerOf(first)))
		c.Net.Mend(second, askers[0])
		c.Net.Mend(second, askers[1])
		c.Await("one to move while the other stays", 40, func() bool {
			moved := slices.IndexFunc(askers, askerOf(second))
			return moved >= 0 && askerOf(first)(askers[1-moved]) && len(askers[moved].Values("new/"+key(missed-1))) == 0
		})
		c.Await("both to catch up", sim.ConvergeRounds, func() bool { return c.Level(askers...) && askers[0].Clock().CoversAll(first.Clock()) })
		for _, m := range askers {
			s := m.Status()
			check(c, s.Repair.StateDeltas == 0 && s.EditsDuplicate < missed/10, "%s took %d state deltas, and %d edits twice", m, s.Repair.StateDeltas, s.EditsDuplicate)
		}
		c.Converge(askers...) // equal clocks would not show an edit that was lost in the move
	})
}

// writeEmpty makes n edits that cost little to simulate.
func writeEmpty(m *sim.Member, prefix string, n int) {
	ops := make([]replica.Op, n)
	for i := range ops {
		ops[i].Key = prefix + key(i)
	}
	for batch := range slices.Chunk(ops, 1000) {
		m.Write(batch...)
	}
}

func TestEditsGoRoundABusyLinkThatStallsBeforeRoutesChange(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		writer, reader, _ := abc(c)
		c.Rounds(3)
		made := 0
		writeFor := func(d time.Duration) {
			for began := time.Now(); time.Since(began) < d; made++ {
				writer.Put(key(made), "v", causal.Context{})
				c.Sleep(time.Millisecond)
			}
		}
		writeFor(3 * time.Second)
		check(c, reader.Status().EditsDuplicate == 0, "edits came twice while all was well")
		c.Net.Cut(writer, reader)
		first := key(made)
		writeFor(300 * time.Millisecond)
		check(c, len(reader.Values(first)) == 1, "an edit was still held up")
	})
}
