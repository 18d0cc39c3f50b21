//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/store"
)

// A state delta brings only the latest. Every neighbour's long trails would be many times what the asker has room for.
func TestLongTrailsFillOnlyTheGapsInTheAskersOwnOrigins(t *testing.T) {
	t.Parallel()
	sim.Run(t, withLongTrails(3), func(c *sim.Cluster) {
		a, b, other := abc(c)
		passEras(c, b, 6)
		made := a.Put("deleted", "x", nil)
		settle(c)
		outlastShortTrails(c, b, made)
		gap := store.Gap{Origin: made[0].Dot.Origin, After: made[0].Dot.Counter - 1, Last: made[0].Dot.Counter}
		gap.Anchor = a.Node().Replica().Branches().Heads(causal.Clock{gap.Origin: 1})[0]
		for asker, want := range map[*sim.Member]int{a: 1, other: 0} {
			fillings, err := b.Node().Replica().Trails().Fillings(asker.ID, []store.Gap{gap}, 1<<20)
			c.Must(err)
			check(c, len(fillings[0].Trails) == want, "%s is sent %d trails", asker, len(fillings[0].Trails))
		}
	})
}

// The machine is gone, and no member keeps long trails of it for long enough.
func TestAForkIsFoundWithoutItsAuthorWhileItsHolderHoldsTrimmingBack(t *testing.T) {
	t.Parallel()
	config := withLongTrails(4)
	config.LongTrailEra = 1
	sim.Run(t, config, func(c *sim.Cluster) {
		a, b, friend := abc(c)
		passEras(c, b, 6)
		a.Put("common", "x", nil)
		settle(c)
		snapshot := a.Snapshot()
		isolate(c, friend)
		deleted := a.Put("deleted", "x", nil)
		fill(a, 1000, 5)
		c.Converge(a, b)
		outlastShortTrails(c, b, deleted)
		passEras(c, a, 20)
		isolate(c, a)
		a.Revert(snapshot)
		c.Net.Mend(a, friend)
		a.Put("second life", "acknowledged", nil)
		c.Converge(a, friend)
		a.PowerCut()
		c.Heal()
		c.Rounds(sim.ConvergeRounds)
		c.Converge()
		b.Want("second life", "acknowledged")
		b.Want("deleted")
	})
}

// Nobody had confirmed its last writes, and the cluster has long since trimmed their deletes.
func TestANeighboursLongTrailsTellAnImageFromAResumedMachine(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(*sim.Cluster, *sim.Member){"nothing else": func(*sim.Cluster, *sim.Member) {}, "its store is lost": damageStore} {
		for _, resumed := range []bool{false, true} {
			t.Run(map[bool]string{false: "an image, and ", true: "a resumed machine, and "}[resumed]+name, func(t *testing.T) {
				t.Parallel()
				sim.Run(t, withLongTrails(3), func(c *sim.Cluster) {
					a, b, other := abc(c)
					passEras(c, b, 6)
					settle(c)
					isolate(c, a)
					deleted := lastWrites(a)
					snapshot, image := a.Snapshot(), a.Disk.Image()
					c.Heal()
					a.Patch(wagon, `{"km":{"$inc":100}}`, nil)
					a.Put("first life", "acknowledged", nil)
					settle(c)
					outlastShortTrails(c, b, deleted)
					forgetLogs(c, b, other)
					isolate(c, a)
					var second []string
					if a.RollBack(image); resumed {
						a.Revert(snapshot)
						second = append(second, "acknowledged")
						a.Put("second life", second[0], nil)
						a.PowerCut()
					}
					befall(c, a)
					a.Start()
					c.Heal()
					c.Rounds(3 * sim.ConvergeRounds)
					mend(c)
					b.Want("deleted")
					b.WantDoc(wagon, `{"km":120}`)
					b.Want("second life", second...)
					wantNoDoubt(c)
				})
			})
		}
	}
}
