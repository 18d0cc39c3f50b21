package stories

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// Each author also overwrites a record that the last one wrote, so no share of the gap can be delivered alone.
func TestAnOutagesGapComesFromSeveralNeighboursAtOnce(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 5, Memory: 256 << 20, RepairRate: 16 << 10}, func(c *sim.Cluster) {
		const turns, editsEach = 12, 1000
		authors, away := c.Members[:4], c.Members[4]
		c.Converge()
		c.Partition(away)
		c.Rounds(10)
		for turn := range turns {
			for _, m := range authors {
				m.Write(replica.Op{Key: wagon, Value: []byte(m.Name), Context: m.Get(wagon).Context})
				writeEmpty(m, fmt.Sprint(m, turn), editsEach)
				c.Await("the next author to have them", 5, func() bool { return c.Level(authors...) })
			}
		}
		c.Heal()
		rounds := c.Converge()
		s := away.Status()
		alone := float64(s.Repair.ReplayBytes) / float64(c.Config.RepairRate)
		check(c, rounds < alone/2, "it took %.1f rounds, and one sender needs %.1f", rounds, alone)
		check(c, s.Repair.StateDeltas == 0 && s.EditsDuplicate < turns*editsEach/10, "%d state deltas, and %d edits twice", s.Repair.StateDeltas, s.EditsDuplicate)
		check(c, slices.Equal(away.Values(wagon), []string{"d"}), "it shows %q", away.Values(wagon))
	})
}

// Each has overwritten the other's edits, so neither's own can be delivered without the other's.
func TestTheBacklogsOfMembersThatWereAwayTogetherComeAtAPace(t *testing.T) {
	playGroupsReturn(t, func(c *sim.Cluster, _, _ []*sim.Member) { c.Heal() })
}

func TestAGroupsBacklogComesAtAPaceThoughItsLinksReturnOneByOne(t *testing.T) {
	for _, order := range []uint64{4, 5} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			playGroupsReturn(t, func(c *sim.Cluster, stayed, away []*sim.Member) {
				for i, path := range rand.New(rand.NewPCG(order, 0)).Perm(len(stayed) * len(away)) {
					time.AfterFunc(time.Duration(i)*c.Config.Round/4, func() { c.Net.Mend(away[path%len(away)], stayed[path/len(away)]) })
				}
			})
		})
	}
}

func playGroupsReturn(t *testing.T, heal func(c *sim.Cluster, stayed, away []*sim.Member)) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 6, Memory: 256 << 20}, func(c *sim.Cluster) {
		const turns, editsEach = 40, 100
		stayed, away := c.Members[:4], c.Members[4:]
		c.Converge()
		c.Partition(away...)
		c.Rounds(10)
		for _, m := range stayed {
			writeEmpty(m, m.Name, 35_000)
		}
		for turn := range turns {
			for i, m := range away {
				m.Write(replica.Op{Key: wagon, Value: []byte(m.Name), Context: m.Get(wagon).Context})
				fill(m, (2*turn+i)*editsEach, editsEach)
				c.Await("the other to have them", 5, func() bool { return c.Level(away...) })
			}
		}
		heal(c, stayed, away)
		live := 2 * turns * editsEach
		arrives := func(i int) float64 {
			return c.Await("the backlogs", 10, func() bool {
				fill(stayed[0], live, 100)
				live += 100
				return len(stayed[1].Values(key(i))) == 1
			})
		}
		arrives(0)
		rounds := arrives(2*turns*editsEach - 1)
		check(c, rounds > 2 && rounds < 7, "the backlogs took %.1f rounds", rounds)
		c.Converge()
	})
}
