package bulk

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	jsonpatch "github.com/evanphx/json-patch/v5"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/document"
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
	text := regexp.MustCompile(`,"increments":"[^"]+"`).ReplaceAllString(out.String(), "") // whose dots are random
	got := strings.Split(strings.TrimSuffix(text, "\n"), "\n")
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

func TestASecondRunLooksUpMoreThanOneReadCanHold(t *testing.T) {
	depot := startMember(t).client(t)
	var small, large []string
	for i := range 20 {
		small = append(small, fmt.Sprintf(`{"key":"photo/%d","value":"to come"}`, i))
		large = append(large, fmt.Sprintf(`{"key":"photo/%d","value":"%s"}`, i, strings.Repeat("v", client.MaxValueBytes)))
	}
	mustImport(t, depot, large, parallel, Tally{Imported: 20})
	mustImport(t, depot, small, Options{Parallel: 1, SkipExisting: true}, Tally{Skipped: 20})
}

func TestABatchLeftInFlightByAKilledRunIsNotDoubled(t *testing.T) {
	// The second run's requests are: is the replica empty, the lookup, is the name taken, the batch.
	for landsBefore := 1; landsBefore <= 4; landsBefore++ {
		t.Run(fmt.Sprint("lands before request ", landsBefore), func(t *testing.T) {
			m := startMember(t)
			api, lines, other := m.API, wagons(50), `{"key":"other","value":"v"}`
			mustImport(t, m.client(t), []string{other}, parallel, Tally{Imported: 1})

			ctx, kill := context.WithCancel(t.Context())
			inFlight := make(chan *http.Request, 1)
			m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/v1/batch" {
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

func TestAnImportThatStopsSaysWhetherABatchIsInDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		unanswered         string // the method of the first chunk's request that hangs
		interrupt, inDoubt bool
	}{
		"interrupted in a batch":     {http.MethodPost, true, true},
		"interrupted before a batch": {http.MethodPut, true, false},
		"another chunk is refused":   {http.MethodPost, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, interrupt := context.WithCancel(t.Context())
			defer interrupt()
			m, hung := startMember(t), make(chan struct{})
			api := m.API
			m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch {
				case r.URL.Path == "/v1/kv/wagon/01000":
					if <-hung; c.interrupt {
						interrupt()
					}
					w.WriteHeader(http.StatusForbidden)
				case r.Method == c.unanswered:
					io.Copy(io.Discard, r.Body)
					close(hung)
					<-r.Context().Done()
				default:
					api.ServeHTTP(w, r)
				}
			})
			_, err := Import(ctx, m.client(t), file(wagons(1001)), parallel)
			if err == nil || errors.Is(err, client.ErrOutcomeUnknown) != c.inDoubt || errors.Is(err, context.Canceled) != c.interrupt {
				t.Errorf("got %v", err)
			}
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

func deleteAll(t *testing.T, depot *client.Client) {
	for item, err := range depot.Scan(t.Context(), client.Query{}) {
		if err == nil {
			_, err = depot.Delete(t.Context(), item.Key, item.Context)
		}
		if err != nil {
			t.Error(err)
		}
	}
}

func TestSiblingsThatWereDeletedCanBeImportedAgainAtOnce(t *testing.T) {
	depot := startMember(t).client(t)
	lines := []string{`{"key":"k","value":"same"}`, `{"key":"k","value":"same"}`, `{"key":"k","value":"other"}`}
	for _, skip := range []bool{false, false, true} {
		mustImport(t, depot, lines, Options{Parallel: 1, SkipExisting: skip}, Tally{Imported: 3})
		wantExport(t, depot, lines)
		deleteAll(t, depot)
	}
}

func TestOneRunDoesNotBringBackWhatACrewDeletesBeforeTheAnswerComes(t *testing.T) {
	for _, answer := range []string{"slow", "lost"} {
		t.Run(answer, func(t *testing.T) {
			m := startMember(t)
			api, crew := m.API, m.client(t)
			var answered atomic.Bool
			m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path != "/v1/batch" || answered.Swap(true) {
					api.ServeHTTP(w, r)
					return
				}
				held := httptest.NewRecorder()
				api.ServeHTTP(held, r)
				deleteAll(t, crew)
				if answer == "lost" {
					panic(http.ErrAbortHandler)
				}
				w.Write(held.Body.Bytes())
			})
			mustImport(t, m.client(t), wagons(3), parallel, Tally{Imported: 3})
			wantExport(t, crew, []string{""})
		})
	}
}

func TestAnImportIsRightThoughAProxyDropsConditions(t *testing.T) {
	m := startMember(t)
	api := m.API
	m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("If-Match")
		api.ServeHTTP(w, r)
	})
	depot := m.client(t)
	_, err := Import(t.Context(), depot, file(wagons(3)), parallel)
	must(t, err)
	wantExport(t, depot, wagons(3))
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

func TestACountIsNeverAddedToACounterThatIsInConflict(t *testing.T) {
	depot := startMember(t).client(t)
	empty, err := depot.Patch(t.Context(), "k", struct{}{}, "")
	must(t, err)
	for _, patch := range []string{`{"pads":{"$inc":12},"bin":{"n":{"$inc":12}},"plain":12}`, `{"pads":"not counted","bin":"gone","plain":"none"}`} {
		_, err := depot.Patch(t.Context(), "k", json.RawMessage(patch), empty.Context)
		must(t, err)
	}
	mustImport(t, depot, []string{`{"key":"k","doc":{"pads":10,"bin":{"n":10},"plain":10}}`}, parallel, Tally{Imported: 1, Conflicts: 1, Counters: 2})
	var want []string
	for _, doc := range []string{`{}`, `{"pads":12}`, `{"pads":"not counted"}`, `{"bin":{"n":12}}`, `{"bin":"gone"}`, `{"plain":12}`, `{"plain":"none"}`, `{"plain":10}`} {
		want = append(want, `{"key":"k","doc":`+doc+`}`)
	}
	wantExport(t, depot, want)
}

func TestABadLineIsNamed(t *testing.T) {
	for _, bad := range []string{
		`pad replaced`, `{"key":"k"}`, `{"value":"v"}`, `{"key":"k","value":null}`, `{"key":"a\nb","value":"v"}`,
		`{"key":"k","value":"v","value_base64":"dg=="}`, `{"key":"k","value_base64":"!"}`, "{\"key\":\"k\",\"value\":\"\xff\"}",
		`{"key":"k","doc":{"a":1,"a":2}}`, `{"key":"k\ud800","value":"v"}`, `{"key":"k","value":"v\udc00"}`,
		`{"key":"k","value":"` + strings.Repeat("v", client.MaxValueBytes+1) + `"}`, strings.Repeat(" ", maxLineBytes+1),
	} {
		var good []line
		input := source{reject: (&importer{}).rejectBad}
		err := input.readChunks(file([]string{`{"key":"a","value":{"km": 1}}`, "", bad, `{"key":"b","value":"v"}`}), func(chunk []line) bool {
			good = append(good, chunk...)
			return true
		})
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || len(good) != 1 || string(good[0].value) != `{"km": 1}` {
			t.Errorf("%.40q: got %v after %d good lines", bad, err, len(good))
		}
	}
}

func TestSkipExistingKnowsTheValuesOfOtherChunks(t *testing.T) {
	first := []string{`{"key":"a","value":"pad replaced"}`, `{"key":"a","doc":{"pads":"new"}}`, `{"key":"edited","value":"1"}`, `{"key":"edited","doc":{"a":1}}`}
	last := []string{`{"key":"a","value":"cracked axle"}`, `{"key":"a","doc":{"axle":"cracked"}}`, `{"key":"edited","value":"2"}`, `{"key":"edited","doc":{"b":2}}`}
	crews := []string{`{"key":"edited","value":"the crew's"}`, `{"key":"edited","doc":{"c":3}}`}
	for name, already := range map[string][]string{"neither": nil, "the first": first[:2], "the last": last[:2]} {
		t.Run("the member has "+name, func(t *testing.T) {
			depot, held := startMember(t).client(t), slices.Concat(crews, already)
			mustImport(t, depot, held, parallel, Tally{Imported: int64(len(held))})
			lines, opts := slices.Concat(first, wagons(1000), last), Options{Parallel: 1, SkipExisting: true, Rejects: io.Discard}
			if already != nil { // a crew may have removed the others
				mustImport(t, depot, lines, opts, Tally{Imported: 1000, Skipped: 6, Rejected: 2})
				wantExport(t, depot, slices.Concat(held, wagons(1000)))
				return
			}
			mustImport(t, depot, lines, opts, Tally{Imported: 1004, Skipped: 4})
			wantExport(t, depot, slices.Concat(crews, wagons(1000), []string{first[0], last[0], `{"key":"a","doc":{"axle":"cracked","pads":"new"}}`}))
		})
	}
}

func TestSkipExistingLooksUpKeysThoughTheMemberWasEmpty(t *testing.T) {
	m := startMember(t)
	api, crew := m.API, m.client(t)
	var once sync.Once
	m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/batch" {
			once.Do(func() { _, _ = crew.Put(r.Context(), "z", []byte("the crew's"), "") })
		}
		api.ServeHTTP(w, r)
	})
	mustImport(t, m.client(t), append(wagons(1000), `{"key":"z","value":"old"}`), Options{Parallel: 1, SkipExisting: true}, Tally{Imported: 1000, Skipped: 1})
	wantExport(t, crew, append(wagons(1000), `{"key":"z","value":"the crew's"}`))
}

func TestSkipExistingBringsNoRemovedFieldBack(t *testing.T) {
	const fit, bay = `{"status":"fit","parts":{"axle":true,"pad":true}}`, `{"status":"fit","bay":1}`
	const both = `{"bay":1,"parts":{"axle":true,"pad":true},"status":"fit"}`
	of := func(doc string) []string { return []string{`{"key":"k","doc":` + doc + `}`} }
	for name, c := range map[string]struct {
		held, removal, want string
		err                 error
	}{
		"a field was removed":   {both, `{"parts":{"pad":null}}`, `{"bay":1,"parts":{"axle":true},"status":"fit"}`, nil},
		"an object was emptied": {both, `{"parts":{"pad":null,"axle":null}}`, `{"bay":1,"parts":{},"status":"fit"}`, nil},
		"no line is there":      {`{}`, `{}`, `{}`, errPartlyThere},
		"one line is there":     {both, `{"bay":null}`, `{"parts":{"axle":true,"pad":true},"status":"fit"}`, errPartlyThere},
		"the other is there":    {bay, `{}`, `{"bay":1,"status":"fit"}`, errPartlyThere},
	} {
		for _, apart := range []int{0, 1000} {
			t.Run(fmt.Sprint(name, ", of lines ", apart, " apart"), func(t *testing.T) {
				depot := startMember(t).client(t)
				_, err := depot.Patch(t.Context(), "k", json.RawMessage(c.held), "")
				must(t, err)
				doc, err := depot.GetDoc(t.Context(), "k")
				must(t, err)
				_, err = depot.Patch(t.Context(), "k", json.RawMessage(c.removal), doc.Context)
				must(t, err)
				_, err = Import(t.Context(), depot, file(slices.Concat(of(fit), wagons(apart), of(bay))), Options{Parallel: 4, SkipExisting: true})
				if !errors.Is(err, c.err) {
					t.Errorf("it returned %v, want %v", err, c.err)
				}
				if doc, err = depot.GetDoc(t.Context(), "k"); err != nil || string(doc.Doc) != c.want {
					t.Errorf("got %s and %v, want %s", doc.Doc, err, c.want)
				}
			})
		}
	}
}

func TestAnImportGoesOnPastLinesThatThereIsNoRoomFor(t *testing.T) {
	depot := startMember(t).client(t)
	good := append(wagons(1200), `{"key":"a","doc":{"n":1}}`, `{"key":"z","doc":{"n":1}}`)
	crowd := slices.Repeat([]string{`{"key":"crowded","value":"v"}`}, 17)
	tally, err := Import(t.Context(), depot, file(slices.Concat(crowd, good[:1201], []string{`{"key":"stores","doc":` + fields("a", 4097) + `}`}, good[1201:])), parallel)
	if err == nil || !strings.Contains(err.Error(), "line 17, of crowded") || !strings.Contains(err.Error(), "line 1219, of stores") || tally.Imported != 1218 {
		t.Errorf("got %+v and %v", tally, err)
	}
	wantExport(t, depot, append(good, crowd[1:]...))
}

// fields returns an object of so many.
func fields(prefix string, n int) string {
	var members []string
	for i := range n {
		members = append(members, fmt.Sprintf(`"%s%04d":1`, prefix, i))
	}
	return "{" + strings.Join(members, ",") + "}"
}

// No one member can be made to hold documents past the limits, so its scan is stood in for.
func TestExportRefusesByNameWhatAnImportCouldNotWrite(t *testing.T) {
	half := `"` + strings.Repeat("x", client.MaxValueBytes/2) + `"`
	full, conflict := `{"set":`+fields("a", document.DocumentFieldsMax-1)+`}`, `"conflicts":[{"path":"/b","values":[{"value":%[1]s},{"value":[%[1]s]}]}]`
	m := member{API: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/kv" {
			io.WriteString(w, `{"items":[]}`)
			return
		}
		io.WriteString(w, `{"items":[{"key":"many","doc":`+fields("a", document.DocumentFieldsMax+1)+`},{"key":"large","doc":{"a":`+half+`,"b":`+half+`}},
			{"key":"many-with-a-conflict","doc":`+full+`,`+fmt.Sprintf(conflict, "1")+`},
			{"key":"large-with-a-conflict","doc":{},`+fmt.Sprintf(conflict, half)+`},{"key":"full","doc":`+full+`}]}`)
	})}
	var out strings.Builder
	_, err := Export(t.Context(), m.client(t), "", &out)
	for _, key := range []string{"many", "large", "many-with-a-conflict", "large-with-a-conflict"} {
		if err == nil || !strings.Contains(err.Error(), "the document "+key+" ") {
			t.Errorf("%s is not named: %v", key, err)
		}
	}
	depot, rest := startMember(t).client(t), strings.Fields(out.String())
	mustImport(t, depot, rest, parallel, Tally{Imported: 1 + document.DocumentFieldsMax/document.FieldsMax})
	wantExport(t, depot, rest)
	if got, err := depot.GetDoc(t.Context(), "full"); err != nil || !jsonpatch.Equal(got.Doc, []byte(full)) {
		t.Errorf("the full document came back as %.100s (%v)", got.Doc, err)
	}
}

// No one member can be made to hold siblings past its limits, so its scans are stood in for.
func TestEverySiblingThatExportWritesCanBeImported(t *testing.T) {
	list := func(n int, each func(i int) string) string {
		values := make([]string, n)
		for i := range values {
			values[i] = `{"value":` + each(i) + `}`
		}
		return "[" + strings.Join(values, ",") + "]"
	}
	siblings := func(n, bytes int) string {
		return `"siblings":` + list(n, func(int) string { return `"` + strings.Repeat("v", bytes) + `"` })
	}
	conflict := func(n int) string {
		return `"doc":{},"conflicts":[{"path":"/a","values":` + list(n, strconv.Itoa) + `}]`
	}
	for _, c := range []struct {
		scan, record string
		fits         bool
	}{
		{"/v1/kv", siblings(16, 1), true}, {"/v1/kv", siblings(17, 1), false},
		{"/v1/kv", siblings(8, 1<<20), true}, {"/v1/kv", siblings(9, 1<<20), false},
		{"/v1/docs", conflict(16), true}, {"/v1/docs", conflict(17), false},
	} {
		real := startMember(t)
		source := member{token: real.token, API: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == c.scan {
				w.Header().Set("Depot-Session", "s")
				io.WriteString(w, `{"items":[{"key":"crowded",`+c.record+`}]}`)
			} else {
				r.Header.Del("Depot-Session")
				real.API.ServeHTTP(w, r)
			}
		})}
		var out strings.Builder
		_, exportErr := Export(t.Context(), source.client(t), "", &out)
		tally, importErr := Import(t.Context(), real.client(t), file(strings.Fields(out.String())), parallel)
		if named := exportErr != nil && strings.Contains(exportErr.Error(), "crowded"); named == c.fits || (importErr == nil) != c.fits {
			t.Errorf("of %.60s…, %d bytes long, export says %v and import %v", c.record, len(c.record), exportErr, importErr)
		}
		if values := strings.Count(c.record, `"value":`); c.fits && tally.Imported < int64(values) {
			t.Errorf("of the %d values in %.60s…, import did %+v", values, c.record, tally)
		}
	}
}

// So it is when its lines are in two chunks, which are written at once.
func TestADocumentIsImportedThoughItIsMadeAfterItWasLookedUp(t *testing.T) {
	for name, c := range map[string]struct {
		crews, want string
		opts        Options
		tally       Tally
	}{
		"its fields are merged":  {`{"a":1,"b":2}`, `{"a":1,"b":2,"c":3}`, parallel, Tally{Imported: 1}},
		"its counter is spared":  {`{"a":{"$inc":5}}`, `{"a":5,"c":3}`, parallel, Tally{Imported: 1, Counters: 1}},
		"it is skipped if asked": {`{"a":2}`, `{"a":2}`, Options{Parallel: 1, SkipExisting: true}, Tally{Skipped: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			m := startMember(t)
			api, crew := m.API, m.client(t)
			var once sync.Once
			m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/batch" {
					once.Do(func() {
						if _, err := crew.Patch(r.Context(), "k", json.RawMessage(c.crews), ""); err != nil {
							t.Error(err)
						}
					})
				}
				api.ServeHTTP(w, r)
			})
			mustImport(t, m.client(t), []string{`{"key":"k","doc":{"a":1,"c":3}}`}, c.opts, c.tally)
			wantExport(t, crew, []string{`{"key":"k","doc":` + c.want + `}`})
		})
	}
}

// withCrew returns a client of m before each of whose batches, counted from 1, a crew acts.
func withCrew(t *testing.T, m member, act func(crew *client.Client, batch int) error) *client.Client {
	api, crew := m.API, m.client(t)
	var batches atomic.Int32
	m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/batch" {
			if err := act(crew, int(batches.Add(1))); err != nil {
				t.Error(err)
			}
		}
		api.ServeHTTP(w, r)
	})
	return m.client(t)
}

func TestACounterIsSparedThoughItIsMadeAfterItsDocumentWasLookedUp(t *testing.T) {
	const bay, pads = `{"key":"k","doc":{"bay":1}}`, `{"key":"k","doc":{"pads":800}}`
	for name, c := range map[string]struct {
		lines   []string
		batches int // the empty patch, and one for each line that is lacking; or the first line of a new document
		opts    Options
		want    string
		tally   Tally
	}{
		"one line":      {[]string{pads}, 2, parallel, `{"bay":1,"pads":5}`, Tally{Skipped: 1, Counters: 1}},
		"a later line":  {[]string{`{"key":"k","doc":{"a":1}}`, pads}, 3, parallel, `{"a":1,"bay":1,"pads":5}`, Tally{Imported: 1, Skipped: 1, Counters: 1}},
		"skip existing": {[]string{bay, `{"key":"k","doc":{"a":1}}`}, 1, Options{Parallel: 1, SkipExisting: true}, `{"pads":5}`, Tally{Skipped: 2}},
	} {
		for before := 1; before <= c.batches; before++ {
			t.Run(fmt.Sprint(name, ", before batch ", before), func(t *testing.T) {
				m := startMember(t)
				if !c.opts.SkipExisting { // which would write no batch for a document that exists
					mustImport(t, m.client(t), []string{bay}, parallel, Tally{Imported: 1})
				}
				depot := withCrew(t, m, func(crew *client.Client, batch int) (err error) {
					if batch == before {
						_, err = crew.Patch(t.Context(), "k", json.RawMessage(`{"pads":{"$inc":5}}`), "")
					}
					return err
				})
				mustImport(t, depot, c.lines, c.opts, c.tally)
				wantExport(t, depot, []string{`{"key":"k","doc":` + c.want + `}`})
			})
		}
	}
}

func TestAValueIsSkippedThoughItIsMadeAfterItsKeyWasLookedUp(t *testing.T) {
	depot := withCrew(t, startMember(t), func(crew *client.Client, batch int) (err error) {
		if batch == 1 {
			_, err = crew.Put(t.Context(), "k", []byte("the crew's"), "")
		}
		return err
	})
	lines := append(wagons(2), `{"key":"k","value":"one"}`, `{"key":"k","value":"two"}`)
	mustImport(t, depot, lines, Options{Parallel: 1, SkipExisting: true}, Tally{Imported: 2, Skipped: 2})
	wantExport(t, depot, append(wagons(2), `{"key":"k","value":"the crew's"}`))
}

func TestADocumentThatNeverStopsChangingIsNamedAndHoldsUpNoOther(t *testing.T) {
	depot := withCrew(t, startMember(t), func(crew *client.Client, _ int) error {
		_, err := crew.Patch(t.Context(), "busy", json.RawMessage(`{"n":{"$inc":1}}`), "")
		return err
	})
	lines := []string{`{"key":"busy","doc":{"a":1}}`, `{"key":"quiet","doc":{"a":1}}`}
	tally, err := Import(t.Context(), depot, file(lines), parallel)
	if tally.Imported != 1 || !errors.Is(err, errBusy) || !strings.Contains(err.Error(), "of busy") {
		t.Errorf("import: %+v, %v", tally, err)
	}
}

func TestALineThatMayBeDeletedIsRejected(t *testing.T) {
	var l line
	err := l.parseExported([]byte(`{"key":"k","value":"old","may_be_deleted":true,"note":"why"}`))
	if err == nil || !strings.Contains(err.Error(), "may have deleted") {
		t.Errorf("got %v", err)
	}
}

func TestDocumentsThatExistAreFoundAfterThousandsThatWereNew(t *testing.T) {
	depot := startMember(t).client(t)
	var lines []string
	for i := range 3 * client.MaxBatchOps {
		lines = append(lines, fmt.Sprintf(`{"key":"%d","doc":{"a":1}}`, i))
	}
	for key, patch := range map[string]string{"2500": `{"a":1}`, "2501": `{"a":2}`, "2502": `{"a":{"$inc":5}}`, "2503": `{"b":2}`} {
		_, err := depot.Patch(t.Context(), key, json.RawMessage(patch), "")
		must(t, err)
	}
	mustImport(t, depot, lines, Options{Parallel: 1}, Tally{Imported: 2998, Skipped: 2, Conflicts: 1, Counters: 1})
	for key, want := range map[string]string{"2499": `{"a":1}`, "2501": `{}`, "2502": `{"a":5}`, "2503": `{"a":1,"b":2}`} {
		if doc, err := depot.GetDoc(t.Context(), key); err != nil || string(doc.Doc) != want {
			t.Errorf("%s is %s, want %s: %v", key, doc.Doc, want, err)
		}
	}
}
