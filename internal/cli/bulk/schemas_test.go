package bulk

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"depotledger.example/depot/client"
)

func TestADryRunListsTheLinesThatASchemaThenRefuses(t *testing.T) {
	depot := startMember(t).client(t)
	doc := func(key, fields string) string { return fmt.Sprintf(`{"key":%q,"doc":{%s}}`, key, fields) }
	mustImport(t, depot, []string{doc("p/held", `"kind":"pad"`), doc("p/mended", `"km":1`), doc("p/old", `"km":1`)}, parallel, Tally{Imported: 3})
	_, err := depot.PutSchema(t.Context(), client.Schema{Name: "parts", Prefix: "p/",
		Schema: []byte(`{"required":["kind"],"properties":{"kind":{"type":"string"},"km":{"minimum":0},"log":{"items":{"minimum":0}}}}`)})
	must(t, err)
	lines := []string{
		doc("p/bad", `"kind":17`),
		doc("p/old", `"note":"still no kind"`),
		doc("p/never", `"km":1`), doc("p/never", `"km":2`),
		doc("p/long", `"kind":"pad","log":[0`+strings.Repeat(",0e0", 100_000)+`]`),
		doc("p/half", `"km":-1`), doc("p/half", `"kind":"pad"`),
		doc("p/held", `"km":5`), doc("p/mended", `"kind":"pad"`), doc("other", `"kind":17`),
		doc("p/torn", `"km":1`), doc("p/torn", `"kind":"pad"`), doc("p/torn", `"kind":"wheel"`), // as an export has a conflict
	}
	wantLines := []int{1, 2, 3, 4, 5, 6}
	for i := range 2500 {
		if lines = append(lines, doc(fmt.Sprint("p/row/", i), fmt.Sprintf(`"kind":"pad","km":%d`, i%50-1))); i%50 == 0 {
			wantLines = append(wantLines, len(lines))
		}
	}
	want := Tally{Imported: int64(len(lines) - len(wantLines)), Rejected: int64(len(wantLines))}
	for _, dryRun := range []bool{true, false} {
		var rejects strings.Builder
		mustImport(t, depot, lines, Options{Parallel: 4, DryRun: dryRun, Rejects: &rejects}, want)
		var got []int
		for text := range strings.Lines(rejects.String()) {
			var entry struct{ Line int }
			must(t, json.Unmarshal([]byte(text), &entry))
			got = append(got, entry.Line)
		}
		if slices.Sort(got); !slices.Equal(got, wantLines) || !strings.Contains(rejects.String(), "does not allow /kind") {
			t.Errorf("with DryRun %t it rejected the lines %v, want %v", dryRun, got, wantLines)
		}
	}
	read, err := depot.Read(t.Context(), client.Keys{Docs: []string{"p/torn", "p/never", "p/half"}})
	must(t, err)
	if torn := read.Docs[0]; len(torn.Conflicts) != 1 || len(torn.Conflicts[0].Values) != 2 || read.Docs[1].Exists() || string(read.Docs[2].Doc) != `{"kind":"pad"}` {
		t.Errorf("the member has %+v", read.Docs)
	}
}
