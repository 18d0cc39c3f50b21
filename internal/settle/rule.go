// Package settle decides conflicts by a stated rule, and spells the writes that settle them. It does no I/O.
package settle

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"
)

// A Side is one of a conflict's values: a sibling's bytes, or a field's JSON.
type Side struct {
	Value          []byte
	Member, Author string
	Saved          time.Time // at its edge, if it has one
}

// A Rule says which side of a conflict to keep. The zero Rule is none.
type Rule struct{ kind, name string }

// UnmarshalText reads latest, earliest, greatest, least, member:NAME or author:NAME.
func (r *Rule) UnmarshalText(text []byte) error {
	kind, name, named := strings.Cut(string(text), ":")
	byName := kind == "member" || kind == "author"
	byOrder := slices.Contains([]string{"latest", "earliest", "greatest", "least"}, kind)
	if !(byName && name != "" || byOrder && !named) {
		return fmt.Errorf("%q is not latest, earliest, greatest, least, member:NAME or author:NAME", text)
	}
	*r = Rule{kind, name}
	return nil
}

// String returns what UnmarshalText reads.
func (r Rule) String() string {
	if r.name == "" {
		return r.kind
	}
	return r.kind + ":" + r.name
}

// Choose returns the side to keep, or why the rule does not decide. It leaves nothing to chance.
func (r Rule) Choose(sides []Side) (Side, error) {
	compare := func(a, b Side) int { return a.Saved.Compare(b.Saved) }
	switch r.kind {
	case "member", "author":
		sides = slices.DeleteFunc(slices.Clone(sides), func(s Side) bool {
			return r.kind == "member" && s.Member != r.name || r.kind == "author" && s.Author != r.name
		})
		if compare = func(Side, Side) int { return 0 }; len(sides) == 0 {
			return Side{}, fmt.Errorf("no value is %s's", r.name)
		}
	case "greatest", "least":
		if compare = comparison(sides); compare == nil {
			return Side{}, errors.New("its values are not all numbers, nor all JSON strings")
		}
	}
	best := slices.MaxFunc(sides, compare)
	if r.kind == "earliest" || r.kind == "least" {
		best = slices.MinFunc(sides, compare)
	}
	ties := func(s Side) bool { return compare(s, best) == 0 && !bytes.Equal(s.Value, best.Value) }
	if slices.ContainsFunc(sides, ties) {
		return Side{}, errors.New("the rule fits several of its values")
	}
	return best, nil
}

// comparison returns the order of the sides' values, or nil if they have none.
func comparison(sides []Side) func(a, b Side) int {
	if !slices.ContainsFunc(sides, func(s Side) bool { return number(s) == nil }) {
		return func(a, b Side) int { return number(a).Cmp(number(b)) }
	} else if !slices.ContainsFunc(sides, func(s Side) bool { return text(s) == nil }) {
		return func(a, b Side) int { return cmp.Compare(*text(a), *text(b)) }
	}
	return nil
}

// number returns a value exactly, or nil if it is not a number that is cheap to hold.
func number(s Side) *big.Rat {
	const bytesMax, exponentBytesMax = 100, len("+400")
	spelt := string(bytes.TrimSpace(s.Value))
	_, exponent, _ := strings.Cut(strings.ToLower(spelt), "e")
	if len(spelt) > bytesMax || len(exponent) > exponentBytesMax || !json.Valid(s.Value) {
		return nil
	}
	n, _ := new(big.Rat).SetString(spelt)
	return n
}

func text(s Side) (spelt *string) {
	if json.Unmarshal(s.Value, &spelt) != nil {
		return nil
	}
	return spelt
}
