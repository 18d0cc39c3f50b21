package document_test

import (
	"encoding/json"
	"fmt"
	"strings"

	"pgregory.net/rapid"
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
