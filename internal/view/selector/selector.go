// Package selector says which documents a query's "where" chooses. It does no I/O.
//
// Each field of a document comes to a set of terms: one for every value, even in a conflict, and one for every element
// of an array or a set. A field with none of those has the term None. Each condition comes to a set of intervals of terms,
// and matches if any term lies in any of them.
// Terms sort as their values do, so an index keeps the same terms, and walks the same intervals.
package selector

import (
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/document"
)

// The limits of a selector. They bound the work of matching one document.
const (
	PathsMax      = 16
	ChoicesMax    = 1000 // in one $in
	ValueBytesMax = 1024 // of a string, or of a number as it is spelled
)

// Why a query is refused.
var (
	ErrBad      = errors.New("bad query")
	ErrTooLarge = errors.New("the query is too large")
)

// An Interval is the terms from one up to but not including another.
type Interval struct{ From, To Term }

func point(t Term) Interval { return Interval{t, t + "\x00"} }

// IsPoint reports whether From is the interval's only term.
func (i Interval) IsPoint() bool { return i == point(i.From) }

// A Condition is what a selector asks of one field.
type Condition struct {
	Path      string
	Intervals []Interval // in order, apart and not empty; with none, nothing matches
	// Exists is the operand of $exists, or nil. No term shows it, since a missing field and an empty array both have None.
	Exists *bool
}

// meets reports whether a field meets c.
func (c *Condition) meets(f document.Field) bool {
	if terms := Terms(f); len(terms) > 0 {
		return slices.ContainsFunc(terms, c.Admits)
	}
	// A null, which only an array or a counter with no known total can hold, is no value.
	exists := f.Object || slices.ContainsFunc(f.Values, func(value []byte) bool { return value[0] != 'n' })
	return c.Admits(None) && (c.Exists == nil || *c.Exists == exists)
}

// IsPoints reports whether c lists the terms that it admits, as an equality does.
func (c *Condition) IsPoints() bool {
	return !slices.ContainsFunc(c.Intervals, func(i Interval) bool { return !i.IsPoint() })
}

// Admits reports whether a term meets c.
func (c *Condition) Admits(t Term) bool {
	i := sort.Search(len(c.Intervals), func(i int) bool { return t < c.Intervals[i].To })
	return i < len(c.Intervals) && c.Intervals[i].From <= t
}

// A Selector is conditions that must all be met, in the order of their paths.
type Selector []Condition

// At returns the condition on a path, or nil.
func (s Selector) At(path string) *Condition {
	if i := slices.IndexFunc(s, func(c Condition) bool { return c.Path == path }); i >= 0 {
		return &s[i]
	}
	return nil
}

// Matches reports whether s chooses a document.
func (s Selector) Matches(d *document.Document) bool {
	for i := range s {
		if !s[i].meets(d.Field(s[i].Path)) {
			return false
		}
	}
	return d.Exists()
}

// CheckPath passes a JSON Pointer to a field.
func CheckPath(path string) error {
	switch {
	case len(path) > document.PathBytesMax:
		return fmt.Errorf("the path %.100q... is over %d bytes", path, document.PathBytesMax)
	case !strings.HasPrefix(path, "/"):
		return fmt.Errorf("the path %q must be a JSON Pointer, which begins with a slash, such as %q", path, "/"+path)
	case !jsontext.Pointer(path).IsValid():
		return fmt.Errorf("the path %q must be a JSON Pointer, which spells ~ as ~0, and a name's slash as ~1", path)
	}
	return nil
}

// Parse reads a selector from well-formed JSON. Nothing, and a null, choose every document.
func Parse(where []byte) (s Selector, _ error) {
	if len(where) > 0 && where[0] != '{' && where[0] != 'n' {
		return nil, fmt.Errorf(`%w: where must be an object, such as {"/status": "fit"}`, ErrBad)
	}
	for path, wanted := range document.Members(where) {
		if len(s) == PathsMax {
			return nil, fmt.Errorf("%w: where may have at most %d paths", ErrBad, PathsMax)
		} else if err := CheckPath(path); err != nil {
			return nil, fmt.Errorf("%w: %w", ErrBad, err)
		}
		c, err := parseCondition(path, wanted)
		if errors.Is(err, errLongValue) {
			return nil, fmt.Errorf("%w: at %q, %w", ErrTooLarge, path, err)
		} else if err != nil {
			return nil, fmt.Errorf("%w: at %q, %w", ErrBad, path, err)
		}
		s = append(s, c)
	}
	slices.SortFunc(s, func(a, b Condition) int { return strings.Compare(a.Path, b.Path) })
	return s, nil
}

const operators = "$lt, $lte, $gt, $gte, $ne, $in, $prefix, $exists and $contains"

var errLongValue = fmt.Errorf("a value may have at most %d bytes; find a longer one by its $prefix", ValueBytesMax)

// parseCondition returns the terms that meet all of a condition's operators, so one value must meet them all.
func parseCondition(path string, wanted []byte) (Condition, error) {
	if wanted[0] != '{' {
		term, err := parseValue(wanted)
		return Condition{Path: path, Intervals: []Interval{point(term)}}, err
	}
	c := Condition{Path: path, Intervals: []Interval{everyTerm}}
	var used []string
	for operator, operand := range document.Members(wanted) {
		intervals, err := parseOperator(operator, operand)
		if err != nil {
			return c, err
		} else if operator == "$exists" {
			c.Exists = new(string(operand) == "true")
		}
		c.Intervals, used = intersect(c.Intervals, intervals), append(used, operator)
	}
	if len(used) == 0 {
		return c, errors.New("the object needs one of the operators " + operators)
	} else if len(used) > 1 && slices.Contains(used, "$contains") {
		return c, errors.New("$contains must be alone in its object")
	}
	return c, nil
}

func parseOperator(operator string, operand []byte) ([]Interval, error) {
	switch operator {
	case "$in":
		return parseChoices(operand)
	case "$exists":
		return parseExists(operand)
	case "$ne":
		if operand[0] == 'n' {
			return nil, errors.New(`a document holds no null; ask for {"$exists": true}`)
		}
		term, err := parseValue(operand)
		return []Interval{{everyTerm.From, term}, {point(term).To, everyTerm.To}}, err
	case "$lt", "$lte", "$gt", "$gte", "$prefix", "$contains":
		term, err := parseValue(operand)
		if err != nil {
			return nil, err
		}
		interval, err := compare(operator, term)
		return []Interval{interval}, err
	}
	if !strings.HasPrefix(operator, "$") {
		return nil, fmt.Errorf("%.100q is no operator; to match a field inside an object, give its whole path", operator)
	}
	return nil, fmt.Errorf("%.100q is no operator; there are %s", operator, operators)
}

func compare(operator string, t Term) (Interval, error) {
	first := t[0] & typeBits
	sameType := Interval{Term([]byte{first}), Term([]byte{first + typeStep})}
	switch {
	case operator == "$contains":
		return point(Term([]byte{t[0] + kindElement}) + t[1:]), nil
	case operator == "$prefix" && t[0] == kindString:
		return Interval{t, t + "\xff"}, nil // which UTF-8 never has
	case operator == "$prefix":
		return Interval{}, errors.New("$prefix takes a string")
	case first == kindFalse:
		return Interval{}, errors.New(operator + " takes a number or a string")
	case operator == "$lt":
		return Interval{sameType.From, t}, nil
	case operator == "$lte":
		return Interval{sameType.From, point(t).To}, nil
	case operator == "$gt":
		return Interval{point(t).To, sameType.To}, nil
	}
	return Interval{t, sameType.To}, nil
}

func parseExists(operand []byte) ([]Interval, error) {
	switch string(operand) {
	case "true":
		return []Interval{everyTerm}, nil
	case "false":
		return []Interval{point(None)}, nil
	}
	return nil, errors.New("$exists takes true or false")
}

func parseChoices(list []byte) (points []Interval, _ error) {
	if list[0] != '[' {
		return nil, errors.New("$in takes an array of values")
	}
	for _, choice := range document.Members(list) {
		term, err := parseValue(choice)
		if err != nil {
			return nil, err
		} else if len(points) == ChoicesMax {
			return nil, fmt.Errorf("$in may have at most %d values", ChoicesMax)
		}
		points = append(points, point(term))
	}
	slices.SortFunc(points, func(a, b Interval) int { return strings.Compare(string(a.From), string(b.From)) })
	return slices.Compact(points), nil
}

func parseValue(value []byte) (Term, error) {
	term := appendTerm(nil, value)
	switch {
	case value[0] == '[':
		return "", errors.New("a value must be a string, a number, true or false; use $in for any of several, or $contains for an array's element")
	case len(term) == 0:
		return "", errors.New("a value must be a string, a number, true or false")
	case len(term)-1 > ValueBytesMax || value[0] != '"' && len(value) > ValueBytesMax:
		return "", errLongValue
	}
	return Term(term), nil
}

func intersect(a, b []Interval) (both []Interval) {
	for len(a) > 0 && len(b) > 0 {
		if shared := (Interval{max(a[0].From, b[0].From), min(a[0].To, b[0].To)}); shared.From < shared.To {
			both = append(both, shared)
		}
		if a[0].To < b[0].To {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return both
}
