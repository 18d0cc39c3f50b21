package causaltest

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// cite gives some edits a citation of their own, as a carried context would, and no more in all than one version can hold.
func (w *World) cite(e *causal.Edit) {
	if w.now%3 == 0 && !e.Versionless && w.cited < causal.CitationsMax {
		w.cited++
		head := causal.Head{Dot: causal.Dot{Origin: 1, Counter: uint64(w.cited)}, Digest: 1}
		e.Cite(causal.Byline{}, causal.Citations{{Head: head}})
	}
}

// checkCitations demands that a state delta from a depot would bring the citations of each edit that some member may lack (R35).
func (w *World) checkCitations(d *Depot, key string) error {
	var held causal.Citations
	for v := range d.Record(key).All() {
		held = append(held, causal.CitationsIn(v.Author)...)
	}
	for _, b := range w.batches {
		for i, e := range b.Edits {
			if e.Key != key || !d.Covers(b.Dot(i)) || w.everStable.Covers(b.Dot(i)) {
				continue
			}
			for _, c := range causal.CitationsIn(b.AuthorOf(i)) {
				if !slices.Contains(held, c) {
					return fmt.Errorf("%s at %s has lost the citation %v of %s", key, d.Origin, c, b.Dot(i))
				}
			}
		}
	}
	return nil
}
