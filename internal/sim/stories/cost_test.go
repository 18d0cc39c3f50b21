package stories

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/sim"
)

// A repairCost is what a member spent on one that came back.
type repairCost struct{ Bytes, LogEditsRead, RecordsRead, RecordsSent uint64 }

func costOfRepair(t *testing.T, logLimit int64, records, gap int) (cost repairCost) {
	sim.Run(t, sim.Config{Members: 3, LogLimit: logLimit}, func(c *sim.Cluster) {
		origin, peer, away := abc(c)
		fill(origin, 0, records)
		settle(c)
		c.Must(away.Stop())
		fill(origin, 0, gap)
		c.Converge()
		c.Must(errors.Join(origin.Stop(), peer.Stop())) // so nothing is pushed, and the counts start again
		peer.Start()
		away.Start()
		c.Converge()
		repair := peer.Status().Repair
		cost = repairCost{away.Status().PeerBytesReceived, repair.LogEditsRead, repair.DeltaRecordsRead, repair.DeltaRecordsSent}
	})
	t.Logf("%d changed of %d records: %+v", gap, records, cost)
	return cost
}

func TestAReplayCostsTheGapAndNotTheStore(t *testing.T) {
	t.Parallel()
	const limit = 4 << 20
	const segmentEdits = limit / 16 / valueBytes // a replay starts at the beginning of one
	small, large, longer := costOfRepair(t, limit, 1000, 100), costOfRepair(t, limit, 16_000, 100), costOfRepair(t, limit, 1000, 1000)
	if large.Bytes > small.Bytes*11/10 || large.LogEditsRead > 100+segmentEdits || large.RecordsRead > 0 {
		t.Error("the same gap costs more in a store 16 times the size")
	}
	if longer.Bytes < 5*small.Bytes || longer.Bytes > 1000*valueBytes*13/10 {
		t.Error("the cost does not follow the gap")
	}
}

// The sender has restarted since the gap began. It also reads what shared a flush with the gap's start.
func TestAStateDeltaCostsTheGapAndNotTheStore(t *testing.T) {
	t.Parallel()
	small, large := costOfRepair(t, tinyLog, 1000, 500), costOfRepair(t, tinyLog, 8000, 500)
	if large.Bytes > small.Bytes*11/10 || large.RecordsSent != 500 || large.RecordsRead < 500 || large.RecordsRead > 2*500 {
		t.Error("the same gap costs more bytes in a store 8 times the size, or reads what is older than the gap")
	}
}

// idleBytes returns what a member sends in a round once all is stable.
func idleBytes(c *sim.Cluster) int64 {
	settle(c)
	c.Rounds(20)
	before := c.Net.Total()
	c.Rounds(20)
	return (c.Net.Total() - before) / 20 / int64(len(c.Members))
}

func TestIdleTrafficDoesNotGrowWithPastRestarts(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		fill(c.Members[0], 0, 1)
		young := idleBytes(c)
		for i := range 100 {
			m := c.Members[i%4]
			c.Must(m.Stop())
			m.Start()
			m.Put(wagon, fmt.Sprint(i), m.Get(wagon).Context)
		}
		old := idleBytes(c)
		t.Logf("an idle member sends %d bytes a round, and %d after %d runs", young, old, len(c.Members[0].Clock()))
		check(c, old <= young*11/10, "idle traffic grew from %d to %d bytes a round", young, old)
	})
}

func TestSteadyPushSendsEachEditAboutOnceAndHasNoHub(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 24}, func(c *sim.Cluster) {
		c.Rounds(5)
		for step := range 20 {
			for i, m := range c.Members {
				fill(m, 1000*i+5*step, 5)
			}
			c.Sleep(c.Config.Round / 4)
		}
		c.Converge()

		delivered := total(c.Members, func(m *sim.Member) uint64 { return m.Status().EditsDelivered })
		duplicates := total(c.Members, func(m *sim.Member) uint64 { return m.Status().EditsDuplicate })
		var sent []uint64
		for _, m := range c.Members {
			sent = append(sent, m.Status().PeerBytesSent)
		}
		mean := uint64(c.Net.Total()) / 24
		t.Logf("%d deliveries, %d duplicates; the busiest member sent %d bytes, and the mean is %d", delivered, duplicates, slices.Max(sent), mean)
		check(c, duplicates < delivered/50 && slices.Max(sent) < 2*mean, "too many duplicates, or a hub")
	})
}

func TestAMemberWithManyClientsLeavesRelayingToOthersForAWhile(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 16}, func(c *sim.Cluster) {
		busy := c.Members[0]
		relayed := func() uint64 {
			before := busy.Status().PeerBytesSent
			for i, m := range c.Members[1:] {
				fill(m, 10_000+100*i, 100)
			}
			c.Converge()
			return busy.Status().PeerBytesSent - before
		}
		c.Rounds(5)
		usual := relayed()
		erase(busy, 0, 7000) // so that one round has at least half
		c.Rounds(3)
		meanwhile := relayed()
		c.Rounds(12)
		later := relayed()
		check(c, meanwhile < usual/5 && later > usual/2, "it sent %d bytes, then %d while it was busy, and then %d", usual, meanwhile, later)
	})
}

func TestMembersWithNoOverlayLinkBetweenThemStillConverge(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 20}, func(c *sim.Cluster) {
		var ids []causal.MemberID
		for _, m := range c.Members {
			ids = append(ids, m.ID)
		}
		c.Rounds(5)
		for _, m := range c.Members {
			for _, neighbour := range neighbours(m.ID, ids) {
				c.Net.Cut(m, c.Members[slices.Index(ids, neighbour)])
			}
			m.Put(wagon, m.Name, causal.Context{})
		}
		t.Logf("converged in %.1f rounds", c.Converge())
		check(c, len(c.Members[0].Values(wagon)) == 20, "edits are missing")
	})
}

func TestMembersThatCanOnlyFormALineStillConverge(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 20}, func(c *sim.Cluster) {
		c.Rounds(5)
		for i, m := range c.Members {
			for _, far := range c.Members[min(i+2, 20):] {
				c.Net.Cut(m, far)
			}
			m.Put(wagon, m.Name, causal.Context{})
		}
		// Each must find its one or two peers among 19, and no route is 19 hops long.
		found := c.Await("the line to form", 200, func() bool {
			return every(c.Members[1:19], func(m *sim.Member) bool { return m.Status().Neighbours == 2 })()
		})
		t.Logf("converged in %.1f rounds", found+c.Await("edits to go along it", 5, func() bool { return c.Level() }))
		c.Converge()
	})
}

func TestAMemberThatComesBackDoesNotBecomeAHub(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 40}, func(c *sim.Cluster) {
		away := c.Members[:8]
		c.Rounds(5)
		for _, m := range away {
			c.Partition(m)
		}
		c.Rounds(20)
		c.Heal()
		c.Rounds(8)
		var ids []causal.MemberID
		for _, m := range c.Members {
			ids = append(ids, m.ID)
		}
		for _, m := range c.Members {
			links, want := m.Status().Neighbours, len(neighbours(m.ID, ids))
			check(c, links == want, "%s has %d links, and %d neighbours", m, links, want)
		}
	})
}

func TestAMemberWhoseFullCoreMakesItLateLeavesRelayingToOthersUntilItHasRoom(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 16}, func(c *sim.Cluster) {
		slow := c.Members[0]
		var idlePercent atomic.Int64
		c.Must(slow.Stop())
		slow.Options.Idle = func() float64 { return float64(idlePercent.Load()) / 100 }
		slow.Start()
		relayedAt := func(idle int64) uint64 {
			idlePercent.Store(idle)
			c.Rounds(14)
			before := slow.Status().PeerBytesSent
			for i, m := range c.Members[1:] {
				fill(m, 10_000*int(idle)+100*i, 100)
			}
			c.Converge()
			return slow.Status().PeerBytesSent - before
		}
		usual, prompt := relayedAt(50), relayedAt(2)
		for _, m := range c.Members[1:] { // a core takes no time here. This is too little for the others to price.
			c.Net.Shape(m, slow, sim.Delay+200*time.Millisecond, 0)
		}
		full, eased, roomy := relayedAt(1), relayedAt(10), relayedAt(40)
		check(c, max(full, eased) < usual/5 && min(prompt, roomy) > usual/2,
			"it sent %d bytes, %d when full but prompt, %d when late, %d with a little room, and %d with much",
			usual, prompt, full, eased, roomy)
	})
}

func TestAStateDeltaComesFromThePeerWithMostTimeToSpare(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 6, LogLimit: tinyLog}, func(c *sim.Cluster) {
		away, peers := c.Members[0], c.Members[1:]
		var roomiest atomic.Int64
		for i, m := range peers {
			c.Must(m.Stop())
			m.Options.Idle = func() float64 {
				if roomiest.Load() == int64(i) {
					return 0.45
				}
				return 0.2
			}
			m.Start()
		}
		for i, roomy := range peers {
			roomiest.Store(int64(i))
			c.Must(away.Stop())
			fill(peers[0], 0, 500)
			c.Rounds(20)
			before := recordsRead(roomy)
			away.Start()
			c.Converge()
			check(c, recordsRead(roomy) > before, "%s had most time to spare, and was not asked", roomy)
		}
	})
}

func neighbours(id causal.MemberID, ids []causal.MemberID) []causal.MemberID {
	return protocol.DefaultTuning(0, 0).Neighbours(id, ids)
}
