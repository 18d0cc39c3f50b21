//go:build unported

package stories

import (
	"testing"

	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestAFlippedBitInAWideRecordCostsOnlyThatKey(t *testing.T) {
	t.Parallel()
	sim.Run(t, sim.Config{Members: 3, MaxSiblings: 8}, func(c *sim.Cluster) {
		a, _, _ := abc(c)
		pileUp(c, 8, 60<<10)
		stock(c)
		c.Partition(a)
		rotAt(a, 80)
		item, _, err := a.Node().Get(c.T.Context(), replica.Session{}, photo)
		if err == nil {
			_, err = item.Whole()
		}
		wantError(c, "a read", err, replica.ErrDamaged)
		check(c, len(refusedKeys(c, a)) == 0, "other keys are refused")
		c.Heal()
		wantRepaired(c, stocked+1)
		check(c, len(a.Values(photo)) == 24 && a.Status().Repair.StateDeltas == 0, "%d values are back", len(a.Values(photo)))
	})
}
