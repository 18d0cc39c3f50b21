package replica

import (
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestAWriteMayNotGrowSiblingsPastTheirBytes(t *testing.T) {
	d, peer := newDepot(t, 1), newDepot(t, 2)
	large := strings.Repeat("v", 1<<20)
	sawEmpty := d.put(wagon, "", causal.Context{})
	sawLarge := d.put(wagon, large, causal.Context{})
	for range siblingBytesMin/len(large) - 1 {
		d.put(wagon, large, causal.Context{})
	}
	_, _, err := d.Write(t.Context(), Request{Ops: []Op{{Key: wagon, Value: []byte("x")}}})
	wantError(t, "one more byte", err, ErrTooManySiblings)
	_, _, err = d.Write(t.Context(), Request{Ops: []Op{{Key: wagon, Value: []byte(large), Context: sawEmpty}}})
	wantError(t, "a large value in place of a small one", err, ErrTooManySiblings)

	peer.put(wagon, large, causal.Context{})
	d.replay(peer)
	if siblings := len(d.get(wagon).Siblings); siblings != 10 {
		t.Fatalf("there are %d siblings, want 10 with the peer's", siblings)
	}
	d.put(wagon, large, sawLarge) // past the limit, but no larger than it was
	d.put(wagon, "resolved", d.get(wagon).Context)
	d.want(wagon, "resolved")
}
