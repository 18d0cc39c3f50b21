package bulk

import (
	"context"
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/client"
)

func TestAnInterruptedImportLeavesNoEmptyDocument(t *testing.T) {
	lines := ofK(`{"km":1200}`, `{"km":1300}`)
	for passed := range int32(3) {
		m := startMember(t)
		api, depot := m.API, m.client(t)
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		var batches atomic.Int32
		m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/batch" && batches.Add(1) > passed {
				interrupt()
				return
			}
			api.ServeHTTP(w, r)
		})
		_, err := Import(ctx, m.client(t), file(lines), Options{Parallel: 1})
		if doc := readK(t, depot); err == nil || string(doc.Doc) == "{}" {
			t.Errorf("after %d batches it has left the document %s, with %v", passed, doc.Doc, err)
		}
		_, err = Import(t.Context(), depot, file(lines), Options{Parallel: 1})
		if doc := readK(t, depot); err != nil || len(doc.Conflicts) != 1 || len(doc.Conflicts[0].Values) != 2 {
			t.Errorf("after %d batches and a second run it has %+v, with %v", passed, doc, err)
		}
	}
}

func TestSkipExistingWritesNoLaterLineOnceACrewHasEdited(t *testing.T) {
	for _, before := range []int{2, 3} { // the empty patch, and the second line
		depot := withCrew(t, startMember(t), func(crew *client.Client, batch int) (err error) {
			if batch == before {
				_, err = crew.Patch(t.Context(), "k", json.RawMessage(`{"pads":{"$inc":5}}`), "")
			}
			return err
		})
		mustImport(t, depot, ofK(`{"bay":1}`, `{"pads":800}`), Options{Parallel: 1, SkipExisting: true}, Tally{Imported: 1, Skipped: 1})
		wantExport(t, depot, ofK(`{"bay":1,"pads":5}`))
	}
}
