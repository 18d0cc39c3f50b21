//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

func TestADamagedLogLosesOnlyTheOwnEditsThatCannotBeRead(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		c.Partition(a)
		fill(a, 0, 50) // five batches, each a block of the log
		a.Put(wagon, "final", a.Put(wagon, "draft", nil))
		a.PowerCut()
		damageLog(c, a)

		a.Start()
		check(c, !a.Node().Ready() && has(a, "stale_disk"), "it does not say so")
		c.Heal()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		c.Converge()
		b.Want(wagon, "final")
		check(c, len(b.Items()) == 41, "%d records are left, want all but one batch", len(b.Items()))
	})
}

// It was acknowledged, and a refusal would also strand every edit after it.
func TestARecoveredEditIsNotHeldToTheSiblingLimit(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, MaxSiblings: 2}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		c.Partition(a)
		fill(a, 0, 50)
		a.Put(wagon, "x", nil)
		a.Put("later", "x", nil)
		b.Put(wagon, "y", nil)
		b.Put(wagon, "z", nil)
		a.PowerCut()
		damageLog(c, a)

		a.Start()
		c.Heal()
		c.Await("it to be ready", sim.ConvergeRounds, a.Node().Ready)
		c.Converge()
		b.Want("later", "x")
		b.Want(wagon, "x", "y", "z")
	})
}
