// Package schema checks documents against JSON Schemas. It does no I/O and reads no time.
//
// A library does the validation. This package keeps that from fetching anything, and bounds its work:
// [Compile] refuses a schema that could make one value or a small document costly, and a [Check] prices a document before it validates it.
package schema

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// The limits of a schema's text. Every member and edge compiles it, and compiling is quadratic in its subschemas.
const (
	objectsMax = 1024 // booleans count too, since each may be a subschema
	numbersMax = 1024 // checking that an enum's values differ is quadratic, if they are arrays of numbers
	depthMax   = 64
	// allPathBytesMax bounds the paths of those together, since the library compares each with every other.
	allPathBytesMax = 128 << 10
)

// The limits of a number, in a schema or in a document that has one. Validation does exact arithmetic,
// in which 1e999999 has a million digits. Every float64 and every 256-bit integer is within them.
const (
	numberBytesMax = 100
	exponentMax    = 400
)

// ErrBad says why a schema cannot be declared.
var ErrBad = errors.New("bad schema")

// location is the base of a schema's references. Nothing is ever loaded from it.
const location = "depot:///schema"

// A Schema is a compiled JSON Schema. It is safe for concurrent use.
type Schema struct {
	compiled *jsonschema.Schema
	plan     *plan
	bytes    int // that it takes, at most
}

// What each part of a schema takes once it is compiled, at most.
const (
	objectBytes      = 2 << 10
	textByteBytes    = 32
	instructionBytes = 128
	tableBytes       = 12 << 10 // of a \p
)

// Compile reads a schema of draft 2020-12, or of the earlier draft that its $schema names. Formats are asserted.
func Compile(text []byte) (*Schema, error) {
	s, err := compile(text)
	if load, ok := errors.AsType[*jsonschema.LoadURLError](err); ok {
		return nil, fmt.Errorf("%w: it refers to %.200q, and a schema never fetches anything; copy that into $defs", ErrBad, load.URL)
	} else if meta, ok := errors.AsType[*jsonschema.SchemaValidationError](err); ok {
		if invalid, ok := errors.AsType[*jsonschema.ValidationError](meta.Err); ok {
			f := firstFault(invalid)
			return nil, fmt.Errorf("%w: at %.200q: %s", ErrBad, f.path, f.describe())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %.500v", ErrBad, err)
	}
	return s, nil
}

func compile(text []byte) (*Schema, error) {
	parsed, err := jsonschema.UnmarshalJSON(bytes.NewReader(text))
	if err != nil {
		return nil, fmt.Errorf("it is missing, or is not JSON: %w", err)
	}
	var size extent
	if size.add(parsed, 0, 0); size.objects > objectsMax || size.numbers > numbersMax || size.depth > depthMax {
		return nil, fmt.Errorf("it may have %d objects and booleans, and %d numbers, nested %d deep", objectsMax, numbersMax, depthMax)
	} else if size.pathBytes > allPathBytesMax {
		return nil, fmt.Errorf("the paths of its objects and booleans may have %d bytes in all; use shorter names, or move parts into $defs", allPathBytesMax)
	} else if path, found := findHugeNumber(parsed); found {
		return nil, fmt.Errorf("at %q: %s", path, hugeNumber)
	}
	planner := newPlanner(parsed)
	compiler := jsonschema.NewCompiler()
	compiler.DefaultDraft(jsonschema.Draft2020)
	compiler.UseLoader(jsonschema.SchemeURLLoader{}) // the default reads files
	compiler.UseRegexpEngine(planner.compilePattern)
	compiler.AssertFormat()
	addFormats(compiler)
	if err := compiler.AddResource(location, parsed); err != nil {
		return nil, err
	}
	compiled, err := compiler.Compile(location)
	if err != nil {
		return nil, err
	}
	plan, err := planner.plan(compiled)
	memory := size.objects*objectBytes + size.pathBytes + len(text)*textByteBytes + planner.patternBytes
	return &Schema{compiled, plan, memory}, err
}

// An extent counts the objects and booleans in a parsed schema, the bytes of their paths, its numbers, and how deeply it is nested.
type extent struct{ objects, pathBytes, numbers, depth int }

// add counts a value and all that is inside it.
func (e *extent) add(v any, depth, pathBytes int) {
	e.depth = max(e.depth, depth)
	switch v := v.(type) {
	case json.Number:
		e.numbers++
	case bool:
		e.objects, e.pathBytes = e.objects+1, e.pathBytes+pathBytes
	case map[string]any:
		for _, keyword := range []string{"$id", "id"} { // it begins the URL of everything inside
			id, _ := v[keyword].(string)
			pathBytes += len(id)
		}
		e.objects, e.pathBytes = e.objects+1, e.pathBytes+pathBytes
		for name, member := range v {
			e.add(member, depth+1, pathBytes+1+len(name))
		}
	case []any:
		for _, item := range v {
			e.add(item, depth+1, pathBytes+len("/0"))
		}
	}
}

var hugeNumber = fmt.Sprintf("a number may have %d characters, and an exponent within ±%d", numberBytesMax, exponentMax)

// findHugeNumber returns the JSON Pointer of a number that is past the limits.
func findHugeNumber(v any) (path string, found bool) {
	tokens, found := tokensOfHugeNumber(v)
	slices.Reverse(tokens)
	return pointer(tokens...), found
}

// tokensOfHugeNumber returns those of that pointer, from the last to the first.
func tokensOfHugeNumber(v any) (tokens []string, found bool) {
	switch v := v.(type) {
	case json.Number:
		exponent := 0
		if i := strings.IndexAny(string(v), "eE"); i >= 0 {
			exponent, _ = strconv.Atoi(string(v[i+1:])) // one that is out of range comes back as the greatest or least int
		}
		return nil, len(v) > numberBytesMax || exponent > exponentMax || exponent < -exponentMax
	case map[string]any:
		for name, member := range v {
			if tokens, found := tokensOfHugeNumber(member); found {
				return append(tokens, name), true
			}
		}
	case []any:
		for i, item := range v {
			if tokens, found := tokensOfHugeNumber(item); found {
				return append(tokens, strconv.Itoa(i)), true
			}
		}
	}
	return nil, false
}
