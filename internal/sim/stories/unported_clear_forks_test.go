//go:build unported

package stories

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/sim"
)

func TestBothWritesSurviveWhenARevertedMachineUsesADotTwice(t *testing.T) {
	t.Parallel()
	for _, lengths := range [][2]int{{0, 0}, {30, 0}, {0, 30}, {25, 30}} {
		for _, logs := range []string{"kept", "gone", "and trails gone"} {
			t.Run(fmt.Sprintf("%d and %d more edits, with the logs %s", lengths[0], lengths[1], logs), func(t *testing.T) {
				t.Parallel()
				config := sim.Config{Members: 3}
				if logs == "and trails gone" {
					config.TrailEra = 1
				}
				sim.Run(t, config, func(c *sim.Cluster) {
					a, b, other := abc(c)
					seen, doomed := a.Put(wagon, "zero", nil), a.Put("deleted after the revert", "x", nil)
					settle(c)
					a.Put("common", "x", nil) // which is not stable in the snapshot
					snapshot := a.Snapshot()
					before := a.Put(wagon, "before", seen)
					fill(a, 0, lengths[0])
					if c.Converge(); logs != "kept" {
						forgetTrails(c, b, other)
					}

					c.Partition(a)
					a.Revert(snapshot)
					after := a.Put(wagon, "after", seen)
					check(c, after[0].Dot == before[0].Dot, "no dot was used twice")
					a.Delete("deleted after the revert", doomed)
					fill(a, 1000, lengths[1])
					mend(c)
					b.Want(wagon, "before", "after")
					b.Want("common", "x")
					b.Want("deleted after the revert")
					check(c, len(b.Items()) == 2+lengths[0]+lengths[1], "%d records are left", len(b.Items()))
				})
			})
		}
	}
}

func TestARevertedMachineThatHasWrittenNothingRenamesNothing(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, other := abc(c)
		c.Partition(a)
		fill(a, 0, 30)
		snapshot := a.Snapshot()
		c.Heal()
		fill(a, 0, 10)
		forgetLogs(c, b, other)
		a.Revert(snapshot)
		mend(c)
		check(c, len(a.Node().Replica().Branches().Forks()) == 0, "it renamed edits that the others had")
	})
}
