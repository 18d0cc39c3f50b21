package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

// A story's era is a few edits, and its long trails outlast it. Its log must be tiny, or that would tell what the trails do not.
const shortEra, ampleLongEra = 4, 1 << 20

func withLongTrails(members int) sim.Config {
	return sim.Config{Members: members, LogLimit: tinyLog}
}

// passEras has a member write for some eras, and leaves the time for each to expire.
func passEras(c *sim.Cluster, m *sim.Member, eras int) {
	for range eras {
		for range shortEra {
			m.Put("passing", "x", m.Get("passing").Context)
		}
		c.Rounds(1)
	}
	c.Rounds(2)
}

// outlastShortTrails has a member replace the last writes and go on until only long trails, or unstable ones, can have their digests.
func outlastShortTrails(c *sim.Cluster, m *sim.Member, deleted causal.Context) {
	m.Delete("deleted", deleted)
	fill(m, 0, 400)
	passEras(c, m, 20)
	c.Must(m.Stop())
	m.Start()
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
