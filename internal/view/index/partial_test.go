package index_test

import (
	"errors"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/view/index"
)

func TestAQueryFindsTheFieldsThatAPartialReadLeavesOutOrIsRefused(t *testing.T) {
	withDepot(t, func(t *testing.T, d *depot) {
		d.declare("by-status", "/status")
		d.declare("by-photo", "/photo")
		for member := range causal.MemberID(3) {
			other := replicatest.NewDepot(t, 2+member)
			for range 12 {
				other.MustWrite(kv.Op{Key: document.Prefix + "7", Value: fmt.Appendf(nil, `{"photo":"%01000000d"}`, 0)})
			}
			other.MustWrite(kv.Op{Key: document.Prefix + "7", Value: fmt.Appendf(nil, `{"status":%d}`, member)})
			d.Replay(other)
		}
		if !d.read("7").Document.Partial {
			t.Fatal("it is read whole")
		}
		for _, scan := range []bool{false, true} {
			if found, err := d.ask(where(`{"/status":2}`, index.Query{Scan: scan})); err != nil || keysOf(found) != "7" {
				t.Errorf("scan=%v finds %q: %v", scan, keysOf(found), err)
			}
			if _, err := d.ask(where(`{"/photo":"none"}`, index.Query{Scan: scan, Count: true})); !errors.Is(err, engine.ErrOverloaded) {
				t.Errorf("scan=%v counts by the photo: %v", scan, err)
			}
		}
	})
}
