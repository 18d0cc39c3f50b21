package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/sim"
)

func TestASalvageDoesNotAdmitAMemberThatHasComeAndGoneSinceTheBackup(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 1}, func(c *sim.Cluster) {
		a := c.Members[0]
		a.Put(key(0), "before", causal.Context{})
		backup := a.Backup()
		closed := c.Join(a)
		settle(c)
		closed.Put(wagon, "fit", causal.Context{})
		c.Await("the removal", sim.ConvergeRounds, remove(c, a, closed, false))
		closed.Wipe()

		folder := a.SetAside()
		a.Restore(backup)
		a.Options.AcceptStaleData = true
		a.Start()
		a.SalvageAs(a.Bring(folder))
		a.Want(wagon, "fit")
		check(c, a.Status().Members == 1, "the closed member counts again")
	})
}
