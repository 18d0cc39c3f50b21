package stories

import (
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
