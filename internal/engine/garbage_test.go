package engine_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// An edit asks for a collapse before it is in the store, and the trimmer may wake at once.
func TestACollapseIsNotSpoiledByTheEditThatAskedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, other := NewDepot(t, 1), NewDepot(t, 2)
		photo := make([]byte, 50_000)
		var seen causal.Context
		const patches = 24
		for i := range patches {
			rand.Read(photo)
			seen = writer.Patch(fmt.Sprintf(`{"log":{"%d":1},"photo":"%x"}`, i, photo), seen)
			encoded := writer.LastBatch()
			b, err := causal.ParseBatch(encoded)
			Must(t, err)
			other.HoldWriters()
			other.ApplyPausing(b, encoded, synctest.Wait)
			other.ReleaseWriters()
			synctest.Wait()
		}
		stored, err := other.Store().Read(WorldDocument)
		Must(t, err)
		defer stored.Close()
		record, err := stored.Whole()
		Must(t, err)
		if bytes := PatchBytes(record); bytes > patches/2*100_000 {
			t.Errorf("a document of 100 kB takes %d bytes", bytes)
		}
	})
}
