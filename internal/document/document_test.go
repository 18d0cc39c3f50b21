package document_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	jsonpatch "github.com/evanphx/json-patch/v5"
	"pgregory.net/rapid"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/document/documenttest"
)

func anyJSON(depth int) *rapid.Generator[any] {
	choices := []*rapid.Generator[any]{
		rapid.Just[any](nil), rapid.Bool().AsAny(), rapid.String().AsAny(),
		rapid.SampledFrom([]json.Number{"0", "-0", "1.50", "1e400", "123456789012345678901234567890"}).AsAny(),
		// The other implementation takes the nulls out of objects in an array, which the RFC does not.
		rapid.SliceOfN(rapid.SampledFrom([]any{nil, 1, []any{}, map[string]any{"$kept": 1}}), 0, 3).AsAny(),
	}
	if depth > 0 {
		choices = append(choices, anyObject(depth-1).AsAny(), anyObject(depth-1).AsAny(), anyObject(depth-1).AsAny())
	}
	return rapid.OneOf(choices...)
}

func anyObject(depth int) *rapid.Generator[map[string]any] {
	return rapid.MapOfN(rapid.SampledFrom([]string{"a", "b", "", "a/b", "~1", "/", "é\"\x00"}), anyJSON(depth), 0, 4)
}

func decoded(t fataler, text []byte) (v any) {
	decoder := json.NewDecoder(strings.NewReader(string(text)))
	if decoder.UseNumber(); decoder.Decode(&v) != nil {
		t.Fatalf("%s is not JSON", text)
	}
	return v
}

// fieldsOf returns an object of so many fields, which all have one value.
func fieldsOf(fields int, value any) string {
	each := make([]string, fields)
	for i := range each {
		each[i] = fmt.Sprintf(`"f%d":%v`, i, value)
	}
	return "{" + strings.Join(each, ",") + "}"
}

type fataler interface{ Fatalf(string, ...any) }

func TestOneWriterGetsWhatAnotherImplementationOfRFC7396Does(t *testing.T) {
	for range 5 {
		rapid.Check(t, func(t *rapid.T) {
			d, want, ctx := newDepot(t, 1), []byte("{}"), causal.Context{}
			for _, object := range rapid.SliceOfN(anyObject(2), 1, 12).Draw(t, "patches") {
				patch, _ := json.MarshalIndent(object, "", " ")
				var err error
				if want, err = jsonpatch.MergePatch(want, patch); err != nil {
					t.Fatal(err)
				}
				if ctx = d.write(string(patch), ctx); rapid.Bool().Draw(t, "reads") {
					ctx = d.read()
				}
				if got := d.merge().View(); len(got.Conflicts) > 0 || !reflect.DeepEqual(decoded(t, got.JSON), decoded(t, want)) {
					t.Fatalf("after %s it is %s with %d conflicts, want %s", patch, got.JSON, len(got.Conflicts), want)
				}
			}
		})
	}
}

func TestEqualValuesAreNoConflictHoweverTheyAreSpelled(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	york.write(`{"name":"é","list":[{"a":1,"b":2}]}`, causal.Context{})
	leeds.write(`{"name":"\u00e9","list":[ {"b":2, "a":1} ]}`, causal.Context{})
	leeds.take(york)
	leeds.shows(`{"list":[{"a":1,"b":2}],"name":"é"}`)
}

func TestReplacedValuesAreCollapsedAway(t *testing.T) {
	d := newDepot(t, 1)
	for i := range 100 {
		d.write(fmt.Sprintf(`{"log":{"%d":1},"photo":"%s"}`, i, strings.Repeat("x", 10_000)), d.read())
	}
	before := d.merge().View()
	if !d.merge().Collapsible() {
		t.Error("99 replaced photos are not noticed")
	}
	if d.collapse(); d.storedBytes() > 20_000 || d.merge().Collapsible() || !reflect.DeepEqual(d.merge().View(), before) {
		t.Errorf("collapsed, it takes %d bytes", d.storedBytes())
	}
}

// A peer's version is trusted no further than a client's patch.
func FuzzVersion(f *testing.F) {
	d := newDepot(f, 1)
	for range 3 {
		d.write(`{"a":{"n":{"$inc":1},"b":[1],"c":{}},"d":null}`, d.read())
	}
	for _, v := range d.Record(key).Versions {
		f.Add(v.Value, string(v.Cut))
	}
	f.Fuzz(func(t *testing.T, value []byte, cut string) {
		record := causal.Record{Versions: []causal.Version{{Dot: causal.Dot{Origin: 1, Counter: 9}, Value: value, Cut: causal.Cut(cut)}}}
		doc, err := document.Merge(record, func(v causal.Version) ([]byte, error) { return v.Value, nil })
		if err != nil {
			return
		}
		if v := doc.View(); v.JSON != nil && !json.Valid(v.JSON) {
			t.Fatalf("it shows %s", v.JSON)
		}
		at := &causal.Frontier{Cover: causal.Cover{Clock: causal.Clock{1: 9}}}
		if after := documenttest.Merge(documenttest.Documents{}.Collapse(record, at)).View(); string(after.JSON) != string(doc.View().JSON) {
			t.Fatalf("a collapse changes it to %s", after.JSON)
		}
		_, _ = doc.Prepare(document.Write{Patch: []byte(`{"a":{"n":{"$inc":1}}}`), Context: doc.Context(at), Origin: 1, Frontier: at})
	})
}

// A context is signed, but a member may be given one that another release made.
func FuzzWriteWithAnyContext(f *testing.F) {
	d := newDepot(f, 1)
	ctx := d.write(`{"a":{"n":{"$inc":1},"b":[1],"c":{}},"d":null}`, causal.Context{})
	ctx.Summary = "12345678\x01\x02"
	f.Add(ctx.Append(nil), `{"a":{"n":5}}`)
	f.Add(d.read().Append(nil), `{"a":{"n":{"$inc":1}}}`)
	f.Fuzz(func(t *testing.T, encoded []byte, patch string) {
		if ctx, err := causal.ParseContext(encoded); err == nil {
			again := &depot{d.Clone(), t}
			if _, _, _ = again.try(patch, ctx); again.merge().View().JSON != nil && !json.Valid(again.merge().View().JSON) {
				t.Fatalf("it shows %s", again.merge().View().JSON)
			}
			again.read()
		}
	})
}

// BenchmarkRead merges and shows a document of ten fields that has been patched twice.
func BenchmarkRead(b *testing.B) {
	d := newDepot(b, 1)
	for _, patch := range []string{
		`{"job":"0-412345","part":"BR-20417","serial":"7Q2M4XK9TB1C5D8E3F6G0H2J4K","action":"inspected","status":"serviceable","depot":"d204",` +
			`"technician":"T31415","odometer":1204518,"time":"2026-03-14T09:26:53Z","note":"brake pad worn within limit next exam"}`,
		`{"job":"2-1804","status":"monitor","uses":{"$inc":1}}`,
		`{"job":"5-9921","odometer":1209377}`,
	} {
		d.write(patch, d.read())
	}
	record, at := d.Record(key), d.Frontier()
	b.ReportAllocs()
	for b.Loop() {
		doc := documenttest.Merge(record)
		_, _ = doc.View(), doc.Context(at)
	}
}
