//go:build unported

package document

import (
	"slices"
	"testing"
)

// The edit that removed the ancestor here may not have reached a replica that gets this patch, and nor may the parent.
func TestAPatchAheadOfItsParentCutsAnAncestorThatHasGoneFromHere(t *testing.T) {
	ancestor, parent := causal.Dot{Origin: 1, Counter: 1}, causal.Dot{Origin: 2, Counter: 1}
	doc, err := Merge(causal.Record{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	edit, _, err := doc.Draft(Write{
		Patch: []byte(`{"note":"new"}`), Context: causal.Context{{Dot: parent, Ancestors: []causal.Ancestor{{Marked: causal.Marked{Dot: ancestor}}}}},
		Dot: causal.Dot{Origin: 3, Counter: 1}, Cover: causal.Cover{Clock: causal.Clock{1: 1}}, ValuesMax: 1,
	})
	if err != nil || !slices.ContainsFunc(edit.Replaces, func(r causal.Replaced) bool { return r.Dot == ancestor }) {
		t.Errorf("the edit replaces %v (%v), and not %v", edit.Replaces, err, ancestor)
	}
}

// A client reads a version, another crew replaces that, and the client patches twice, the second time over what it read.
func TestAPatchCutsAnAncestorThatAnEditWhichItHasNotSeenRemovedHere(t *testing.T) {
	read, other := causal.Dot{Origin: 1, Counter: 1}, causal.Dot{Origin: 2, Counter: 1}
	record := causal.Record{Versions: []causal.Version{{Dot: other, Value: []byte(`{"status":"other"}`)}}}
	ctx, cover := causal.Context{{Dot: read}}, causal.Cover{Clock: causal.Clock{1: 1, 2: 1}}
	for _, patch := range []string{`{"note":"first"}`, `{"status":"second"}`} {
		doc, err := Merge(record, func(v causal.Version) ([]byte, error) { return v.Value, nil })
		if err != nil {
			t.Fatal(err)
		}
		dot := causal.Dot{Origin: 3, Counter: cover.Clock[3] + 1}
		edit, written, err := doc.Draft(Write{Patch: []byte(patch), Context: ctx, Dot: dot, Cover: cover, ValuesMax: 2})
		if err != nil || !slices.ContainsFunc(edit.Replaces, func(r causal.Replaced) bool { return r.Dot == read }) {
			t.Fatalf("%s replaces %v (%v), and not %v", patch, edit.Replaces, err, read)
		}
		ctx, record.Versions = written, append(record.Versions, causal.Version{Dot: dot, Value: edit.Value})
		cover.Clock.Raise(dot)
	}
}
