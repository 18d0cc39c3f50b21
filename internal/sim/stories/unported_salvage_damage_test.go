//go:build unported

package stories

import (
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/node"
	"depotledger.example/depot/internal/sim"
)

func TestAWriteWhoseOnlyGoodCopyIsInTheLogComesBack(t *testing.T) {
	t.Parallel()
	lose := func(c *sim.Cluster, a *sim.Member) {
		fill(a, 0, stocked)
		c.Must(a.Stop())
		a.Start()                       // which flushes
		c.Sleep(100 * time.Millisecond) // and compacts
		rotAt(a, 50)
		check(c, len(refusedKeys(c, a)) > 0, "it did not notice")
	}
	t.Run("by way of a peer", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
			c.Converge()
			c.Partition(c.Members[0])
			lose(c, c.Members[0])
			c.Heal()
			c.Await("the damage to be repaired", sim.ConvergeRounds, every(c.Members, sound))
			wantRepaired(c, stocked)
		})
	})
	t.Run("once the operator has accepted that there is no other", func(t *testing.T) {
		sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
			a := c.Members[0]
			lose(c, a)
			c.Rounds(30)
			check(c, has(a, "no_good_copy"), "it does not say so")
			_, err := a.Node().AcceptLoss(c.T.Context())
			c.Must(err)
			wantRepaired(c, stocked)
		})
	})
}

func TestOneBitCostsACutOffDepotOnlyABlockOfTheEditsThatLeftItsLog(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b, away := abc(c)
		settle(c)
		c.Partition(a)
		fill(a, 0, stocked)
		c.Rounds(5)
		rotAt(a, 50)
		c.Heal()
		c.Await("it to say that there is no good copy", 30, func() bool { return has(a, "no_good_copy") })
		refused := refusedKeys(c, a)
		lost := len(refused)
		check(c, lost > 0 && lost < 100, "%d keys are refused", lost)

		// The others get all its edits, and refuse the same keys and no more.
		b.Put(wagon, "meanwhile", nil)
		c.Await("its edits to leave", sim.ConvergeRounds, func() bool { return c.Level() })
		for _, m := range c.Members {
			m.Want(wagon, "meanwhile")
			check(c, slices.Equal(refusedKeys(c, m), refused), "%s refuses other keys", m)
		}

		away.PowerCut()
		_, err := a.Node().AcceptLoss(c.T.Context())
		wantError(c, "accepting the loss while a member is away", err, node.ErrUnasked)
		c.Rounds(20)
		check(c, !sound(b) && len(givenUp(b)) == 0, "the loss has been declared, though it cannot be accepted yet")
		away.Start()
		ranges, err := a.Node().AcceptLoss(c.T.Context())
		check(c, err == nil && len(ranges) == 1, "accepting the loss gave %q: %v", ranges, err)
		wantRepaired(c, stocked-lost+1)
	})
}

func TestAStateDeltaNamesItsHolesAndTheAskerRemovesNothingThere(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory, Retention: shortRetention}, func(c *sim.Cluster) {
		sender, good, asker := abc(c)
		stock(c)
		c.Partition(asker)
		erase(sender, 0, 10)
		fill(sender, 10, stocked-10) // so that no block of any table has only what the asker has too
		c.Rounds(90)                 // so that it needs a full resync
		settle(c, sender, good)
		c.Rounds(10)
		c.Partition(good)
		rotAt(sender, 30)
		rotAt(asker, 60)
		c.Net.Mend(sender, asker)
		c.Await("the resync", sim.ConvergeRounds, func() bool { return asker.Status().FullResyncs == 1 })
		c.Await("the asker to repair its own damage, and not the sender's", 10, func() bool { return has(asker, "no_good_copy") && len(asker.Node().Damaged()) == 1 })

		good.Wipe() // so the only copy of those records is the older one that the asker has kept
		_, err := sender.Node().RemoveMember(c.T.Context(), good.Name, true)
		c.Must(err)
		c.Rounds(2)
		_, err = sender.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		wantRepaired(c, stocked-10)
	})
}

func TestALossIsAcceptedAmongMembersThatCannotBeCalled(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, LogLimit: tinyLog, Memory: tinyMemory}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		c.Net.SetUncallable(a, true)
		c.Net.SetUncallable(b, true)
		settle(c)
		c.Partition(a)
		fill(a, 0, stocked)
		c.Rounds(5)
		rotAt(a, 50)
		lost := len(refusedKeys(c, a))
		c.Heal()
		c.Await("it to say that there is no good copy", 30, func() bool { return has(a, "no_good_copy") })
		_, err := a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
		wantRepaired(c, stocked-lost)
	})
}
