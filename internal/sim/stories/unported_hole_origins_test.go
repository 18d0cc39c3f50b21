//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestADamagedRangeOfRetiredOriginsIsRepaired(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, _ := abc(c)
		fill(a, 0, 2000)
		retire(c, a)
		rotAt(b, 50)
		c.Await("the repair", sim.ConvergeRounds, func() bool {
			page, _, err := b.Node().Scan(c.T.Context(), replica.Session{}, replica.Query{Limit: 5000})
			return err == nil && len(page.Items) == 2004
		})
		c.Converge()
	})
}
