package bulk

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"depotledger.example/depot/client"
)

var parallel = Options{Parallel: 4}

func wagons(n int) (lines []string) {
	for i := range n {
		lines = append(lines, fmt.Sprintf(`{"key":"wagon/%05d","value":"exam %d"}`, i, i))
	}
	return lines
}

func file(lines []string) io.Reader { return strings.NewReader(strings.Join(lines, "\n")) }

func mustImport(t *testing.T, depot *client.Client, lines []string, opts Options, want Tally) {
	t.Helper()
	if got, err := Import(t.Context(), depot, file(lines), opts); err != nil || got != want {
		t.Fatalf("import: %+v, %v; want %+v", got, err, want)
	}
}

func wantExport(t *testing.T, depot *client.Client, want []string) {
	t.Helper()
	var out bytes.Buffer
	_, err := Export(t.Context(), depot, "", &out)
	must(t, err)
	got := strings.Split(strings.TrimSuffix(out.String(), "\n"), "\n")
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Fatalf("exported %d lines, want %d:\n%.500s", len(got), len(want), out.String())
	}
}

func TestEverySiblingRoundTrips(t *testing.T) {
	depot := startMember(t).client(t)
	lines := append(wagons(999), // The siblings straddle the end of a chunk.
		`{"key":"x/conflict","value":"york"}`, `{"key":"x/conflict","value":"leeds"}`,
		`{"key":"x/twins","value":"same"}`, `{"key":"x/twins","value":"same"}`, `{"key":"x/twins","value":"same"}`,
		`{"key":"x/empty","value":""}`, `{"key":"x/binary","value_base64":"/wD+"}`, `{"key":"x//../é ?#%","value":"<&>\n"}`,
		`{"key":"x/swollen/1","value":"`+strings.Repeat(`\u0000`, client.MaxValueBytes)+`"}`,
		`{"key":"x/swollen/2","value":"`+strings.Repeat(`\u0001`, client.MaxValueBytes/2)+`"}`)
	mustImport(t, depot, lines, parallel, Tally{Imported: int64(len(lines))})
	mustImport(t, depot, lines, parallel, Tally{Skipped: int64(len(lines))})
	wantExport(t, depot, lines)
}

func TestASecondRunFinishesWithoutTheReplicaRememberingTheFirst(t *testing.T) {
	for _, order := range []string{"sorted", "shuffled"} {
		t.Run(order, func(t *testing.T) {
			m := startMember(t)
			api := m.API
			m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				r.Header.Del("Idempotency-Key") // as if ten minutes had passed
				api.ServeHTTP(w, r)
			})
			depot, lines := m.client(t), wagons(2200)
			if order == "shuffled" {
				rand.New(rand.NewPCG(1, 2)).Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
			}
			mustImport(t, depot, lines[:1300], parallel, Tally{Imported: 1300})
			mustImport(t, depot, lines, parallel, Tally{Imported: 900, Skipped: 1300})
			wantExport(t, depot, lines)
		})
	}
}

func TestABatchLeftInFlightByAKilledRunIsNotDoubled(t *testing.T) {
	// The second run's requests are: is the replica empty, a scan, a read of the first key, the batch.
	for landsBefore := 1; landsBefore <= 4; landsBefore++ {
		t.Run(fmt.Sprint("lands before request ", landsBefore), func(t *testing.T) {
			m := startMember(t)
			api, lines, other := m.API, wagons(50), `{"key":"other","value":"v"}`
			mustImport(t, m.client(t), []string{other}, parallel, Tally{Imported: 1})

			ctx, kill := context.WithCancel(t.Context())
			inFlight := make(chan *http.Request, 1)
			m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.Method != http.MethodPost {
					api.ServeHTTP(w, r)
					return
				}
				body, _ := io.ReadAll(r.Body)
				held := r.Clone(t.Context())
				held.Body = io.NopCloser(bytes.NewReader(body))
				inFlight <- held
				kill()
			})
			if _, err := Import(ctx, m.client(t), file(lines), parallel); err == nil {
				t.Fatal("the killed run succeeded")
			}

			var mu sync.Mutex
			requests := 0
			m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				mu.Lock()
				if requests++; requests == landsBefore {
					api.ServeHTTP(httptest.NewRecorder(), <-inFlight)
				}
				mu.Unlock()
				api.ServeHTTP(w, r)
			})
			depot := m.client(t)
			_, err := Import(t.Context(), depot, file(lines), parallel)
			must(t, err)
			if len(inFlight) > 0 {
				t.Fatal("the first run's batch never landed")
			}
			wantExport(t, depot, append(lines, other))
		})
	}
}

func TestWhatWasDeletedCanBeImportedAgainAtOnce(t *testing.T) {
	depot, lines := startMember(t).client(t), wagons(3)
	mustImport(t, depot, lines, parallel, Tally{Imported: 3})
	for item, err := range depot.Scan(t.Context(), client.Query{}) {
		must(t, err)
		_, err = depot.Delete(t.Context(), item.Key, item.Context)
		must(t, err)
	}
	mustImport(t, depot, lines, parallel, Tally{Imported: 3})
	wantExport(t, depot, lines)
}

func TestAnotherValueIsNeverReplaced(t *testing.T) {
	depot := startMember(t).client(t)
	crews, files := `{"key":"k","value":"the crew's"}`, `{"key":"k","value":"the file's"}`
	mustImport(t, depot, []string{crews}, parallel, Tally{Imported: 1})
	mustImport(t, depot, []string{files}, Options{Parallel: 1, SkipExisting: true}, Tally{Skipped: 1})
	mustImport(t, depot, []string{files}, parallel, Tally{Imported: 1, Conflicts: 1})
	wantExport(t, depot, []string{crews, files})
}

func TestACountIsNeverAddedToACounter(t *testing.T) {
	depot := startMember(t).client(t)
	_, err := depot.Patch(t.Context(), "k", map[string]any{"a/b": map[string]any{"n": client.Inc(8)}, "trips": client.Inc(2)}, "")
	must(t, err)
	mustImport(t, depot, []string{`{"key":"k","doc":{"a/b":{"n":3},"trips":2}}`}, parallel, Tally{Skipped: 1, Counters: 1})
	mustImport(t, depot, []string{`{"key":"k","doc":{"a/b":{"n":8,"note":"<1.0>"},"trips":2}}`}, parallel, Tally{Imported: 1})
	wantExport(t, depot, []string{`{"key":"k","doc":{"a/b":{"n":8,"note":"<1.0>"},"trips":2}}`})
}

func TestABadLineIsNamed(t *testing.T) {
	for _, bad := range []string{
		`pad replaced`, `{"key":"k"}`, `{"value":"v"}`, `{"key":"k","value":null}`, `{"key":"a\nb","value":"v"}`,
		`{"key":"k","value":"v","value_base64":"dg=="}`, `{"key":"k","value_base64":"!"}`, "{\"key\":\"k\",\"value\":\"\xff\"}",
		`{"key":"k","value":"` + strings.Repeat("v", client.MaxValueBytes+1) + `"}`, strings.Repeat(" ", maxLineBytes+1),
	} {
		var good []line
		err := readChunks(file([]string{`{"key":"a","value":{"km": 1}}`, "", bad, `{"key":"b","value":"v"}`}), func(chunk []line) bool {
			good = append(good, chunk...)
			return true
		})
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || len(good) != 1 || string(good[0].value) != `{"km": 1}` {
			t.Errorf("%.40q: got %v after %d good lines", bad, err, len(good))
		}
	}
}
