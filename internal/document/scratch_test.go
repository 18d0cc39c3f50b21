package document_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
)

// The documents pass each bound of a scratch in turn: its versions, its parts and its nodes.
func TestWhatADocumentHasGivenOutlivesItsScratch(t *testing.T) {
	var got, want [][]any
	for _, fields := range []int{1, 10, 92, 93, 94, 300, 2} {
		d := newDepot(t, 1)
		d.write(`{"first":0}`, d.read())
		stale := d.read()
		for version := range 40 {
			var patch strings.Builder
			for f := range fields - 1 {
				fmt.Fprintf(&patch, `"f%d":%d,`, f+version, version)
			}
			d.write(fmt.Sprintf(`{%s"v%d":{"n":{"$inc":1},"a":[1]}}`, patch.String(), version), stale)
			if version%2 == 1 { // so each second patch is concurrent with the one before
				stale = d.read()
			}
			given := func(doc *document.Document) []any {
				return []any{doc.View(), doc.ViewOf([]string{"/v0/a"}), doc.Context(d.Frontier()), doc.Field("/f1"), doc.Field("/v0")}
			}
			scratch := document.NewScratch()
			doc, err := scratch.Merge(d.Record(key), func(v causal.Version) ([]byte, error) { return v.Value, nil })
			if err != nil {
				t.Fatal(err)
			}
			got, want = append(got, given(doc)), append(want, given(documenttest.Merge(d.Record(key))))
			scratch.Release()
		}
	}
	for i := range got {
		if !reflect.DeepEqual(got[i], want[i]) {
			t.Fatalf("document %d gave %v, want %v", i, got[i], want[i])
		}
	}
}
