package engine_test

import (
	"sync"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestADeliveryWaitsForOneLocalWriteHoweverManyAreQueued(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		york, leeds := openBare(t, 1, disktest.New()), openBare(t, 2, disktest.New())
		batch, remote := leeds.write(adding("remote")), causal.Dot{Origin: leeds.Origin(), Counter: 1}
		release, before := make(chan struct{}), 0
		var callers sync.WaitGroup
		for range 100 {
			write, draft := adding("local"), adding("local").Draft
			write.Draft = func(first causal.Dot, f *causal.Frontier) (*causal.Batch, error) {
				if <-release; !f.Covers(remote) {
					before++
				}
				return draft(first, f)
			}
			callers.Go(func() { york.write(write) })
		}
		synctest.Wait()
		callers.Go(func() {
			_, err := york.Deliver(t.Context(), [][]byte{batch})
			Must(t, err)
		})
		synctest.Wait()
		close(release)
		if callers.Wait(); before != 2 {
			t.Errorf("%d writes went first, want the one that had the lock and one more", before)
		}
	})
}
