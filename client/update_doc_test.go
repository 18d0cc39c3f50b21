package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"depotledger.example/depot/client"
)

type brakes struct {
	Pads string `json:"pads"`
}

type wagon struct {
	Status string          `json:"status"`
	Note   string          `json:"note,omitempty"`
	Mass   int64           `json:"mass"`
	Brakes *brakes         `json:"brakes"`
	Parts  map[string]bool `json:"parts"`
	Stock  client.Counter  `json:"stock"`
}

func TestUpdateDocSendsOnlyWhatChanged(t *testing.T) {
	const read = `{"key":"k","context":"seen","conflicts":[{"path":"/status"},{"path":"/parts/a~1b"},{"path":"/stock"}],
		"doc":{"note":"n","mass":9007199254740993,"brakes":{"pads":"worn","maker":"unknown to us"},"parts":{"axle":true},"owner":"unknown too"}}`
	for _, c := range []struct {
		change func(*wagon)
		sends  string
		err    error
	}{
		{change: func(*wagon) {}},
		{change: func(w *wagon) { w.Brakes.Pads = "<new>" }, sends: `{"brakes":{"pads":"<new>"}}`},
		{change: func(w *wagon) { w.Note, w.Brakes = "", nil }, sends: `{"brakes":null,"note":null}`},
		{change: func(w *wagon) { w.Parts = map[string]bool{"door": true} }, sends: `{"parts":{"axle":null,"door":true}}`},
		{change: func(w *wagon) { w.Mass++; w.Stock.Add(-4) }, sends: `{"mass":9007199254740994,"stock":{"$inc":-4}}`},
		{change: func(w *wagon) { w.Status = "fit" }, err: client.ErrUnseenConflict},
		{change: func(w *wagon) { w.Parts["a/b"] = true }, err: client.ErrUnseenConflict},
		{change: func(w *wagon) { w.Parts = nil }, err: client.ErrUnseenConflict},
	} {
		sent := make(chan string, 1)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPatch && r.Header.Get("Depot-Context") == "seen" {
				sent <- string(body)
			}
			io.WriteString(w, read)
		}))
		depot, _ := client.New(server.URL, client.Options{})
		_, err := client.UpdateDoc(context.Background(), depot, "k", func(w *wagon) error { c.change(w); return nil })
		server.Close()
		close(sent)
		if got := <-sent; got != c.sends || !errors.Is(err, c.err) {
			t.Errorf("sent %s, and returned %v; want %s and %v", got, err, c.sends, c.err)
		}
	}
}
