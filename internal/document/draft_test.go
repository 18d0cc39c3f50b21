package document

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/causal"
)

// The edit that removed the ancestor here may not have reached a replica that gets this patch, and nor may the parent.
func TestAPatchAheadOfItsParentCutsAnAncestorThatHasGoneFromHere(t *testing.T) {
	ancestor, parent := causal.Dot{Origin: 1, Counter: 1}, causal.Dot{Origin: 2, Counter: 1}
	doc, err := Merge(causal.Record{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	edit, _, err := doc.Draft(Write{
		Patch: []byte(`{"note":"new"}`), Context: causal.Context{{Dot: parent, Ancestors: []causal.Marked{{Dot: ancestor}}}},
		Dot: causal.Dot{Origin: 3, Counter: 1}, Cover: causal.Cover{Clock: causal.Clock{1: 1}}, ValuesMax: 1,
	})
	if err != nil || !slices.ContainsFunc(edit.Replaces, func(r causal.Replaced) bool { return r.Dot == ancestor }) {
		t.Errorf("the edit replaces %v (%v), and not %v", edit.Replaces, err, ancestor)
	}
}
