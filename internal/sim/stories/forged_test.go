package stories

import (
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/sim"
)

func TestAForgedStretchOfCopiesIsNeitherLoggedNorRelayed(t *testing.T) {
	t.Parallel()
	const lastCounter = 1 << 62
	origin, victim := replica.DrawOrigin(2), replica.DrawOrigin(2)
	batch := func(counter, of uint64) []byte {
		b := causal.Batch{First: causal.Dot{Origin: origin, Counter: counter}, Edits: []causal.Edit{{Key: key(int(counter)), Tombstone: true}}}
		if of > 0 {
			b.Of = causal.Dot{Origin: victim, Counter: of}
		}
		return b.Append(nil)
	}
	for name, batches := range map[string][][]byte{
		"it runs past the last counter": {batch(1, lastCounter), batch(2, 0)},
		"it skips an original":          {batch(1, 5), batch(2, 9)},
		"it begins part of the way":     {batch(1, 0), batch(2, 5)},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Run(t, sim.Config{Members: 3}, func(c *sim.Cluster) {
				a, b, _ := abc(c)
				fill(b, 0, 100)
				_, err := a.Node().Replica().Deliver(c.T.Context(), batches)
				wantError(c, "the delivery", err, codec.ErrMalformed)
				c.Rounds(2)
				settle(c)
				check(c, b.Clock()[origin] == 1 && len(b.Items()) == 100, "it spread, or did damage")
			})
		})
	}
}
