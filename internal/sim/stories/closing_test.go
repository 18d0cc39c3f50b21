package stories

import (
	"context"
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func listsAsRemoved(m, leaver *sim.Member) bool {
	return m.Node().Replica().Roster().Removed(leaver.ID)
}

func TestARemovedMemberIsNoCopyAndOwesWhatItTakesLater(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, unaware, gone := abc(c)
		c.Converge()
		c.Partition(unaware)
		remove(c, a, gone, false)()
		c.Await("it to drain", 10, func() bool { _, drained := a.Node().Replica().Roster().Drained(gone.ID); return drained })
		c.Partition(gone) // so that it cannot pass on the record of its removal
		c.Await("its links to close", sim.ConvergeRounds, func() bool { return has(gone, "no_peers") })
		c.Await("the removal", 3, remove(c, a, gone, false))
		c.Net.Mend(a, gone)
		c.Await("it to know", sim.ConvergeRounds, func() bool { return handedOver(gone) && has(unaware, "no_peers") })
		c.Repartition(unaware, gone)
		c.Await("their link", sim.ConvergeRounds, func() bool { return unaware.Status().Neighbours == 1 })
		edit, err := tryWrite(c, unaware, wagon)
		c.Must(err)
		ctx, cancel := context.WithTimeout(c.T.Context(), 5*c.Config.Round)
		defer cancel()
		check(c, unaware.Node().AwaitCopies(ctx, edit, 2) == 1 && unaware.Status().UnsentEdits > 0, "the removed member counts as a copy")
		check(c, stores(c, gone, wagon), "the write never reached it")

		unaware.Wipe()
		for range sim.ConvergeRounds {
			c.Rounds(1)
			check(c, !handedOver(gone), "it says that its disk may go")
		}
		check(c, gone.Status().UnsharedEdits > 0, "it counts no edit as unshared")
	})
}

func TestALeaverDoesNotVouchThatAnothersDiskMayGo(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, first, second := abc(c)
		first.Put(wagon, "x", causal.Context{})
		c.Await("the first removal", sim.ConvergeRounds, remove(c, a, first, false))
		c.Converge(a, second)
		c.Await("the second", sim.ConvergeRounds, remove(c, a, second, false))
		c.Await("both to know", sim.ConvergeRounds, every(c.Members[1:], handedOver))
		a.Wipe()
		c.Rounds(sim.ConvergeRounds + 2)
		for range sim.ConvergeRounds {
			c.Rounds(1)
			check(c, !slices.ContainsFunc(c.Members[1:], handedOver), "no staying member has the write, and a disk may go")
		}
	})
}

func TestARemovedMemberIsNotReady(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, _, gone := abc(c)
		c.Converge()
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, gone, false))
		c.Await("it to know", sim.ConvergeRounds, func() bool { return handedOver(gone) })
		check(c, !gone.Node().Ready() && gone.Status().State == "removed", "it is %s", gone.Status().State)
	})
}

// The remover's later revocation must not wait with the removal.
func TestARemovalReachesNoMemberAheadOfTheLeaversEdits(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		const writes = 3000
		asked, late, leaver := abc(c)
		c.Converge()
		c.Partition(late)
		c.Await("its links to close", sim.ConvergeRounds, func() bool { return has(late, "no_peers") })
		fill(leaver, 0, writes)
		c.Await("the removal", sim.ConvergeRounds, remove(c, asked, leaver, false))
		c.Must(asked.Node().Revoke(c.T.Context(), "stolen"))

		// The live lane may bring one member's edits long before another's. Here they are put there.
		log := asked.Node().Replica().Log()
		for entries, err := range log.Pass(log.Oldest) {
			c.Must(err)
			for _, e := range entries {
				if e.First.Origin.Member() == asked.ID {
					_, err := late.Node().Replica().Deliver(c.T.Context(), [][]byte{slices.Clone(e.Batch)})
					c.Must(err)
				}
			}
		}
		c.Rounds(2)
		check(c, late.Node().Revoked("stolen"), "the revocation waits")
		check(c, !listsAsRemoved(late, leaver), "it lists the leaver as removed, and lacks its writes")

		asked.Wipe()
		asked.Start()
		c.Heal()
		c.Await("the writes", 2*sim.ConvergeRounds, func() bool { return c.Level(asked, late) && len(late.Items()) == writes })
	})
}
