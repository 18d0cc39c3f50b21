//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/sstable"
)

// In a small store the same blocks have the pending removals and the roster, so every record is in doubt.
func TestAMemberThatIsAloneAndHasLostAllItsSmallTablesGivesUpNoRecord(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(wagon, "x", nil)
		retire(c, a)
		a.Backup() // which flushes
		records := len(a.Items())
		c.Must(a.Stop())
		for _, f := range storeFiles(a) {
			if table, err := sstable.Open(a.Disk.FS(), f.Path); err == nil {
				if from, _ := table.Bounds(); from[0] != 'r' {
					a.Disk.Flip(f.Path, 3)
				}
				c.Must(table.Close())
			}
		}
		a.Disk.Flip(a.Disk.Files("retired.json")[0].Path, 40)
		a.Options.AcceptStaleData = true
		startWithoutOrigins(c, a)
		_, err := a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		a.Put(wagon, "y", a.Get(wagon).Context)
		a.Want(wagon, "y")
		check(c, len(a.Items()) == records, "it has %d records of %d", len(a.Items()), records)
	})
}

func TestAcceptingARebuiltTableBringsNothingBackThoughNoPeerCanCompleteIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		config sim.Config
		forget func(*sim.Cluster)
	}{
		"the peer has expired": {sim.Config{Members: 3, Retention: shortRetention}, forgetWhatAnExpiredPeerHolds},
		"format 1": {sim.Config{Members: 3, LogLimit: tinyLog}, func(c *sim.Cluster) {
			install(c, newer, c.Members...)
			forgetDeletedVersions(c, false, false)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			bugtest.ExpectFailure(t, "Disks41", "a deleted value has come back", func(t *testing.T) {
				sim.Run(t, c.config, func(cluster *sim.Cluster) {
					c.forget(cluster)
					acceptARebuiltTable(cluster)
				})
			})
		})
	}
}
