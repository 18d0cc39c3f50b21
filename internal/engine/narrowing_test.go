package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestAReadWaitsForJustItsOwnKeysLastEdit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		york, random := openBare(t, 1, disktest.New()), rand.New(rand.NewPCG(1, 0))
		keys := []string{Wagon}
		for i := 0; len(keys) < 4; i++ { // which share its slot, and begin as it does
			if key := fmt.Sprint(Wagon, i); york.Slot(key) == york.Slot(Wagon) {
				keys = append(keys, key)
			}
		}
		lastEdits, dot := map[string]uint64{}, causal.Dot{Origin: causal.NewOrigin(2, 1), Counter: 1}
		for step := range 3000 {
			b := causal.Batch{First: dot, Time: time.Now().UnixMilli(), Edits: []causal.Edit{{Key: "other", Value: []byte(keys[0])}}}
			if n := random.IntN(1 << random.IntN(12)); n < len(keys)-1 && step%400 < 100 || step%400 > 390 {
				edit := causal.Edit{Key: keys[random.IntN(min(step/400+1, len(keys)))]}
				b.Edits = append(b.Edits[:n%2], edit)
				lastEdits[edit.Key] = york.Log().Head() + 1
			}
			_, err := york.Deliver(t.Context(), [][]byte{b.Append(nil)})
			Must(t, err)
			if dot.Counter += uint64(len(b.Edits)); step%450 == 0 {
				Must(t, york.Log().Sync(t.Context(), york.Log().Head()))
			}
			synctest.Wait()
			synced := york.Log().Synced()
			if !york.Log().InMemory(synced+1) && york.Log().Head() > synced {
				t.Fatalf("at step %d the log's memory is too small for this test", step)
			}
			for _, key := range keys {
				if got, want := max(york.SyncedToShow(key, 0), synced), max(lastEdits[key], synced); got != want {
					t.Fatalf("at step %d, %s waits for %d, and was last edited at %d", step, key, got, want)
				} else if head := york.Log().Head(); york.SyncedToShow(key, head) != head {
					t.Fatalf("at step %d, %s does not wait for all that its context speaks of", step, key)
				}
			}
		}
	})
}
