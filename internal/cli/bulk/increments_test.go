package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"depotledger.example/depot/client"
)

func TestOnlyRelease2IsExportedWithoutIncrementsAndNoneImportsThemUnchecked(t *testing.T) {
	for detail, isRelease2 := range map[string]bool{`this call does not understand the parameter "increments"; it takes ["prefix"]`: true, "something else": false} {
		m := startMember(t)
		_, err := m.client(t).Patch(t.Context(), "other", map[string]any{"n": client.Inc(1)}, "")
		must(t, err)
		api := m.API
		m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if r.Body = io.NopCloser(bytes.NewReader(body)); !strings.Contains(r.URL.RawQuery+string(body), "increments") {
				api.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Content-Type", "application/problem+json")
			w.WriteHeader(http.StatusBadRequest)
			fmt.Fprintf(w, `{"status":400,"code":"bad_request","detail":%q}`, detail)
		})
		depot := m.client(t)
		if lines, err := Export(t.Context(), depot, "", io.Discard); isRelease2 != (err == nil && lines == 1) {
			t.Errorf("%s: the export gives %d lines, and %v", detail, lines, err)
		}
		lines := []string{`{"key":"k","doc":{"n":10},"increments":"tag dot"}`}
		if _, err := Import(t.Context(), depot, file(lines), parallel); !errors.Is(err, client.ErrBadRequest) || readK(t, depot).Exists() {
			t.Errorf("%s: the import gives %v", detail, err)
		}
		mustImport(t, depot, lines, Options{Parallel: 1, AllowBehind: true}, Tally{Imported: 1})
	}
}
