package stories

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/sim"
	"depotledger.example/depot/internal/storage/disk"
)

// These stories are about the rarest ways in which a folder sets a part aside, or does without it.

// Damage to a block becomes a hole, and stops nothing. So the story itself reports some that has no such remedy.
func TestDamageThatStopsARunningReplicaIsSetAsideWithoutARestart(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		fill(b, 0, 10)
		settle(c)
		isolate(c, a)
		a.Put(wagon, "only here", causal.Context{})
		erase(b, 0, 1)

		failed := a.Node().Replica()
		failed.Fail(fmt.Errorf("a flush: %w", disk.ErrDamaged))
		c.Await("the replica to be opened again", 3, func() bool { return a.Node().Replica() != failed })
		c.Rounds(3)
		check(c, len(a.Disk.Files("salvage-")) > 0, "the log with the only copy of an edit has not been kept aside")

		c.Heal()
		c.Await("it to answer", sim.ConvergeRounds, a.Node().Ready)
		c.Converge()
		for _, m := range c.Members {
			m.Want(wagon, "only here")
			m.Want(key(0))
		}
		c.Await("the old log to go", sim.ConvergeRounds, func() bool { return len(a.Disk.Files("salvage-")) == 0 })
	})
}

// Both copies of the tables that a start reads are lost, and cannot be mended.
func TestAcknowledgedWritesLeaveAReadOnlyDiskWhoseEveryBlockOfTheStoreIsDamaged(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		a, b := c.Members[0], c.Members[1]
		fill(b, 0, 10)
		forgetLogs(c, a)
		isolate(c, a)
		a.Put(key(0), "only here", a.Get(key(0)).Context)
		a.Put(wagon, "x", causal.Context{})
		a.PowerCut()
		rotBlocks(c, a, func(_, _ []byte) bool { return true })
		a.Disk.SetReadOnly(true)
		a.Start()
		check(c, a.Node().Replica().Damage().Found() > 0, "the start has met no damage")
		_, err := tryRead(c, a, engine.Session{})
		wantError(c, "a read", err, engine.ErrDiskFailed)

		c.Heal()
		c.Await("the writes to leave", sim.ConvergeRounds, func() bool { return len(b.Values(wagon)) > 0 })
		b.Want(key(0), "only here")
	})
}

// No link can show this fork: the one branch is left only in a log that was set aside, and the store is refilled with the other.
func TestAForkIsFoundBetweenARefilledStoreAndTheLogThatWasSetAside(t *testing.T) {
	t.Parallel()
	setABranchAside(t, 10)
}

func TestAForkIsFoundThoughTheBranchThatWasSetAsideIsTheShorter(t *testing.T) {
	t.Parallel()
	setABranchAside(t, 0)
}

func TestAForkIsFoundThoughTheBranchThatWasSetAsideIsEquallyLong(t *testing.T) {
	t.Parallel()
	setABranchAside(t, 5)
}

// setABranchAside gives the second life some more writes. The first has five.
func setABranchAside(t *testing.T, more int) {
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, holder := abc(c)
		first, second := life{"first", 5, 100}, life{"second", more, 20}
		twoHalves(c, [2]life{first, second}, [2][]*sim.Member{{b}, {holder}})
		a.Wipe()
		c.Rounds(3) // so that its log is synced
		holder.PowerCut()
		damageStore(c, holder)
		holder.Start()
		a.Start()
		c.Heal()
		c.Rounds(4 * sim.ConvergeRounds)
		check(c, len(holder.Disk.Files("salvage-")) > 0, "the only copy of the second life has gone")
		check(c, forked(holder), "the fork has not been found")
		wantLife(c, first, second, b)

		salvageSecond(c, first, second, b, holder)
	})
}

// The holder is refilled by a member that got the first life by a state delta, and so has none of its hashes.
func TestALogThatWasSetAsideWaitsForAKeeperOfHashes(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, keeper, holder := abc(c)
		first, second := life{"first", 5, 100}, life{"second", 0, 20}
		twoHalves(c, [2]life{first, second}, [2][]*sim.Member{{keeper}, {holder}})
		a.Wipe()
		isolate(c, a, keeper)
		c.Net.Mend(a, keeper)
		a.Start()
		c.Rounds(2 * sim.ConvergeRounds)
		c.Partition(keeper)
		holder.PowerCut()
		damageStore(c, holder)
		holder.Start()
		c.Net.Mend(a, holder)
		c.Rounds(2 * sim.ConvergeRounds)
		holder.PowerCut()
		holder.Options.AcceptStaleData = true // or it would keep the log only because it does not answer yet
		holder.Start()
		c.Rounds(4 * sim.ConvergeRounds)
		holder.Want("first", "x")
		check(c, !forked(holder), "the fork has been found without the keeper")
		check(c, len(holder.Disk.Files("salvage-")) > 0, "the log has gone while the keeper was away")
		check(c, has(holder, "hashes_awaited"), "it does not say why the log stays")

		c.Heal()
		c.Await("the fork to be found", 6*sim.ConvergeRounds, func() bool { return forked(holder) })
		holder.PowerCut()
		holder.Start()
		c.Rounds(4 * sim.ConvergeRounds)
		check(c, forked(holder) && len(holder.Disk.Files("salvage-")) > 0, "a restart has undone the finding")
	})
}
