//go:build unported

package stories

import (
	"context"
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/sim"
)

func acceptScattered(t *testing.T, patience time.Duration, calls int) {
	sim.Run(t, sim.Config{Members: 2}, func(c *sim.Cluster) {
		scatterDamage(c, c.Members...)
		for range calls {
			ctx, cancel := context.WithTimeout(c.T.Context(), patience)
			_, err := c.Members[0].Node().AcceptLoss(ctx)
			if cancel(); err == nil {
				return
			}
		}
		check(c, false, "no call has ended, and %d ranges are left", len(c.Members[0].Node().Damaged()))
	})
}

func TestALossOfManySmallRangesIsAcceptedForACallerThatWaits(t *testing.T) {
	t.Parallel()
	acceptScattered(t, time.Hour, 1)
}

func TestAnAcceptanceThatIsCutShortGoesOnWhereItWas(t *testing.T) {
	t.Parallel()
	bugtest.ExpectFailure(t, "Holes21", "no call has ended", func(t *testing.T) { acceptScattered(t, 20*time.Second, 15) })
}
