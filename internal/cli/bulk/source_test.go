package bulk

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

func byKey(t *testing.T, template string) Options {
	opts := Options{Parallel: 4, Key: &KeyTemplate{}}
	must(t, opts.Key.UnmarshalText([]byte(template)))
	return opts
}

func TestNothingInARecordIsDroppedInSilence(t *testing.T) {
	exported, keyed := parallel, byKey(t, "part/{id}")
	for _, c := range []struct {
		opts         Options
		record, want string
	}{
		{exported, `{"key":"a","value":"120","unit":"km"}`, `"unit" would be dropped`},
		{exported, `{"key":"a","value":"first","value":"second"}`, `"value" is there twice`},
		{exported, `{"key":"a","value":"first","valu\u0065":null}`, `"value" is there twice`},
		{exported, `{"key":"a","value":"x","Key":"b"}`, `"key" is there twice`},
		{exported, `{"key":"a","value":"x","doc":{}}`, "needs one of"},
		{exported, `{"key":7,"value":"x"}`, `"key" must be a string`},
		{exported, `{"key":"a","doc":{"n":{"\u0024inc":1}}}`, "begins with $"},
		{keyed, `{"id":"a","n":1,"n":2}`, `"n" is there twice`},
		{keyed, `{"id":"a","n":{"m":1,"m":2}}`, "duplicate"},
		{keyed, `{"id":"a","n":"\ud83d"}`, "surrogate"},
		{keyed, `{"ID":"a"}`, "missing"},
		{keyed, `{"id":null}`, "empty"},
		{keyed, `{"id":["a"]}`, "a string or a number"},
		{keyed, "id,n\n,1", `line 2: the key needs "id", which is empty`},
		{keyed, "id,n\na ,1", "spaces around it"},
		{keyed, "id,n\na,1\nb,1\na,2", `line 4: the key "part/a" is a duplicate: line 2 has it too`},
		{keyed, "id,kind,n\na,pad,1\nGrand Total,,\"£1,200.50\"\n", `line 3: "Grand Total" and numbers look like a row of totals`},
		{keyed, "\xff\xfei\x00d\x00\n\x00a\x00\x3d\xd8\n\x00", "line 2: it has U+FFFD"},
		{keyed, "\xff\xfei\x00d\x00\n\x00a\x00b", "line 2: it has U+FFFD"},
		{exported, "id,n\na,1", "give --key"},
	} {
		input := source{opts: c.opts, reject: (&importer{}).rejectBad}
		if err := input.readChunks(strings.NewReader(c.record), func([]line) bool { return true }); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %s", c.record, err, c.want)
		}
	}
}

func TestNullFieldsAreCounted(t *testing.T) {
	depot := startMember(t).client(t)
	lines := []string{`{"Key":"a","Value":"null","doc":null}`, `{"key":"b","doc":{"in":{"x":null,"y":"$5"},"list":[null,{"$a":null}],"z":null}}`}
	mustImport(t, depot, lines, parallel, Tally{Imported: 2, Nulls: 2, FirstNull: `"/in/x" on line 2`})
	wantExport(t, depot, []string{`{"key":"a","value":"null"}`, `{"key":"b","doc":{"in":{"y":"$5"},"list":[null,{"$a":null}]}}`})
}

func TestAValueIsSkippedThoughItIsEscapedAnotherWay(t *testing.T) {
	depot := startMember(t).client(t)
	mustImport(t, depot, []string{`{"key":"a","doc":{"by":"Zoë","list":[{"x":1,"y":2}]}}`}, parallel, Tally{Imported: 1})
	mustImport(t, depot, []string{`{"key":"a","doc":{"by":"Zo\u00eb","list":[{"y":2,"x":1}]}}`}, parallel, Tally{Skipped: 1})
}

func TestEqualSiblingsOnOneLineOfAnArrayAreAllKept(t *testing.T) {
	depot, twins := startMember(t).client(t), slices.Repeat([]string{`{"key":"k","value":"same"}`}, 3)
	array := []string{"[" + strings.Join(twins, ",") + "]"}
	for range 2 {
		mustImport(t, depot, array, parallel, Tally{Imported: 3})
		mustImport(t, depot, array, parallel, Tally{Skipped: 3})
		wantExport(t, depot, twins)
		deleteAll(t, depot)
	}
}

func TestAFirstLoadOfRowsLooksNothingUpAndASecondWritesNothing(t *testing.T) {
	m := startMember(t)
	api := m.API
	var reads atomic.Int64
	m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && r.URL.Path != "/v1/status" || r.URL.Path == "/v1/read" {
			reads.Add(1)
		}
		api.ServeHTTP(w, r)
	})
	depot, rows, want := m.client(t), []string{"id,km"}, []string{`{"key":"other","doc":{}}`}
	mustImport(t, depot, want, parallel, Tally{Imported: 1})
	for i := range 1500 {
		rows, want = append(rows, fmt.Sprintf("%d,%d", i, i)), append(want, fmt.Sprintf(`{"key":"part/%d","doc":{"id":"%[1]d","km":%[1]d}}`, i))
	}
	opts := byKey(t, "part/{id}")
	opts.Numbers = []string{"km"}
	reads.Store(0)
	if mustImport(t, depot, rows[:1200], opts, Tally{Imported: 1199, CutAt: 1200}); reads.Load() != 1 {
		t.Errorf("a first load made %d reads", reads.Load())
	}
	mustImport(t, depot, rows, opts, Tally{Imported: 301, Skipped: 1199, CutAt: 1501})
	wantExport(t, depot, want)
}

func TestAFirstLoadOfRowsSparesWhatACrewWritesMeanwhile(t *testing.T) {
	m := startMember(t)
	api, crew := m.API, m.client(t)
	var written atomic.Bool
	m.API = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/batch" && !written.Swap(true) {
			_, _ = crew.Patch(r.Context(), "a", json.RawMessage(`{"n":{"$inc":5}}`), "")
		}
		api.ServeHTTP(w, r)
	})
	mustImport(t, m.client(t), []string{`{"id":"a","n":1}`, `{"id":7,"n":2}`}, byKey(t, "{id}"), Tally{Imported: 2, Counters: 1})
	wantExport(t, crew, []string{`{"key":"a","doc":{"id":"a","n":5}}`, `{"key":"7","doc":{"id":7,"n":2}}`})
}

func TestADryRunWritesNothingAndTalliesAsARealOne(t *testing.T) {
	depot := startMember(t).client(t)
	held := []string{`{"key":"same","value":"1"}`, `{"key":"other","value":"1"}`, `{"key":"d","doc":{"a":1}}`}
	mustImport(t, depot, held, parallel, Tally{Imported: 3})
	lines := []string{held[0], `{"key":"other","value":"2"}`, `{"key":"d","doc":{"a":2}}`, `{"key":"e","doc":{"a":1}}`, `{"key":"e","doc":{"b":1}}`}
	want := Tally{Imported: 4, Skipped: 1, Conflicts: 2}
	got, err := Import(t.Context(), depot, file(slices.Concat([]string{"{}"}, lines, []string{"oops"})), Options{Parallel: 4, DryRun: true})
	if got != want || err == nil || !strings.Contains(err.Error(), "line 1: ") || !strings.Contains(err.Error(), "line 7: ") {
		t.Errorf("got %+v and %v", got, err)
	}
	wantExport(t, depot, held)
	mustImport(t, depot, lines, parallel, want)
}

func TestRejectsHaveWhatIsBadAndWhatThereIsNoRoomFor(t *testing.T) {
	depot, crowd := startMember(t).client(t), slices.Repeat([]string{`{"key":"crowded","value":"v"}`}, 17)
	var rejects strings.Builder
	lines := slices.Concat([]string{`{"key":"cut","value":`, "Zo\xeb"}, crowd)
	mustImport(t, depot, lines, Options{Parallel: 4, Rejects: &rejects}, Tally{Imported: 16, Rejected: 3})
	wantExport(t, depot, crowd[1:])
	var got []string
	for text := range strings.Lines(rejects.String()) {
		var entry struct {
			Line        int
			Error, Text string
			Binary      []byte `json:"text_base64"`
		}
		must(t, json.Unmarshal([]byte(text), &entry))
		got = append(got, fmt.Sprint(entry.Line, " ", entry.Text+string(entry.Binary), " ", entry.Error != ""))
	}
	if want := []string{"1 " + lines[0] + " true", "2 Zo\xeb true", "19 " + crowd[0] + " true"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestEveryKeyIsRememberedAsTheTableGrows(t *testing.T) {
	const keys = 20_000
	seen, err := newSeenKeys()
	must(t, err)
	defer seen.close()
	for i := range int64(2 * keys) {
		if earlier, err := seen.add(fmt.Sprint(i%keys), i+1); err != nil || earlier != max(0, i+1-keys) {
			t.Fatalf("line %d: got %d and %v", i+1, earlier, err)
		}
	}
}
