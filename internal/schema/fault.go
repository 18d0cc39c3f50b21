package schema

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/santhosh-tekuri/jsonschema/v6/kind"
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// ErrInvalid is what every [Violation] is.
var ErrInvalid = errors.New("the document would not meet its schema")

// A Violation says where a document does not meet a schema.
type Violation struct {
	Key    string
	Schema string // its name
	Path   string // a JSON Pointer into the document; empty for the whole of it
	Reason string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("the schema %s does not allow %.200s: %s", v.Schema, cmp.Or(v.Path, "the document"), v.Reason)
}

func (v *Violation) Unwrap() error { return ErrInvalid }

// A fault is one keyword that one value fails.
type fault struct {
	path string
	kind jsonschema.ErrorKind
}

// firstFault returns the fault with the least path, since the library finds them in no fixed order.
// It does not look inside anyOf, oneOf or contains, where no one branch is to blame.
func firstFault(e *jsonschema.ValidationError) fault {
	var names []string // of the members that are at fault
	switch k := e.ErrorKind.(type) {
	case *kind.Schema, *kind.Group, *kind.Reference, *kind.AllOf:
		first := firstFault(e.Causes[0])
		for _, cause := range e.Causes[1:] {
			if f := firstFault(cause); f.path < first.path {
				first = f
			}
		}
		return first
	case *kind.Required:
		names = k.Missing
	case *kind.DependentRequired:
		names = k.Missing
	case *kind.Dependency:
		names = k.Missing
	case *kind.AdditionalProperties:
		names = k.Properties
	case *kind.PropertyNames:
		names = []string{k.Property}
	}
	slices.Sort(names)
	return fault{pointer(e.InstanceLocation...) + pointer(names[:min(len(names), 1)]...), e.ErrorKind}
}

var tokenEscapes = strings.NewReplacer("~", "~0", "/", "~1")

func pointer(tokens ...string) string {
	var p []byte
	for _, token := range tokens {
		p = append(append(p, '/'), tokenEscapes.Replace(token)...)
	}
	return string(p)
}

// describe may quote the value. It leaves out the middle of a long sentence, which begins with the value and ends with the rule.
func (f fault) describe() string {
	const halfBytes = 150
	text := f.kind.LocalizedString(message.NewPrinter(language.English))
	if len(text) > 2*halfBytes {
		text = strings.ToValidUTF8(text[:halfBytes]+"…"+text[len(text)-halfBytes:], "")
	}
	return text
}

// keyword names the rule, and shows nothing of the value.
func (f fault) keyword() string {
	return "it fails " + cmp.Or(strings.Join(f.kind.KeywordPath(), "/"), "a rule")
}
