package document

import (
	"reflect"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
)

// An unchecked patch is always parsed, and so shows what the edit must be.
func FuzzAFirstPatchMakesTheSameEditThoughItIsNotParsed(f *testing.F) {
	long := strings.Repeat("~", PathBytesMax/2-8)
	for _, patch := range []string{
		`{}`, `{"a":null}`, `{"a":{"b":null}}`, `{"a":[1,{"b":2}],"c":"d"}`, `{"price":"$5"}`,
		`{"n":{"$inc":1}}`, `{"n":{"\u0024inc":1},"a":2}`, `{"n":{"$max":1}}`,
		`{"` + long + `":{` + manyFields((firstBytesMax-len(long))/len(`"abc":0,`)-2) + `}}`,
	} {
		f.Add(patch, false)
		f.Add(patch, true)
	}
	f.Fuzz(func(t *testing.T, body string, editOnly bool) {
		patch, err := CheckPatch([]byte(body))
		if err != nil {
			return
		}
		dot := causal.Dot{Origin: causal.NewOrigin(1, 1), Counter: 1}
		draft := func(checked bool) []any {
			doc, _ := Merge(causal.Record{}, nil)
			d, err := doc.Prepare(Write{Patch: patch, Checked: checked, Blind: true, EditOnly: editOnly, ValuesMax: 8, Origin: dot.Origin, Frontier: new(causal.Frontier)})
			if err != nil {
				return []any{err.Error()}
			}
			return []any{d.Edit, d.Thinned, d.Answer(dot)}
		}
		if got, want := draft(true), draft(false); !reflect.DeepEqual(got, want) {
			t.Errorf("%.200s makes %+v, want %+v", patch, got, want)
		}
	})
}

func manyFields(n int) string {
	var fields []string
	for i := range n {
		fields = append(fields, `"`+string([]byte{'a' + byte(i%26), 'a' + byte(i/26%26), 'a' + byte(i/26/26)})+`":0`)
	}
	return strings.Join(fields, ",")
}
