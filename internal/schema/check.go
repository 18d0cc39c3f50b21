package schema

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/santhosh-tekuri/jsonschema/v6"
)

// ErrTooCostly says that a document was not validated, since that would take more work than it was allowed.
var ErrTooCostly = errors.New("too large to validate")

// Rules are schemas, each with the prefix whose documents must meet it. Once they have all been added, they are safe for concurrent use.
type Rules struct {
	byPrefix map[string][]rule
	lengths  []int // that the prefixes have, in order
	byText   map[string]*source
	cache    *cache
}

type rule struct {
	name string
	// source is compiled at a first write under the prefix, so that a change to one schema does not hold up the writes of other keys.
	source *source
}

// Add adds a schema that has passed [Compile]. It is not compiled again if earlier has the same text.
func (rs *Rules) Add(name, prefix string, text []byte, earlier *Rules) {
	if rs.byPrefix == nil {
		rs.byPrefix, rs.byText = map[string][]rule{}, map[string]*source{}
		rs.cache = cmp.Or(earlier.cache, newCache())
	}
	from := cmp.Or(rs.byText[string(text)], earlier.byText[string(text)], &source{text})
	rs.byPrefix[prefix], rs.byText[string(text)] = append(rs.byPrefix[prefix], rule{name, from}), from
	if i, found := slices.BinarySearch(rs.lengths, len(prefix)); !found {
		rs.lengths = slices.Insert(rs.lengths, i, len(prefix))
	}
}

// A Request checks the documents of one write, which share a limit on work. It is not safe for concurrent use.
type Request struct {
	rules *Rules
	spent Work
	bytes int // of its documents

	used      []*source
	usedBytes int // of those, compiled
}

// use compiles a schema, unless the request has used too many.
func (r *Request) use(s *source) {
	if r.usedBytes <= requestBytesMax && !slices.Contains(r.used, s) {
		r.used, r.usedBytes = append(r.used, s), r.usedBytes+r.rules.cache.compile(s).bytes
	}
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
		r.use(rule.source) // now, since Validate may be called under a lock
	}
	return &Check{request: r, key: key, rules: rules, hidden: hidden}
}

// Validate returns a *Violation if a document is invalid, or ErrTooCostly if finding that out would take more work than limit,
// or than its size allows.
func (c *Check) Validate(doc []byte, limit Work) (Work, error) {
	m := meter{spent: Work(len(doc)) * parseWork, limit: min(limit, smallDocumentWorkMax+Work(len(doc))*workPerByte)}
	if m.over() {
		return 0, ErrTooCostly
	} else if c.request.usedBytes > requestBytesMax {
		return 0, fmt.Errorf("%w: the schemas of one write may take %d MiB once compiled; send fewer kinds of document at once", ErrTooCostly, requestBytesMax>>20)
	}
	cache := c.request.rules.cache
	parsed, err := jsonschema.UnmarshalJSON(bytes.NewReader(doc))
	if err != nil {
		return 0, err
	}
	for _, rule := range c.rules {
		made := cache.compile(rule.source)
		if made.err != nil { // another release may allow more
			return 0, &Violation{c.key, rule.name, "", "this site cannot compile it: " + made.err.Error()}
		} else if m.charge(parsed, made.schema.plan); m.over() {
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
		if err := cache.compile(rule.source).schema.compiled.Validate(parsed); err != nil {
			f := firstFault(err.(*jsonschema.ValidationError))
			if c.hidden {
				return m.spent, &Violation{c.key, rule.name, f.path, f.keyword()}
			}
			return m.spent, &Violation{c.key, rule.name, f.path, f.describe()}
		}
	}
	return m.spent, nil
}
