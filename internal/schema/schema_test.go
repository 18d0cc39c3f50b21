package schema

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sort"
	"strings"
	"testing"
)

const part = `{
	"type": "object", "required": ["kind"], "additionalProperties": false,
	"dependentRequired": {"wagon": ["km"]},
	"$defs": {"day": {"type": "string", "format": "date"}},
	"properties": {
		"kind": {"enum": ["pad", "wheel"]}, "due": {"$ref": "#/$defs/day"}, "km": {"type": "integer", "minimum": 0, "maximum": 9007199254740992},
		"wagon": {"type": "string", "pattern": "^W[0-9]{4}$"}, "a/b": {"oneOf": [{"type": "string"}, {"required": ["x"], "type": "object"}]},
		"tags": {"propertyNames": {"maxLength": 4}, "additionalProperties": {"const": true}},
		"sizes": {"items": {"type": "number"}}, "once": {"uniqueItems": true}
	}}`

func checkOf(t testing.TB, text string) *Check {
	t.Helper()
	if _, err := Compile([]byte(text)); err != nil {
		t.Fatal(err)
	}
	var rules Rules
	rules.Add("parts", "", []byte(text), &Rules{})
	return rules.NewRequest().For("k", false)
}

func TestAViolationHasThePathOfTheFirstFault(t *testing.T) {
	const valid = "valid"
	check := checkOf(t, part)
	for fields, want := range map[string]string{
		`"due":"2027-02-28","km":1.0e2,"wagon":"W0001"`:                                valid,
		`"once":[1,-1,"1",[1],[[],[]],[[[]]],{"a":1},{"a":-1},true,"true",null,{},[]]`: valid,

		`"due":"banana"`:                       "/due",
		`"due":"2027-02-30","km":-1,"wagon":7`: "/due",
		`"km":9007199254740993`:                "/km",
		`"km":1e999999999999999999999`:         "/km",
		`"sizes":[1e-9999999]`:                 "/sizes/0",
		`"wagon":"W0001"`:                      "/km",
		`"z":1,"y":2`:                          "/y",
		`"a/b":{}`:                             "/a~1b",
		`"tags":{"urgent":true}`:               "/tags/urgent",
		`"tags":{"urgent":true},"sizes":[1],"km":1,"wagon":"W0001"`: "/tags/urgent",
		`"tags":{"hot":1}`:                       "/tags/hot",
		`"sizes":[1,"2"]`:                        "/sizes/1",
		`"once":[{"a":1,"b":2},{"b":2.0,"a":1}]`: "/once",
	} {
		for range 20 { // the library goes through members in a random order
			_, err := check.Validate([]byte(`{"kind":"pad",`+fields+`}`), DocumentWorkMax)
			if v, ok := errors.AsType[*Violation](err); (err == nil) != (want == valid) || err != nil && (!ok || v.Path != want) {
				t.Fatalf("%s: got %v, want %s", fields, err, want)
			}
		}
	}
}

func list(n int, item func(int) string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = item(i)
	}
	return strings.Join(items, ",")
}

func numbered(format string) func(int) string {
	return func(i int) string { return fmt.Sprintf(format, i) }
}

func TestASchemaThatCouldBeSlowIsRefused(t *testing.T) {
	doubling := func(step string) string {
		return `{"$ref":"#/$defs/0","$defs":{"80":{},` + list(80, func(i int) string {
			return fmt.Sprintf(`"%d":`, i) + strings.ReplaceAll(step, "NEXT", fmt.Sprintf(`{"$ref":"#/$defs/%d"}`, i+1))
		}) + `}}`
	}
	for text, want := range map[string]string{
		doubling(`{"allOf":[NEXT,NEXT]}`):                                         "over 128 subschemas",
		doubling(`{"items":NEXT,"contains":NEXT}`):                                "over 128 subschemas",
		doubling(`{"properties":{"a":NEXT},"patternProperties":{"a":NEXT}}`):      "over 128 subschemas",
		doubling(`{"if":{"properties":{"a":NEXT}},"unevaluatedProperties":NEXT}`): "over 128 subschemas",
		`{"enum":[` + list(200, numbered("%d")) + `]}`:                            "over 128 subschemas",
		`{"enum":[` + list(5000, numbered(`"%d"`)) + `]}`:                         "over 4096 constants",
		`{"properties":{"a":{"$ref":"#"}}}`:                                       "refer to itself",
		`{"$ref":"http://json-schema.org/draft-07/schema"}`:                       "bad schema",
		`{"$dynamicAnchor":"a","items":{"$dynamicRef":"#a"}}`:                     "$dynamicRef",
		`{"pattern":"(a|bc){1000}"}`:                                              "over 2048 instructions",
		`{"pattern":"(?:` + strings.Repeat("a", 900) + `){1000}"}`:                "instructions in all",
		`{"pattern":"(?=a)"}`:                                                     `at "/pattern"`,
		`{"format":"regex"}`:                                                      "format regex",
		`{"multipleOf":1e-9999999}`:                                               "exponent",
		`{"type":"banana"}`:                                                       `at "/type"`,
		`{"prefixItems":[{}` + strings.Repeat(",{}", objectsMax) + `]}`:           "1024 objects",

		`{"$defs":{"` + strings.Repeat("n", 20_000) + `":{"$defs":{` + list(100, numbered(`"%d":{}`)) + `}}}}`:            "paths",
		`{"$id":"a:/` + strings.Repeat("n", 20_000) + `/","$defs":{` + list(100, numbered(`"%d":{"$id":"%[1]d"}`)) + `}}`: "paths",
		`{"pattern":"(?i)[` + strings.Repeat("B-\U0001e942", 20) + `]"}`:                                                  "instructions in all",
		`{"pattern":"(?si:[` + strings.Repeat(`B-\\x{1e942}`, 20) + `])"}`:                                                "instructions in all",
		`{"$defs":{` + list(4, numbered(`"%d":{"pattern":"%[1]d[`+strings.Repeat(`\\pL`, 300)+`]"}`)) + `}}`:              "instructions in all",
		`{"$defs":{"a":{"enum":[` + list(500, numbered(`[%d,1,1,1,1,1,1,1,1]`)) + `]}}}`:                                  "1024 numbers",

		`{"$defs":{"a":{"enum":[` + list(120, numbered("%d")) + `]}},"properties":{` + list(100, numbered(`"%d":{"$ref":"#/$defs/a"}`)) + `}}`: "over 10 ms",
		doubling(`{"properties":{"a":NEXT,"b":NEXT}}`): "over 10 ms",

		`{"additionalItems":{"multipleOf":0},"properties":{"n":{"$ref":"#/additionalItems"}}}`: "multipleOf",

		``:   "missing",
		`17`: "bad schema",
	} {
		if _, err := Compile([]byte(text)); !errors.Is(err, ErrBad) || !strings.Contains(err.Error(), want) {
			t.Errorf("%.100s: got %v, want %q", text, err, want)
		}
	}
}

func TestLargeOrdinarySchemasAreAllowed(t *testing.T) {
	for _, text := range []string{
		`{"properties":{` + list(900, numbered(`"f%d":{"type":"string","pattern":"^[a-z]{1,255}$"}`)) + `}}`,
		`{"properties":{"f0":{"enum":[` + list(3000, numbered(`"d%d"`)) + `]}}}`,
		`{"oneOf":[` + list(60, numbered(`{"$ref":"#/$defs/%d"}`)) + `],"$defs":{` + list(60, numbered(`"%[1]d":{"properties":{"f0":{"const":"%[1]d"}}}`)) + `}}`,
		`{"$schema":"http://json-schema.org/draft-07/schema#","$id":"https://hollin.example/part","properties":{"f0":{"$ref":"#/definitions/a"}},
			"definitions":{"a":{"type":"array","items":[{}],"additionalItems":false}},"dependencies":{"a":["b"],"b":{}}}`,
	} {
		if _, err := checkOf(t, text).Validate([]byte(`{"f0":17}`), DocumentWorkMax); !errors.Is(err, ErrInvalid) {
			t.Errorf("%.100s: %v", text, err)
		}
	}
}

func TestNothingIsFetched(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Errorf("%s was fetched", r.URL)
	}))
	defer server.Close()
	file := filepath.Join(t.TempDir(), "other.json")
	if err := os.WriteFile(file, []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Chdir(filepath.Dir(file))
	for _, target := range []string{server.URL + "/other.json", "file://" + file, file, "other.json"} {
		for _, form := range []string{`{"$ref":%q}`, `{"$schema":%q}`, `{"$id":"%s.not","items":{"$ref":"other.json"}}`} {
			if _, err := Compile(fmt.Appendf(nil, form, target)); err == nil || !strings.Contains(err.Error(), "never fetches") {
				t.Errorf(form+": %v", target, err)
			}
		}
	}
}

func TestEveryRuleWhosePrefixMatchesApplies(t *testing.T) {
	var rules Rules
	rules.Add("b", "part/pad/", []byte(`{"properties":{"b":{"maximum":1}}}`), &Rules{})
	rules.Add("a", "part/", []byte(`{"properties":{"a":{"maximum":1}}}`), &Rules{})
	r := rules.NewRequest()
	if r.For("par", false) != nil {
		t.Error("a key with no schema has a check")
	}
	for _, c := range []struct {
		key, doc string
		valid    bool
	}{{"part/1", `{"b":777}`, true}, {"part/pad/1", `{"b":777}`, false}, {"part/pad/1", `{"a":777}`, false}} {
		if _, err := r.For(c.key, true).Validate([]byte(c.doc), DocumentWorkMax); (err == nil) != c.valid || strings.Contains(fmt.Sprint(err), "777") {
			t.Errorf("%s %s: %v", c.key, c.doc, err)
		}
	}
}

func TestARequestIsChargedOnceForEachDocument(t *testing.T) {
	first := checkOf(t, part)
	doc := []byte(`{"kind":"pad","sizes":[` + list(1000, numbered("%de0")) + `]}`)
	work, _ := first.Validate(doc, DocumentWorkMax)
	first.request.spent += smallRequestWorkMax + Work(len(doc))*workPerByte - work
	if _, err := first.Validate(doc, DocumentWorkMax); err != nil {
		t.Errorf("a second draft: %v", err)
	} else if _, err := first.request.For("other", false).Validate(doc, DocumentWorkMax); !errors.Is(err, ErrTooCostly) {
		t.Errorf("a document past the limit: %v", err)
	}
}

// costliest has schemas that are just within the limits, each with the item that suits it worst.
var costliest = map[string]struct {
	schema string
	item   func(int) string
}{
	"branches":  {`{"contains":{"anyOf":[` + list(127, numbered(`{"minimum":9%d,"maximum":0,"multipleOf":0.7}`)) + `]}}`, func(int) string { return "1.5" }},
	"exponents": {`{"contains":{"anyOf":[` + list(127, numbered(`{"minimum":9%de300,"maximum":0,"multipleOf":7e-400}`)) + `]}}`, numbered("1%de-400")},
	"types":     {`{"contains":{"type":"number"}}`, func(int) string { return `""` }},
	"numbers":   {`{"items":{"type":"integer","minimum":0}}`, numbered("%d.0")},
	"anchored":  {`{"contains":{"pattern":"^a{10}\\pL{1,400}\\pL{1,400}0"}}`, func(int) string { return `"` + strings.Repeat("a", 800) + `"` }},
	"constants": {`{"contains":{"enum":[` + list(127, numbered("%d")) + `]}}`, func(int) string { return "-1.5" }},
	"strings":   {`{"contains":{"enum":[` + list(4096, numbered(`"%04d"`)) + `]}}`, func(int) string { return `"9999"` }},
	"required":  {`{"contains":{"required":[` + list(4096, numbered(`"%04d"`)) + `]}}`, func(int) string { return `{}` }},
	"pattern":   {`{"contains":{"pattern":"\\pL{1,1000}0"}}`, func(int) string { return `"` + strings.Repeat("a", 1200) + `"` }},
	"format":    {`{"items":{"allOf":[` + list(127, numbered(`{"format":"uri","title":"%d"}`)) + `]}}`, func(int) string { return `"a://b/` + strings.Repeat("%41", 300) + `"` }},
	"fractions": {`{"uniqueItems":true}`, numbered("1%d1e-400")},
	"unique": {`{"uniqueItems":true}`, func(i int) string {
		return "[" + list(16, func(bit int) string { return fmt.Sprint(i>>bit&1*2 - 1) }) + "]"
	}},
}

func TestACostlyDocumentIsRefusedUnvalidated(t *testing.T) {
	for name, c := range costliest {
		doc := "[" + list(1<<20/(len(c.item(9999))+1), c.item) + "]"
		if _, err := checkOf(t, c.schema).Validate([]byte(doc), DocumentWorkMax); !errors.Is(err, ErrTooCostly) {
			t.Errorf("%s: %.200v", name, err)
		}
	}
}

func TestASmallDocumentIsNeverCostly(t *testing.T) {
	for name, c := range costliest {
		check := checkOf(t, c.schema)
		for items := 1; items*len(c.item(0)) < 8<<10; items *= 2 {
			if work, _ := check.Validate([]byte("["+list(items, c.item)+"]"), DocumentWorkMax); work > 12e6 {
				t.Errorf("%s: %d items were validated at a price of %d", name, items, work)
			}
		}
	}
}

func TestLargeOrdinaryDocumentsAreValidated(t *testing.T) {
	check := checkOf(t, `{"properties":{
		"readings":{"items":{"type":"number","minimum":0,"maximum":1000}}, "notes":{"items":{"type":"string","pattern":"^.{1,1000}$"}},
		"log":{"items":{"required":["by"],"properties":{"by":{"type":"string"},"on":{"format":"date"},"km":{"type":"integer","minimum":0},"did":{"maxLength":99}}}}}}`)
	for _, doc := range []string{
		`{"readings":[` + list(200_000, func(i int) string { return fmt.Sprint(float64(i%1000) / 4) }) + `]}`,
		`{"notes":[` + list(100, func(int) string { return `"` + strings.Repeat("worn ", 200) + `"` }) + `]}`,
		`{"log":[` + list(5000, numbered(`{"by":"j.patel@hollin.example","on":"2027-02-28","km":%d,"did":"replaced the pads"}`)) + `]}`,
	} {
		if _, err := check.Validate([]byte(doc), DocumentWorkMax); err != nil {
			t.Errorf("%.20s: %v", doc, err)
		}
	}
}

func TestASchemaIsCompiledOnceThoughAnotherChanges(t *testing.T) {
	var earlier, later Rules
	earlier.Add("parts", "", []byte(part), &Rules{})
	later.Add("parts", "", []byte(part), &earlier)
	if earlier.cache.compile(earlier.byText[part]).schema != later.cache.compile(later.byText[part]).schema {
		t.Error("it was compiled again")
	}
}

func TestThePathOfADeepNumberIsSpelledOnce(t *testing.T) {
	const depth = 2000
	var doc any = json.Number("1e999")
	for range depth {
		doc = map[string]any{"name": doc}
	}
	allocations := testing.AllocsPerRun(1, func() {
		if path, _ := findHugeNumber(doc); path != strings.Repeat("/name", depth) {
			t.Errorf("the path is %.100q", path)
		}
	})
	if allocations > depth/10 {
		t.Errorf("it took %.0f allocations", allocations)
	}
}

// BenchmarkCostliest validates the most items that each of those schemas is allowed: alone, and padded to the largest document.
func BenchmarkCostliest(b *testing.B) {
	for name, c := range costliest {
		for _, padded := range []int{0, 1 << 20} {
			b.Run(fmt.Sprint(name, "/", padded), func(b *testing.B) {
				check := checkOf(b, `{"properties":{"items":`+c.schema+`}}`)
				docOf := func(items int) []byte {
					text := list(items, c.item)
					return fmt.Appendf(nil, `{"items":[%s],"pad":"%s"}`, text, strings.Repeat("x", max(padded-len(text), 0)))
				}
				doc := docOf(sort.Search(1<<20/len(c.item(0)), func(n int) bool {
					_, err := check.Validate(docOf(n+1), DocumentWorkMax)
					return errors.Is(err, ErrTooCostly)
				}))
				b.ReportAllocs()
				for b.Loop() {
					_, _ = check.Validate(doc, DocumentWorkMax)
				}
				b.ReportMetric(float64(len(doc)), "bytes")
			})
		}
	}
}

func BenchmarkPart(b *testing.B) {
	check, doc := checkOf(b, part), []byte(`{"due":"2027-02-28","kind":"pad","km":120345,"sizes":[1,2.5],"tags":{"hot":true},"wagon":"W0001"}`)
	for b.Loop() {
		if _, err := check.Validate(doc, DocumentWorkMax); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkCompile compiles schemas that are just within the limits of their text.
func BenchmarkCompile(b *testing.B) {
	const objects = objectsMax - 6
	longName := strings.Repeat("n", allPathBytesMax/objectsMax-50)
	for name, text := range map[string]string{
		"part":       part,
		"properties": `{"properties":{` + list(objects, numbered(`"f%d":{"type":"string"}`)) + `}}`,
		"paths":      `{"properties":{"` + longName + `":{"$defs":{` + list(objects/2, numbered(`"%d":{}`)) + `},"properties":{` + list(objects/2, numbered(`"%d":{}`)) + `}}}}`,
		"ids":        `{"properties":{` + list(objects, numbered(`"%d":{"$id":"a:/`+longName[:30]+`%[1]d"}`)) + `}}`,
		"references": `{"$defs":{` + list(objects/2, numbered(`"%d":{}`)) + `},"properties":{` + list(objects/2, numbered(`"%d":{"$ref":"#/$defs/%[1]d"}`)) + `}}`,
		"outside":    `{"x":{` + list(objects/2, numbered(`"%d":{}`)) + `},"properties":{` + list(objects/2, numbered(`"%d":{"$ref":"#/x/%[1]d"}`)) + `}}`,
		"enum": `{"$schema":"http://json-schema.org/draft-07/schema#","definitions":{"a":{"enum":[` + list(numbersMax/9, func(i int) string {
			return "[" + list(9, func(bit int) string { return fmt.Sprint(i>>bit&1*2 - 1) }) + "]"
		}) + `]}}}`,
		"patterns": `{"properties":{` + list(allInstructionsMax/1030, numbered(`"%d":{"pattern":"(?i)[B-\\x{1e942}]%[1]d"}`)) + `}}`,
		"repeats":  `{"properties":{` + list(allInstructionsMax/1000, numbered(`"%d":{"pattern":"^\\pL{1,480}%[1]d$"}`)) + `}}`,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := Compile([]byte(text)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
