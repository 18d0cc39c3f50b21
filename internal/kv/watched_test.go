package kv_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/causal"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func TestWatchesOfALargeDocumentLeaveOtherCallsTheirPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		d.Patch(fmt.Sprintf(`{"trains":"%d"}`, rand.Perm(20_000)), causal.Context{})
		Must(t, d.KV().LockKey(t.Context(), WorldDocument))
		var calls errgroup.Group
		for range 100 {
			calls.Go(func() error { _, _, err := d.KV().ReadWatched(t.Context(), WorldDocument, true); return err })
		}
		synctest.Wait()
		calls.Go(func() error { _, _, err := d.Get(t.Context(), WorldDocument); return err })
		synctest.Wait()
		d.KV().UnlockKey(WorldDocument)
		Must(t, calls.Wait())
	})
}
