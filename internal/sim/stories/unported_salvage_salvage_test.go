//go:build unported

package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

// The two bad bits have no write in common, so each write in the table's bad block has a good copy in the log.
func TestAWriteThatIsGoodInALogThatWasSetAsideOutlivesDamageToTheStore(t *testing.T) {
	t.Parallel()
	for name, roomy := range map[string]bool{"by itself": true, "on a short disk, once the loss is accepted": false} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				settle(c)
				c.Partition(a)
				fill(a, 0, stocked)
				restart(c, a) // which flushes them
				c.Rounds(3)
				last := noise()
				a.Write(replica.Op{Key: "the only write that is lost", Value: last})
				c.Rounds(3)
				rotAt(a, 50)
				check(c, len(refusedKeys(c, a)) > 0, "the store's damage was not noticed")
				a.PowerCut()
				flipEntryWith(c, a, last[:32])
				a.Start()
				c.Heal()
				if c.Rounds(2 * sim.ConvergeRounds); !roomy && !sound(a) {
					_, err := a.Node().AcceptLoss(c.T.Context())
					c.Must(err)
				}
				c.Await("the damage to end", sim.ConvergeRounds, every(c.Members, sound))
				c.Converge()
				check(c, len(b.Items()) == stocked, "%d of %d records are left", len(b.Items()), stocked)
				c.Await("the sound files to go", 5, func() bool { return len(a.Disk.Files("salvage-0000/window")) == 1 })
			})
		})
	}
}

// A client carries its contexts to a member that has yet to get their versions, so there the log has each removal first.
func TestALogThatIsAppliedAgainBringsBackNoVersionThatCameAfterItsRemoval(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2, KeepChanges: time.Hour}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		settle(c)
		c.Partition(a)
		for i := range stocked {
			a.Put(key(i), "replaced too", b.Put(key(i), "replaced", nil))
		}
		fill(a, 0, stocked) // so that the edit of the value that is left does not name the first
		c.Heal()
		c.Converge()
		check(c, a.Status().Repair.StateDeltas == 0, "the versions are not in its log")
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, b, true))
		restart(c, a) // which flushes
		c.Rounds(3)
		rotAt(a, 50)
		inDoubt := refusedKeys(c, a)
		check(c, len(inDoubt) > 0, "the damage was not noticed")
		_, err := a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		for _, key := range inDoubt {
			values := a.Values(key)
			check(c, len(values) == 1 && values[0] != "replaced", "%s has %d values, want the later one", key, len(values))
		}
	})
}
