package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"depotledger.example/depot/client"
)

// These tests are of imports among crews' edits, and under schemas.

func ofK(docs ...string) (lines []string) {
	for _, doc := range docs {
		lines = append(lines, `{"key":"k","doc":`+doc+`}`)
	}
	return lines
}

func patchK(t *testing.T, depot *client.Client, patch string, seen client.Context) {
	t.Helper()
	_, err := depot.Patch(t.Context(), "k", json.RawMessage(patch), seen)
	must(t, err)
}

func readK(t *testing.T, depot *client.Client) client.Document {
	t.Helper()
	doc, err := depot.GetDoc(t.Context(), "k")
	must(t, err)
	return doc
}

func TestAReadingWithMaxOrMinIsLeftAlone(t *testing.T) {
	depot := startMember(t).client(t)
	patchK(t, depot, `{"km":{"$max":130},"pad":{"mm":{"$min":9}},"at":{"$max":"2027"}}`, "")
	for _, doc := range []string{`{"km":1300,"pad":{"mm":1},"at":"2072"}`, `{"km":12.5,"pad":{"mm":10},"at":"2026"}`} {
		mustImport(t, depot, ofK(doc), parallel, Tally{Skipped: 1, Extremes: 3})
	}
	wantExport(t, depot, ofK(`{"at":"2027","km":130,"pad":{"mm":9}}`))
}

func TestAFieldThatIsThereAlreadyIsNotWrittenAgain(t *testing.T) {
	depot := startMember(t).client(t)
	mustImport(t, depot, ofK(`{"wagon":21,"pad":{"status":"fit"}}`), parallel, Tally{Imported: 1})
	seen := readK(t, depot).Context
	mustImport(t, depot, ofK(`{"wagon":21,"pad":{"status":"fit","price":7},"tags":{}}`), parallel, Tally{Imported: 1})
	patchK(t, depot, `{"wagon":null,"pad":{"status":"cracked"}}`, seen)
	wantExport(t, depot, ofK(`{"pad":{"price":7,"status":"cracked"},"tags":{}}`))
}

func TestACellThatWasStoredWithoutItsCRsIsThereAlready(t *testing.T) {
	depot := startMember(t).client(t)
	opts := Options{Parallel: 1, Key: &KeyTemplate{}}
	must(t, opts.Key.UnmarshalText([]byte("{id}")))
	patchK(t, depot, `{"id":"k","note":"worn\nC:\\r\\n"}`, "")
	const row = "k,\"worn\r\nC:\\r\\n\""
	for _, opts.SkipExisting = range []bool{true, false} {
		mustImport(t, depot, []string{"id,note", row}, opts, Tally{Skipped: 1})
	}
	for _, want := range []Tally{{Imported: 1}, {Skipped: 1}} {
		mustImport(t, depot, []string{"id,note,plan", row + ",\"a\r\nb\""}, opts, want)
	}
	wantExport(t, depot, ofK(`{"id":"k","note":"worn\nC:\\r\\n","plan":"a\r\nb"}`))
	mustImport(t, depot, []string{`{"id":"k","note":"worn\r\nC:\\r\\n"}`}, opts, Tally{Imported: 1, Conflicts: 1}) // JSON is compared exactly
}

func TestSkipExistingReopensNoConflict(t *testing.T) {
	depot := startMember(t).client(t)
	lines := append(ofK(`{"kind":"hopper"}`, `{"status":"fit"}`, `{"status":"stopped"}`), `{"key":"v","value":"open"}`, `{"key":"v","value":"closed"}`)
	mustImport(t, depot, lines, parallel, Tally{Imported: 5})
	patchK(t, depot, `{"status":"stopped"}`, readK(t, depot).Context)
	_, err := depot.Modify(t.Context(), "v", func(client.Item) ([]byte, error) { return []byte("closed"), nil })
	must(t, err)
	mustImport(t, depot, lines, Options{Parallel: 1, SkipExisting: true, Rejects: io.Discard}, Tally{Skipped: 3, Rejected: 2})
	wantExport(t, depot, append(ofK(`{"kind":"hopper","status":"stopped"}`), lines[4]))
}

func withSchema(t *testing.T) *client.Client {
	depot := startMember(t).client(t)
	_, err := depot.PutSchema(t.Context(), client.Schema{Name: "parts", Prefix: "k", Schema: json.RawMessage(`{"properties":{"km":{"type":"number"}}}`)})
	must(t, err)
	return depot
}

func TestARejectedRecordLeavesNothing(t *testing.T) {
	depot, opts := withSchema(t), Options{Parallel: 1, Rejects: io.Discard}
	mustImport(t, depot, ofK(`{"km":"1,200"}`, `{"km":"1,300"}`), opts, Tally{Rejected: 2})
	if readK(t, depot).Exists() {
		t.Error("it made a document")
	}
	patchK(t, depot, `{"km":900}`, "")
	seen := readK(t, depot).Context
	mustImport(t, depot, ofK(`{"km":"1,400"}`), opts, Tally{Rejected: 1})
	_, err := depot.DeleteDoc(t.Context(), "k", seen)
	if must(t, err); readK(t, depot).Exists() {
		t.Error("the document has outlived its delete")
	}
}

func TestASchemaIsNotAskedAboutNulls(t *testing.T) {
	depot, lines := withSchema(t), []string{`{"key":"k1","doc":{"km":null}}`, `{"key":"k2","doc":{"km":"far"}}`}
	for _, dry := range []bool{true, false} {
		tally, err := Import(t.Context(), depot, file(lines), Options{Parallel: 1, Rejects: io.Discard, DryRun: dry})
		if err != nil || tally.Imported != 1 || tally.Rejected != 1 {
			t.Errorf("import: %+v, %v", tally, err)
		}
	}
}

func TestNothingIsImportedWhileTheMemberIsBehind(t *testing.T) {
	lines := ofK(`{"count":10}`)
	for current := range int32(3) { // how many of its answers come before it is cut off
		m := startMember(t)
		api := m.API
		var answers atomic.Int32
		var saidBehind, caughtUp atomic.Bool
		m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if caughtUp.CompareAndSwap(false, saidBehind.Load() && r.URL.RequestURI() == "/v1/status"); answers.Add(1) > current && !caughtUp.Load() {
				saidBehind.Store(true)
				w = saysBehind{w}
			}
			api.ServeHTTP(w, r)
		})
		depot := m.client(t)
		if _, err := Import(t.Context(), depot, file(lines), parallel); !errors.Is(err, ErrBehind) || readK(t, depot).Exists() {
			t.Errorf("it returned %v", err)
		}
		mustImport(t, depot, lines, Options{Parallel: 1, BehindFor: time.Hour}, Tally{Imported: 1})
	}
}

type saysBehind struct{ http.ResponseWriter }

func (w saysBehind) WriteHeader(status int) {
	w.Header().Set("Depot-Behind", "60")
	w.ResponseWriter.WriteHeader(status)
}

func TestAFullDocumentRoundTrips(t *testing.T) {
	depot, entries := startMember(t).client(t), 0
	for atOnce := 1024; atOnce > 0; {
		log := map[string]string{}
		for range atOnce {
			log[fmt.Sprint(entries)], entries = strings.Repeat("x", 300), entries+1
		}
		if _, err := depot.Patch(t.Context(), "k", map[string]any{"log": log}, ""); errors.Is(err, client.ErrTooLarge) {
			atOnce /= 2
		} else {
			must(t, err)
		}
	}
	var out strings.Builder
	_, err := Export(t.Context(), depot, "", &out)
	must(t, err)
	other := startMember(t).client(t)
	mustImport(t, other, strings.Fields(out.String()), parallel, Tally{Imported: 2})
	if string(readK(t, other).Doc) != string(readK(t, depot).Doc) {
		t.Error("the documents differ")
	}
}
