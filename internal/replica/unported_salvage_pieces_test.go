//go:build unported

package replica

import (
	"slices"

	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
)

// accept demands that an accepted loss keeps every version that nothing has replaced, and that some depot can read.
func (w *rottingWorld) accept(t *rapid.T) {
	d := w.depots[0]
	for _, other := range w.others(d) {
		d.transferWithHoles(other)
	}
	for _, other := range w.others(d) {
		other.transferWithHoles(d)
	}
	readable := map[causal.Dot]bool{}
	for _, key := range rottingKeys {
		for _, each := range w.depots {
			for _, dot := range each.left(key) {
				readable[dot] = true
			}
		}
	}
	for len(d.Damage().Ranges()) > 0 {
		d.acceptLossWith(w.others(d)...)
	}
	for _, key := range rottingKeys {
		for _, dot := range w.live(key, d.whole()) {
			if readable[dot] && !slices.Contains(d.left(key), dot) {
				t.Fatalf("%v of %s has been given up", dot, key)
			}
		}
	}
}
