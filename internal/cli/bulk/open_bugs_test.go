package bulk

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"

	"depotledger.example/depot/internal/bugtest"
)

func TestAnInterruptedImportLeavesNoEmptyDocument(t *testing.T) {
	bugtest.ExpectFailure(t, "App5b", `it has left the document \{\}`, func(t *testing.T) {
		m := startMember(t)
		api, depot := m.API, m.client(t)
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		var batches atomic.Int32
		m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/batch" && batches.Add(1) > 1 {
				interrupt()
				return
			}
			api.ServeHTTP(w, r)
		})
		_, err := Import(ctx, m.client(t), file(ofK(`{"km":1200}`, `{"km":1300}`)), Options{Parallel: 1})
		if doc := readK(t, depot); err != nil && string(doc.Doc) == "{}" && len(doc.Conflicts) == 0 {
			t.Errorf("it has left the document %s, which no line has", doc.Doc)
		}
	})
}
