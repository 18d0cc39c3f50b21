package gc_test

import (
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func TestADeletedDocumentThatIsKeptForItsSumsIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		want := func(n int) {
			t.Helper()
			if got, known := d.DeletedCounters(); got != n || !known {
				t.Errorf("it counts %d, want %d", got, n)
			}
		}
		for _, patch := range []string{`{"hours":{"$inc":3}}`, `{"status":"open"}`} {
			d.Patch(patch, causal.Context{})
			want(0)
			d.Delete(WorldDocument)
			d.Stabilise()
			d.Compact()
			want(1)
		}
	})
}
