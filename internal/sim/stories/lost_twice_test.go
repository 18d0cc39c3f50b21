package stories

import (
	"strings"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// These stories are about damage to both copies of what a store keeps twice.

// rotEveryTable damages the first block of each.
func rotEveryTable(m *sim.Member) {
	for _, f := range storeFiles(m) {
		if strings.HasSuffix(f.Path, disk.TableSuffix) {
			m.Disk.Flip(f.Path, 3)
		}
	}
}

func TestAMemberKnowsWhetherItMayHaveForgottenARevocation(t *testing.T) {
	t.Parallel()
	for name, running := range map[string]bool{"found while it runs": true, "found at a start": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a := c.Members[0]
				c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
				settle(c)
				c.Rounds(10)
				c.Partition(a)
				restart(c, a) // which flushes
				if rotEveryTable(a); running {
					scrub(c, a)
					c.Rounds(1)
				}
				for range 2 {
					restart(c, a)
					n := a.Node()
					check(c, n.Revoked("stolen") == running && n.RosterLost() != running, "revoked: %v; the roster is lost: %v", n.Revoked("stolen"), n.RosterLost())
				}
				c.Heal()
				c.Await("the roster to be repaired", sim.ConvergeRounds, func() bool { return a.Node().Revoked("stolen") && !a.Node().RosterLost() })
			})
		})
	}
}

func TestLosingBothCopiesOfTheRetiredOriginsCostsNoRecord(t *testing.T) {
	bugtest.ExpectFailure(t, "Disks1", "its store has been set aside", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
			a := c.Members[0]
			a.Put(wagon, "x", nil)
			retire(c, a)
			a.Backup() // which flushes
			c.Must(a.Stop())
			rotEveryTable(a)
			a.Start()
			_, _ = a.Node().Replica().Origins().Whole(nil)
			c.Rounds(5)
			check(c, !has(a, "store_set_aside"), "its store has been set aside")
		})
	})
}
