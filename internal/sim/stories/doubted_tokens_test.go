package stories

import (
	"testing"

	"depotledger.example/depot/internal/sim"
)

func TestARestoredMemberDoubtsItsTokensUntilAWholeOneHasVouched(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 4}, func(c *sim.Cluster) {
		a, b, away := c.Members[0], c.Members[1], c.Members[3]
		c.Converge()
		backups := map[*sim.Member][]byte{a: a.Backup(), b: b.Backup()}
		c.Must(a.Node().Revoke(c.T.Context(), "stolen"))
		c.Converge()
		c.Partition(a, b)
		for m, backup := range backups {
			m.Restore(backup)
			m.Start()
		}
		watch := func() {
			for range 1000 {
				doubts := a.Node().MayLackRevocations()
				check(c, doubts || a.Node().Revoked("stolen"), "it takes the token for an admin call")
				c.Sleep(c.Config.Round / 50)
			}
		}
		watch()
		c.Repartition(away)
		watch()
		check(c, !a.Node().Ready(), "it has stopped waiting")
		check(c, !a.Node().MayLackRevocations(), "no token can excuse the member that is away")
	})
}
