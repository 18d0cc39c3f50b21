package schema

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// grow fills each @ of a random form with another, and at the last depth with a leaf.
func grow(r *rand.Rand, forms, leaves []string, depth int) string {
	if depth == 0 || r.IntN(6) == 0 {
		return leaves[r.IntN(len(leaves))]
	}
	text := forms[r.IntN(len(forms))]
	for strings.Contains(text, "@") {
		text = strings.Replace(text, "@", grow(r, forms, leaves, depth-1), 1)
	}
	return text
}

func TestTheReplacedKeywordsAcceptWhatTheLibrarysOwnDo(t *testing.T) {
	schemas := []string{
		`{"items":@}`, `{"items":@,"prefixItems":[@]}`, `{"items":@,"additionalItems":@}`, `{"items":@,"unevaluatedItems":@}`,
		`{"anyOf":[@,@],"unevaluatedItems":@}`, `{"allOf":[@,@],"unevaluatedProperties":@}`, `{"oneOf":[@,@]}`, `{"not":@}`,
		`{"if":@,"then":@,"else":@}`, `{"contains":@,"uniqueItems":true}`, `{"propertyNames":@}`, `{"properties":{"a":@},"additionalProperties":@}`,
	}
	leafSchemas := []string{`{}`, `{"not":{}}`, `{"type":"array"}`, `{"minimum":0}`, `{"maxLength":1}`, `{"uniqueItems":true}`, `{"required":["a"]}`}
	values, leafValues := []string{`[@]`, `[@,@]`, `[@,@,@]`, `{"a":@}`, `{"bb":@,"a":@}`}, []string{`1`, `1.0`, `-1`, `"1"`, `"ab"`, `[]`, `{}`, `null`}
	drafts := []string{jsonschema.Draft4.String(), jsonschema.Draft7.String(), jsonschema.Draft2019.String(), jsonschema.Draft2020.String()}
	r, verdicts := rand.New(rand.NewPCG(1, 1)), map[bool]int{}
	for i := range 2000 {
		text := `{"$schema":"` + drafts[i%len(drafts)] + `","allOf":[` + grow(r, schemas, leafSchemas, 3) + `]}`
		parsed, _ := jsonschema.UnmarshalJSON(strings.NewReader(text))
		compiler := jsonschema.NewCompiler()
		if err := compiler.AddResource(location, parsed); err != nil {
			t.Fatal(err)
		}
		theirs, ours := compiler.MustCompile(location), checkOf(t, text)
		for range 20 {
			doc := grow(r, values, leafValues, 1+i%3)
			value, _ := jsonschema.UnmarshalJSON(strings.NewReader(doc))
			valid := theirs.Validate(value) == nil
			if _, err := ours.Validate([]byte(doc), DocumentWorkMax); valid && err != nil || !valid && !errors.Is(err, ErrInvalid) {
				t.Fatalf("%s by %s: got %v, and the library says %t", doc, text, err, valid)
			}
			verdicts[valid]++
		}
	}
	if min(verdicts[true], verdicts[false]) < 5000 {
		t.Errorf("the cases are one-sided: %v", verdicts)
	}
}
