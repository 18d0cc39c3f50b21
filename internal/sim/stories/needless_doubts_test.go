package stories

import (
	"testing"

	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/sim"
)

// resyncPastTheLastWrites has a go on from an image, and some members take all that by state deltas, which have
// room for only the latest trails. It leaves a cut off, with the image on its disk.
func resyncPastTheLastWrites(c *sim.Cluster, late ...*sim.Member) {
	a, b, _ := abc(c)
	settle(c)
	isolate(c, late...)
	deleted := lastWrites(a)
	image := a.Disk.Image()
	a.Delete("deleted", deleted)
	fill(a, 0, 400)
	c.Converge(a, b)
	c.Partition(a)
	a.RollBack(image)
	crowdTrails(c, b)
	fill(b, 2000, 400) // so that its log has none of those
	for _, m := range late {
		c.Net.Mend(b, m)
		c.Await("a state delta", 4*sim.ConvergeRounds, func() bool { return m.Clock().CoversAll(b.Clock()) })
	}
	c.Rounds(10)
}

func TestAnImageWhoseMarkerIsDeletedKeepsNothingInDoubtThoughItsStoreIsLost(t *testing.T) {
	t.Parallel()
	for name, startsFirst := range map[string]bool{"before its first start": false, "after that": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a := c.Members[0]
				var image sim.Image
				outliveALastWrite(c, true, func() { image = a.Disk.Image() })
				a.RollBack(image)
				c.Must(nodestate.New(a.Disk.FS(), sim.DataDir, nodestate.State{}).RemoveMarkers(""))
				if startsFirst {
					a.Start()
					a.PowerCut()
				}
				damageStore(c, a)
				a.Start()
				c.Heal()
				c.Rounds(2 * sim.ConvergeRounds)
				check(c, !has(a, "edits_in_doubt"), "it asks the operator")
				mend(c)
				c.Members[1].Want("deleted")
			})
		})
	}
}

func wipeAnAuthorInDoubt(c *sim.Cluster) {
	a, b, holder := abc(c)
	secondLifeOnAnIsland(c)
	a.Start()
	c.Rounds(10)
	c.Net.Mend(a, b)
	c.Rounds(sim.ConvergeRounds)
	check(c, has(a, "edits_in_doubt"), "the author has no doubt")
	isolate(c, holder)
	a.Wipe()
	a.Start()
	c.Rounds(sim.ConvergeRounds)
	c.Heal()
	c.Rounds(2 * sim.ConvergeRounds)
}
