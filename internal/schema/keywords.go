package schema

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/big"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
)

// replaceKeywords swaps three of a compiled subschema's keywords for extensions that accept the same documents.
func replaceKeywords(s *jsonschema.Schema, p *plan) {
	if s.UniqueItems {
		s.UniqueItems, s.Extensions = false, append(s.Extensions, uniqueItems{})
	}
	if s.PropertyNames != nil {
		s.PropertyNames, s.Extensions = nil, append(s.Extensions, propertyNames{s.PropertyNames})
	}
	if each := cmp.Or(s.Items2020, asSchema(s.Items)); each != nil {
		s.Items, s.Items2020, s.AdditionalItems = nil, nil, nil // the last means nothing beside this form of items
		s.Extensions = append(s.Extensions, items{each, len(s.PrefixItems), p.each.numbers})
	}
}

// widenBounds mends each bound on a length or a count that is beyond 63 bits. The library keeps only its low ones.
func widenBounds(s *jsonschema.Schema, whole any) {
	spelled := spellingOf(s, whole)
	for keyword, bound := range map[string]*int{
		"minLength": s.MinLength, "maxLength": s.MaxLength, "minItems": s.MinItems, "maxItems": s.MaxItems,
		"minProperties": s.MinProperties, "maxProperties": s.MaxProperties, "minContains": s.MinContains, "maxContains": s.MaxContains,
	} {
		number, _ := spelled[keyword].(json.Number)
		if n, _ := number.Float64(); bound != nil && n > math.MaxInt32 { // which no document reaches
			*bound = math.MaxInt32
		}
	}
}

// spellingOf returns the object from which a subschema was compiled, or nil.
func spellingOf(s *jsonschema.Schema, v any) map[string]any {
	_, fragment, _ := strings.Cut(s.Location, "#")
	path, _ := url.PathUnescape(fragment)
	for token := range jsontext.Pointer(path).Tokens() {
		switch parent := v.(type) {
		case map[string]any:
			v = parent[token]
		case []any:
			if i, _ := strconv.Atoi(token); i >= 0 && i < len(parent) {
				v = parent[i]
			}
		}
	}
	object, _ := v.(map[string]any)
	return object
}

// items stops at the first item that fails. The library's own keeps an error for each, which is a hundred times the array's size.
type items struct {
	each    *jsonschema.Schema
	from    int
	numbers *numberRange // that each passes
}

func (k items) Validate(ctx *jsonschema.ValidatorContext, v any) {
	array, _ := v.([]any)
	for i := k.from; i < len(array); i++ {
		if k.numbers.surelyHas(array[i]) {
			continue
		} else if err := ctx.Validate(k.each, array[i], []string{strconv.Itoa(i)}); err != nil {
			ctx.AddErr(err)
			return
		}
	}
}

// propertyNames gives the right path. The library's own does not copy it, so a later member's name overwrites it.
type propertyNames struct{ each *jsonschema.Schema }

func (k propertyNames) Validate(ctx *jsonschema.ValidatorContext, v any) {
	object, _ := v.(map[string]any)
	for _, name := range slices.Sorted(maps.Keys(object)) {
		if k.each.Validate(name) != nil {
			ctx.AddError(&kind.PropertyNames{Property: name})
			return
		}
	}
}

// uniqueItems is that keyword in linear time. The library's own hashes leave out signs and nesting,
// so it compares every pair of items such as [1,-1,1] and [1,1,-1].
type uniqueItems struct{}

func (uniqueItems) Validate(ctx *jsonschema.ValidatorContext, v any) {
	items, _ := v.([]any)
	first := make(map[string]int, len(items))
	var spelling []byte
	for i, item := range items {
		spelling = appendCanonical(spelling[:0], item)
		if earlier, repeated := first[string(spelling)]; repeated {
			ctx.AddError(&kind.UniqueItems{Duplicates: [2]int{earlier, i}})
			return
		}
		first[string(spelling)] = i
	}
}

// appendCanonical spells two values alike if, and only if, JSON Schema calls them equal.
func appendCanonical(b []byte, v any) []byte {
	switch v := v.(type) {
	case json.Number:
		exact, _ := new(big.Rat).SetString(string(v)) // findHugeNumber has passed it
		b, _ = exact.AppendText(b)
	case string:
		b = fmt.Appendf(b, `"%d:%s`, len(v), v)
	case map[string]any:
		b = append(b, '{')
		for _, name := range slices.Sorted(maps.Keys(v)) {
			b = appendCanonical(appendCanonical(b, name), v[name])
		}
	case []any:
		b = append(b, '[')
		for _, item := range v {
			b = appendCanonical(b, item)
		}
	default:
		b = fmt.Append(b, v)
	}
	return append(b, ';')
}
