// Package required says which top-level fields the declared schemas require of a document.
//
// A write is validated where it is made, so a merge can still lack one. That is how a stump shows: what a delete leaves
// of a document that was patched meanwhile.
package required

import (
	"crypto/sha256"
	"encoding/json"
	"slices"
	"strings"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/schema"
	"depotledger.example/depot/internal/system/declared"
)

// Fields are the requirements of some schemas. They never change.
type Fields struct {
	byPrefix map[string][]string // names in order, by the prefix of stored keys
	lengths  []int               // that the prefixes have, in order
	digest   string
}

// NewView returns the view of a snapshot's Fields.
func NewView() *declared.View[*Fields] { return declared.NewView(declared.Schemas, compile) }

// compile heeds every concurrent version of a schema, as validation does.
func compile(entries []declared.Entry) *Fields {
	f := &Fields{byPrefix: map[string][]string{}}
	for _, e := range entries {
		for _, value := range e.Values {
			var d struct {
				Prefix string
				Schema json.RawMessage
			}
			_ = json.Unmarshal(value, &d) // it was checked when it was declared
			if names, prefix := schema.Required(d.Schema), document.Prefix+d.Prefix; len(names) > 0 {
				f.byPrefix[prefix], f.lengths = union(f.byPrefix[prefix], names), append(f.lengths, len(prefix))
			}
		}
	}
	slices.Sort(f.lengths)
	if f.lengths = slices.Compact(f.lengths); len(f.lengths) > 0 {
		text, _ := json.Marshal(f.byPrefix) // in the order of its keys
		sum := sha256.Sum256(text)
		f.digest = string(sum[:16])
	}
	return f
}

func union(a, b []string) []string {
	if len(a) == 0 {
		return b
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// Digest is the same for two Fields only if they require the same. It is empty if they require nothing.
func (f *Fields) Digest() string { return f.digest }

// Of returns the names that are required of a stored key's document, in order. They must not be changed.
func (f *Fields) Of(key string) (names []string) {
	if !strings.HasPrefix(key, document.Prefix) {
		return nil
	}
	for _, length := range f.lengths {
		if length > len(key) {
			break
		} else if more := f.byPrefix[key[:length]]; more != nil {
			names = union(names, more)
		}
	}
	return names
}
