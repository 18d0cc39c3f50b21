package stories

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/sim"
)

func TestAQuietStoreDropsReplacedValuesWhileAMemberIsAway(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		fill(a, 0, stocked)
		settle(c)
		c.Rounds(10)
		before := a.Status().StoreBytes
		away.PowerCut()
		fill(a, 0, stocked)
		c.Rounds(100)
		for _, m := range []*sim.Member{a, b} {
			check(c, m.Status().StoreBytes < before*16/10, "the store of %s has grown from %d to %d bytes", m, before, m.Status().StoreBytes)
		}
	})
}

func TestAQuietStoreDropsItsTombstonesOnceAnAbsentMemberIsBack(t *testing.T) {
	t.Parallel()
	eraseDuringAnAbsence(t, func(*sim.Cluster, *sim.Member) {})
}

func TestAQuietStoreDropsItsTombstonesThoughItsMemberHasRestarted(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Lamp4", "and still has", func(t *testing.T) {
		eraseDuringAnAbsence(t, func(c *sim.Cluster, m *sim.Member) {
			c.Must(m.Stop())
			m.Start()
		})
	})
}

// eraseDuringAnAbsence wants the room of deleted records back, whatever their member does before the absent one returns.
func eraseDuringAnAbsence(t *testing.T, meanwhile func(*sim.Cluster, *sim.Member)) {
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, _, away := abc(c)
		fill(a, 0, stocked)
		settle(c)
		away.PowerCut()
		erase(a, 0, stocked)
		c.Rounds(100)
		before := a.Status().StoreBytes
		meanwhile(c, a)
		away.Start()
		settle(c)
		c.Rounds(10)
		check(c, a.Status().StoreBytes < before/2, "the store had %d bytes, and still has %d", before, a.Status().StoreBytes)
	})
}
