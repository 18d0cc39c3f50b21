package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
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

type part struct {
	Kind  string          `json:"kind"`
	Spare *client.Counter `json:"spare,omitempty"`
}

// A defect is left out once it is empty, as a field with omitzero is.
type defect struct{ Note string }

type oldWagon struct {
	Parts, Removed []part
	Bays           map[string]part
	Readings       []any
	Pair           [2]int
	Defect         defect
	Status         string
}

func (w oldWagon) MarshalJSON() ([]byte, error) {
	fields := map[string]any{"Parts": w.Parts, "Removed": w.Removed, "Bays": w.Bays, "Readings": w.Readings, "Pair": w.Pair, "Status": w.Status}
	if w.Defect != (defect{}) {
		fields["Defect"] = w.Defect
	}
	return json.Marshal(fields)
}

func TestUpdateDocKeepsWhatItsTypeDoesNotHoldOrRefuses(t *testing.T) {
	const (
		axle, pads = `{"serial":"AX-1","kind":"axle"}`, `{"kind":"pad","serial":1},{"kind":"pad","serial":2}`
		hose       = `{"kind":"hose","spare":800}`
		readings   = `{"at":9007199254740993},{"mass":1.50},9007199254740993`
		read       = `{"context":"seen","doc":{"Parts":[` + axle + `,` + pads + `,` + hose + `],"Readings":[` + readings + `],
			"Bays":{"a":{"kind":"door","serial":"D-1"}},"Pair":[1,2,3],"Defect":{"Note":"cracked","photo":"p/991"},"status":"fit"}}`
	)
	for name, c := range map[string]struct {
		change func(*oldWagon)
		sends  string
		err    error
	}{
		"an element is added": {change: func(w *oldWagon) { w.Parts = append([]part{{Kind: "door"}}, w.Parts...) },
			sends: `{"Parts":[{"kind":"door"},` + axle + `,` + pads + `,` + hose + `]}`},
		"an element is removed": {change: func(w *oldWagon) { w.Parts = w.Parts[1:] }, sends: `{"Parts":[` + pads + `,` + hose + `]}`},
		"elements change places": {change: func(w *oldWagon) { w.Parts[0], w.Parts[3] = w.Parts[3], w.Parts[0] },
			sends: `{"Parts":[` + hose + `,` + pads + `,` + axle + `]}`},
		"an element that is all declared is edited": {change: func(w *oldWagon) { w.Parts[3].Kind = "pipe" },
			sends: `{"Parts":[` + axle + `,` + pads + `,{"kind":"pipe","spare":800}]}`},
		"a rounded number is replaced": {change: func(w *oldWagon) { w.Readings[2] = 7 }, sends: `{"Readings":[{"at":9007199254740993},{"mass":1.50},7]}`},
		"an entry is deleted":          {change: func(w *oldWagon) { delete(w.Bays, "a") }, sends: `{"Bays":{"a":null}}`},
		"the last field is cleared":    {change: func(w *oldWagon) { w.Defect.Note = "" }, sends: `{"Defect":{"Note":null}}`},

		"an element with more fields is edited":      {change: func(w *oldWagon) { w.Parts[0].Kind = "wheel" }, err: client.ErrUnseenField},
		"an element with a rounded number is edited": {change: func(w *oldWagon) { w.Readings[0].(map[string]any)["ok"] = true }, err: client.ErrUnseenField},
		"one of two that look alike is removed":      {change: func(w *oldWagon) { w.Parts = slices.Delete(w.Parts, 1, 2) }, err: client.ErrUnseenField},
		"an element moves to another array":          {change: func(w *oldWagon) { w.Removed, w.Parts = w.Parts[:1], w.Parts[1:] }, err: client.ErrUnseenField},
		"all of them move, and another comes":        {change: func(w *oldWagon) { w.Removed, w.Parts = append(w.Parts, part{}), nil }, err: client.ErrUnseenField},
		"an entry is renamed":                        {change: func(w *oldWagon) { w.Bays = map[string]part{"b": w.Bays["a"]} }, err: client.ErrUnseenField},
		"the type holds too few elements":            {change: func(w *oldWagon) { w.Pair[0] = 7 }, err: client.ErrUnseenField},
		"a name is stored in another case":           {change: func(w *oldWagon) { w.Status = "stopped" }, err: client.ErrUnseenField},
		"a counter in an array is added to":          {change: func(w *oldWagon) { w.Parts[3].Spare.Add(-4) }, err: client.ErrBadRequest},
	} {
		sent := make(chan string, 1)
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPatch {
				sent <- string(body)
			}
			io.WriteString(w, read)
		}))
		depot, _ := client.New(server.URL, client.Options{})
		_, err := client.UpdateDoc(context.Background(), depot, "k", func(w *oldWagon) error { c.change(w); return nil })
		server.Close()
		close(sent)
		if got := <-sent; got != c.sends || !errors.Is(err, c.err) {
			t.Errorf("%s: sent %s, and returned %v; want %s and %v", name, got, err, c.sends, c.err)
		}
	}
}
