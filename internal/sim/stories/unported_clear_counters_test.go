//go:build unported

package stories

import (
	"strings"
	"testing"

	"depotledger.example/depot/internal/sim"
)

func TestIncrementsAtAMachineThatHasGoneBackCountOnce(t *testing.T) {
	for name, goBack := range map[string]func(*sim.Member, sim.Snapshot, sim.Image){
		"its disk":   func(m *sim.Member, _ sim.Snapshot, disk sim.Image) { m.RollBack(disk); m.Start() },
		"its memory": func(m *sim.Member, memory sim.Snapshot, _ sim.Image) { m.Revert(memory) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
				a := c.Members[0]
				addPads(a, 100, 200)
				settle(c)
				memory, disk := a.Snapshot(), a.Disk.Image()
				crowd(c)
				idle(c)
				c.Partition(a)
				goBack(a, memory, disk)
				c.Await("it to answer", 10, a.Node().Ready)
				addPads(a, 1000, 2000)
				mend(c)
				wantEverywhere(c, padStock, `{"pads":3312}`)
				crowd(c)
				idle(c)
				wantEverywhere(c, padStock, `{"pads":3324}`)
			})
		})
	}
}

// The trails have only hashes of those paths, and the correction spells out more of them than one value can hold.
func TestCountersUnderALongPathCountOnceThoughBothBranchesAddToThem(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Patch(padStock, underALongPath(1), nil)
		settle(c)
		snapshot := a.Snapshot()
		a.Patch(padStock, underALongPath(20), nil)
		settle(c)
		c.Partition(a)
		a.Revert(snapshot)
		a.Patch(padStock, underALongPath(300), nil)
		mend(c)
		for _, m := range c.Members {
			shown := string(m.Doc(padStock).Document.JSON)
			check(c, strings.Count(shown, ":321") == 1000, "at %s it ends %s", m, shown[len(shown)-40:])
		}
	})
}
