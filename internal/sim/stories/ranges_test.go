package stories

import (
	"bytes"

	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// rotBetween spoils every block of the largest table between two percentages of its length, and has the scrubber find that.
func rotBetween(c *sim.Cluster, m *sim.Member, from, to int64) {
	table := storeFiles(m)[0]
	for at := table.Size * from / 100; at < table.Size*to/100; at += sim.SectorBytes {
		m.Disk.Flip(table.Path, at)
	}
	scrub(c, m)
}

// loseEverywhere damages much the same keys on every disk.
func loseEverywhere(c *sim.Cluster) {
	for _, m := range c.Members {
		c.Partition(m)
		rotBetween(c, m, 20, 80)
	}
	c.Heal()
	c.Await("all to say that there is no good copy", 30, every(c.Members, func(m *sim.Member) bool { return has(m, "no_good_copy") }))
}

// loseSeveralEverywhere damages four ranges on both disks of a pair.
func loseSeveralEverywhere(c *sim.Cluster) {
	a := c.Members[0]
	c.Partition(a)
	for _, m := range c.Members {
		for from := int64(10); from < 80; from += 20 {
			rotBetween(c, m, from, from+8)
		}
	}
	c.Heal()
	c.Await("it to say that there is no good copy", 30, func() bool { return has(a, "no_good_copy") })
}

// flipText flips one bit of some text in a member's tables.
func flipText(c *sim.Cluster, m *sim.Member, text []byte) {
	c.T.Helper()
	for _, f := range storeFiles(m) {
		data, _ := disk.ReadFile(m.Disk.FS(), f.Path)
		if at := bytes.Index(data, text); at >= 0 {
			m.Disk.Flip(f.Path, int64(at))
			return
		}
	}
	check(c, false, "no table of %s has that text", m)
}
