package sheet

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func sheetOf(paths []string, docs ...Document) string {
	var b bytes.Buffer
	w := NewDocumentWriter(&b, paths)
	for _, doc := range docs {
		_ = w.Write(doc)
	}
	_ = w.Flush()
	return strings.TrimPrefix(b.String(), byteOrderMark)
}

func TestOnlyPlainWordsGoWithoutAMark(t *testing.T) {
	for value, want := range map[string]string{
		`"pad"`: "pad", `"BP-4471"`: "BP-4471", `"Émile, J."`: "Émile, J.", `"null"`: "null", `"Mayfield"`: "Mayfield", `"a\nb"`: "a\nb",
		`"=1+1"`: "'=1+1", `"+44 1904"`: "'+44 1904", `"-5"`: "'-5", `"@SUM(A1)"`: "'@SUM(A1)", `" =1"`: "' =1", `"＝1"`: "'＝1", `""`: "'",
		`"007"`: "'007", `"1e5"`: "'1e5", `"2027-01-20"`: "'2027-01-20", `"MAR1"`: "'MAR1", `"Sept 2"`: "'Sept 2", `"True"`: "'True",
		`"'twas"`: "''twas", `"[1]"`: "'[1]", `"#PARTIAL"`: "'#PARTIAL", `"\"a\""`: `'"a"`,
		`"\t=1"`: `"\t=1"`, `"a;=1"`: `"a\u003b=1"`, `"a\n-b"`: `"a\n-b"`, `"a\u0000"`: `"a\u0000"`, `["a; @b"]`: `["a\u003b @b"]`,
		"-5": "-5", "1e999": "1e999", "true": "true", `{"a":[1,-2]}`: `{"a":[1,-2]}`,
	} {
		var before, after any
		cell := cellOf([]byte(value))
		_, _ = json.Unmarshal([]byte(value), &before), json.Unmarshal(valueOf(cell), &after)
		if cell != want || !reflect.DeepEqual(before, after) {
			t.Errorf("%s has the cell %q, want %q, and comes back as %s", value, cell, want, valueOf(cell))
		}
	}
}

// formula matches a cell that begins one, whichever of the usual delimiters a spreadsheet splits the file at.
var formula = regexp.MustCompile(`(^ *|[;\t\r\n][ "]*)[-=+@＝]`)

func TestAnyTextComesBackAndBeginsNoFormula(t *testing.T) {
	text := rapid.StringOfN(rapid.RuneFrom([]rune("a1-=+@＝'\"#;,/~ \t\n\x00[]{}\\é\ufeff\u2028")), 0, 6, -1)
	rapid.Check(t, func(t *rapid.T) {
		key, name := text.Draw(t, "key")+"k", text.Draw(t, "name")
		want := map[string]any{name: rapid.OneOf(text.AsAny(), rapid.Map(text, func(s string) any { return []any{s} })).Draw(t, "value")}
		doc, _ := json.Marshal(want)
		file := sheetOf([]string{"/" + strings.NewReplacer("~", "~0", "/", "~1").Replace(name)}, Document{Key: key, JSON: doc})
		rows, err := csv.NewReader(strings.NewReader(file)).ReadAll()
		split := strings.Replace(file, "\n"+`"""`, "\nq", 1) // a row's first cell keeps its quotes, and this one begins with a quote
		if err != nil || !Begins([]byte(file[:min(len(file), BeginsBytes)])) || formula.MatchString(split) || formula.MatchString(rows[1][1]) {
			t.Fatalf("the file is %q (%v)", file, err)
		}
		r, err := NewReader(rows[0])
		if err != nil {
			t.Fatal(err)
		}
		var got map[string]any
		gotKey, patches, err := r.Row(rows[1])
		if err != nil || gotKey != key || json.Unmarshal(patches[0], &got) != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("%q comes back as %q, %s (%v)", file, gotKey, patches, err)
		}
	})
}

func TestAConflictShowsEverySideWhereverItsColumnIs(t *testing.T) {
	doc := Document{Key: "k", JSON: []byte(`{"brakes":{"type":"disc"},"size":{"mm":3},"list":[7]}`), Conflicts: []Conflict{
		{"/brakes/status", [][]byte{[]byte(`"fit"`), []byte(`"worn"`)}},
		{"/load", [][]byte{[]byte(`5`), []byte(`{"t":9}`)}},
	}}
	for path, want := range map[string]string{
		"/brakes":        `#CONFLICT [{"type":"disc"},{"status":"fit"},{"status":"worn"}]`,
		"/brakes/status": `#CONFLICT ["fit","worn"]`, "/brakes/type": "disc",
		"/load": `#CONFLICT [5,{"t":9}]`, "/load/t": "#CONFLICT [9]", "/load/none": "", "/loaded": "", "/list/0": "7",
	} {
		rows, _ := csv.NewReader(strings.NewReader(sheetOf([]string{path}, doc))).ReadAll()
		if rows[1][1] != want {
			t.Errorf("the column %s has %s, want %s", path, rows[1][1], want)
		}
	}
}

func TestRowsAreReadOrRefusedWithAReason(t *testing.T) {
	r, err := NewReader([]string{"key", "/size/mm", "/a~1b", "/size/unit"})
	if err != nil {
		t.Fatal(err)
	}
	for row, want := range map[string]string{
		"k|3|x|cm":               `k [{"size":{"mm":3,"unit":"cm"},"a/b":"x"}]`,
		"7|||":                   `7 [{}]`,
		"'7||TRUE|1,5":           `7 [{"size":{"unit":"1,5"},"a/b":true}]`,
		"k|#CONFLICT [1,2]|007|": `k [{"a/b":"007"} {"size":{"mm":1}} {"size":{"mm":2}}]`,
		"k|#CONFLICT [1,null]||": "no known total",
		"k|#CONFLICT 1||":        "a JSON array must follow",
		"k|#PARTIAL||":           "too large",
		"k|-1,234.5||":           "without commas",
		"k|'1,234||":             `k [{"size":{"mm":"1,234"}}]`,
		"k|1":                    "this row has 2",
		"\ufeffkey|/size/mm||":   "repeats the header",
	} {
		key, patches, err := r.Row(strings.Split(row, "|"))
		if got := fmt.Sprintf("%s %s %v", key, patches, err); !strings.Contains(got, want) {
			t.Errorf("%s gives %s, want %s", row, got, want)
		}
	}
	for _, header := range []string{"key|/a|/a", "key|/a/b|/a", "key|/a|b", "key|/a|", "key|/a~"} {
		if _, err := NewReader(strings.Split(header, "|")); err == nil {
			t.Errorf("the header %s is taken", header)
		}
	}
}

func BenchmarkRow(b *testing.B) {
	w := NewDocumentWriter(io.Discard, []string{"/count", "/counted", "/depot", "/note", "/part"})
	doc := Document{Key: "stock/d000/100200", JSON: []byte(`{"count":8271,"counted":"2027-01-17","depot":"d000","note":"bay 4, shelf 1","part":"BP-0007"}`)}
	for b.Loop() {
		_ = w.Write(doc)
	}
}
