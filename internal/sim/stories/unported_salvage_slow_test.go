//go:build unported

package stories

import (
	"testing"
	"time"

	"depotledger.example/depot/internal/sim"
)

// Neither can be called, so the one's requests to the other are relayed, and the relay's call takes longer than a connection may be silent.
func TestALossIsAcceptedThoughARelayedAnswerIsSlow(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
		a, b, relay := abc(c)
		c.Net.SetUncallable(a, true)
		c.Net.SetUncallable(b, true)
		stock(c)
		loseEverywhere(c)
		c.Net.Shape(b, relay, 700*time.Millisecond, 0)
		_, err := a.Node().AcceptLoss(c.T.Context())
		c.Must(err)
	})
}
