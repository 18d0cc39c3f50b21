package records

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/cli/terminal"
)

// A patch of a field replaces the other values of the object around it.
func TestResolveLeavesAConflictThatIsInsideAnother(t *testing.T) {
	patches := make(chan string, 2)
	member := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Depot-Session", "s")
		body, _ := io.ReadAll(r.Body)
		patches <- string(body)
		io.WriteString(w, `{"dot":"1-2","context":"c"}`)
	}))
	defer member.Close()
	depot, err := client.New(member.URL, client.Options{})
	var doc client.Document
	if err = errors.Join(err, json.Unmarshal([]byte(`{"conflicts":[{"path":"/brakes","values":[{"value":"removed"},{"value":{}}]},
		{"path":"/brakes/pads","values":[{"value":1},{"value":2}]}]}`), &doc)); err == nil {
		err = (&ResolveCmd{Key: "k"}).settle(t.Context(), &terminal.Terminal{In: strings.NewReader("1\n1\n"), Out: io.Discard, Err: io.Discard}, depot, doc, nil)
	}
	if err != nil || len(patches) != 1 || <-patches != `{"brakes":"removed"}` {
		t.Errorf("it returned %v, and made a patch other than the first", err)
	}
}
