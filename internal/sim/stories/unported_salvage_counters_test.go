//go:build unported

package stories

import (
	"depotledger.example/depot/internal/sim"
)

// loseTable damages a table of the only member, and accepts the loss.
func loseTable(c *sim.Cluster, m *sim.Member, table sim.File) {
	for at := int64(0); at < table.Size*9/10; at += sim.SectorBytes {
		m.Disk.Flip(table.Path, at)
	}
	m.Node().Scrub()
	c.Rounds(30)
	check(c, !sound(m), "no damage was found")
	_, err := m.Node().AcceptLoss(c.T.Context())
	c.Must(err)
}
