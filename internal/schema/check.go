package schema

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// ErrTooCostly says that a document was not validated, since that would take more work than it was allowed.
var ErrTooCostly = errors.New("too large to validate")

// Rules are schemas, each with the prefix whose documents must meet it. Once they have all been added, they are safe for concurrent use.
type Rules struct {
	byPrefix map[string][]rule
	lengths  []int // that the prefixes have, in order
	byText   map[string]func() (*Schema, error)
}

type rule struct {
	name string
	// compiled waits for a first write under the prefix, so that a change to one schema does not hold up the writes of other keys.
	compiled func() (*Schema, error)
}

// Add adds a schema that has passed [Compile]. It is not compiled again if earlier has the same text.
func (rs *Rules) Add(name, prefix string, text []byte, earlier *Rules) {
	if rs.byPrefix == nil {
		rs.byPrefix, rs.byText = map[string][]rule{}, map[string]func() (*Schema, error){}
	}
	compiled := earlier.byText[string(text)]
	if compiled == nil {
		compiled = sync.OnceValues(func() (*Schema, error) { return Compile(text) })
	}
	rs.byPrefix[prefix], rs.byText[string(text)] = append(rs.byPrefix[prefix], rule{name, compiled}), compiled
	if i, found := slices.BinarySearch(rs.lengths, len(prefix)); !found {
		rs.lengths = slices.Insert(rs.lengths, i, len(prefix))
	}
}

// A Request checks the documents of one write, which share a limit on work. It is not safe for concurrent use.
type Request struct {
	rules *Rules
	spent Work
	bytes int // of its documents
}

// NewRequest returns nil, which passes every document, if there are no rules.
func (rs *Rules) NewRequest() *Request {
	if rs.lengths == nil {
		return nil
	}
	return &Request{rules: rs}
}

// A Check validates the documents of one key.
type Check struct {
	request *Request
	key     string
	rules   []rule
	hidden  bool
	// These are of the last validation. A write may be drafted again, and is charged to its request once.
	spent Work
	bytes int
}

// For returns the check of every rule whose prefix a key has, or nil if there is none. If hidden is set, its errors quote no value.
func (r *Request) For(key string, hidden bool) *Check {
	if r == nil {
		return nil
	}
	var rules []rule
	for _, length := range r.rules.lengths {
		if length <= len(key) {
			rules = append(rules, r.rules.byPrefix[key[:length]]...)
		}
	}
	if rules == nil {
		return nil
	}
	for _, rule := range rules {
		_, _ = rule.compiled() // now, since Validate may be called under a lock
	}
	return &Check{request: r, key: key, rules: rules, hidden: hidden}
}

// Validate returns a *Violation if a document is invalid, or ErrTooCostly if finding that out would take more work than limit,
// or than its size allows.
func (c *Check) Validate(doc []byte, limit Work) (Work, error) {
	m := meter{spent: Work(len(doc)) * parseWork, limit: min(limit, smallDocumentWorkMax+Work(len(doc))*workPerByte)}
	if m.over() {
		return 0, ErrTooCostly
	}
	parsed, err := jsonschema.UnmarshalJSON(bytes.NewReader(doc))
	if err != nil {
		return 0, err
	}
	for _, rule := range c.rules {
		s, err := rule.compiled()
		if err != nil { // another release may allow more
			return 0, &Violation{c.key, rule.name, "", "this site cannot compile it: " + err.Error()}
		} else if m.charge(parsed, s.plan); m.over() {
			return 0, fmt.Errorf("%w against the schema %s: use shorter arrays and strings, or fewer rules for them", ErrTooCostly, rule.name)
		}
	}
	c.request.spent, c.spent = c.request.spent-c.spent+m.spent, m.spent
	c.request.bytes, c.bytes = c.request.bytes-c.bytes+len(doc), len(doc)
	if c.request.spent > min(requestWorkMax, smallRequestWorkMax+Work(c.request.bytes)*workPerByte) {
		return 0, fmt.Errorf("%w: send fewer documents at once", ErrTooCostly)
	} else if path, found := findHugeNumber(parsed); found {
		return m.spent, &Violation{c.key, c.rules[0].name, path, hugeNumber}
	}
	for _, rule := range c.rules {
		s, _ := rule.compiled()
		if err := s.compiled.Validate(parsed); err != nil {
			f := firstFault(err.(*jsonschema.ValidationError))
			if c.hidden {
				return m.spent, &Violation{c.key, rule.name, f.path, f.keyword()}
			}
			return m.spent, &Violation{c.key, rule.name, f.path, f.describe()}
		}
	}
	return m.spent, nil
}
