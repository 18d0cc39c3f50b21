//go:build unported

package replica

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

// The first 20 bits of this dot's hash are zero, as an empty slot's are.
func TestAWriteReplacesAVersionThatHasNotArrivedWhateverItsDotHashesTo(t *testing.T) {
	d := newDepot(t, 1)
	d.put(wagon, "over one that is yet to come", causal.Context{{Dot: causal.Dot{Origin: 0x30785d3fb4d, Counter: 57}, Mark: 1234}})
	if d.PendingRemovals() != 1 {
		t.Error("the version was taken for another branch's, and will be shown when it arrives")
	}
}
