package kv_test

import (
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func TestAWriteMayNotGrowSiblingsPastTheirBytes(t *testing.T) {
	d, peer := NewDepot(t, 1), NewDepot(t, 2)
	large := strings.Repeat("v", 1<<20)
	sawEmpty := d.Put(Wagon, "", causal.Context{})
	sawLarge := d.Put(Wagon, large, causal.Context{})
	for range kv.SiblingBytesMin/len(large) - 1 {
		d.Put(Wagon, large, causal.Context{})
	}
	_, _, err := d.Write(t.Context(), kv.Request{Ops: []kv.Op{{Key: Wagon, Value: []byte("x")}}})
	WantError(t, "one more byte", err, kv.ErrTooManySiblings)
	_, _, err = d.Write(t.Context(), kv.Request{Ops: []kv.Op{{Key: Wagon, Value: []byte(large), Context: sawEmpty}}})
	WantError(t, "a large value in place of a small one", err, kv.ErrTooManySiblings)

	peer.Put(Wagon, large, causal.Context{})
	d.Replay(peer)
	if siblings := len(d.MustGet(Wagon).Siblings); siblings != 10 {
		t.Fatalf("there are %d siblings, want 10 with the peer's", siblings)
	}
	d.Put(Wagon, large, sawLarge) // past the limit, but no larger than it was
	d.Put(Wagon, "resolved", d.MustGet(Wagon).Context)
	d.Want(Wagon, "resolved")
}
