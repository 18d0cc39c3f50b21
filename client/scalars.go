package client

import (
	"cmp"
	"encoding/json"
	"math"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"time"
)

// A scalar is a string, number or boolean, in one spelling for each value.
type scalar string

// A scalarSet counts the occurrences of some scalars.
type scalarSet map[scalar]int

// shortNumber matches a JSON number whose exponent is small enough for it to be written out.
var shortNumber = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d{1,3})?$`)

// scalarOf ignores the respellings that lose nothing: of escapes, of a number or a quoted one, and of a time.
func scalarOf(value json.RawMessage) scalar {
	text, quoted := string(value), opens(value, '"')
	if quoted {
		_ = json.Unmarshal(value, &text) // it has been parsed before
	}
	var instant time.Time
	if shortNumber.MatchString(text) {
		exact, _ := new(big.Rat).SetString(text)
		return scalar(exact.RatString())
	} else if !quoted {
		return scalar(text)
	} else if instant.UnmarshalText([]byte(text)) == nil {
		text = instant.Format(time.RFC3339Nano)
	}
	return scalar(`"` + text)
}

// isZero reports whether a type shows this scalar for a field that has no value.
func (s scalar) isZero() bool {
	return s == `0` || s == `false` || s == `"` || s == `"0001-01-01T00:00:00Z`
}

func isScalar(value json.RawMessage) bool {
	return value != nil && string(value) != "null" && !opens(value, '{') && !opens(value, '[')
}

// scalarsIn appends the scalars of a value, at any depth. Members' names are not among them.
func scalarsIn(found []json.RawMessage, value json.RawMessage) []json.RawMessage {
	if isScalar(value) {
		return append(found, value)
	}
	for _, member := range members(value) {
		found = scalarsIn(found, member)
	}
	for _, element := range elements(value) {
		found = scalarsIn(found, element)
	}
	return found
}

// find returns a scalar of a value that is in the set, or nil.
func (s scalarSet) find(value json.RawMessage) json.RawMessage {
	if len(s) == 0 {
		return nil
	}
	for _, found := range scalarsIn(nil, value) {
		if s[scalarOf(found)] > 0 {
			return found
		}
	}
	return nil
}

// sameValue reports whether two values differ in no more than their spelling, and members that are null.
func sameValue(a, b json.RawMessage) bool {
	if sameBytes(a, b) {
		return true
	} else if has, other := members(a), members(b); has != nil && other != nil {
		for name := range has {
			if !sameValue(has[name], other[name]) {
				return false
			}
		}
		return len(has) == len(other)
	} else if opens(a, '[') && opens(b, '[') {
		return slices.EqualFunc(elements(a), elements(b), sameValue)
	}
	return isScalar(a) && isScalar(b) && scalarOf(a) == scalarOf(b)
}

// A mismatch is a place where the stored value and the type's encoding have different scalars. Either may be nil.
type mismatch struct{ stored, shown json.RawMessage }

func appendMismatches(found []mismatch, stored, shown json.RawMessage) []mismatch {
	switch {
	case sameBytes(stored, shown):
	case opens(stored, '{') && opens(shown, '{'):
		has, shows := members(stored), members(shown)
		for name := range has {
			found = appendMismatches(found, has[name], shows[name])
			delete(shows, name)
		}
		for _, member := range shows {
			found = appendMismatches(found, nil, member)
		}
	case opens(stored, '[') && opens(shown, '['):
		has, shows := elements(stored), elements(shown)
		has, shows = without(has, shows), without(shows, has) // the type may write them in another order
		for i := range max(len(has), len(shows)) {
			found = appendMismatches(found, elementAt(has, i), elementAt(shows, i))
		}
	case isScalar(stored) && isScalar(shown):
		if !sameValue(stored, shown) {
			found = append(found, mismatch{stored, shown})
		}
	default:
		for _, value := range scalarsIn(nil, stored) {
			found = append(found, mismatch{stored: value})
		}
		for _, value := range scalarsIn(nil, shown) {
			found = append(found, mismatch{shown: value})
		}
	}
	return found
}

// without returns some elements, less one occurrence of each of some others.
func without(all, others []json.RawMessage) (rest []json.RawMessage) {
	counts := map[string]int{}
	for _, other := range others {
		counts[string(other)]++
	}
	for _, element := range all {
		if counts[string(element)]--; counts[string(element)] < 0 {
			rest = append(rest, element)
		}
	}
	return rest
}

func elementAt(array []json.RawMessage, i int) json.RawMessage {
	if i < len(array) {
		return array[i]
	}
	return nil
}

// altered returns the scalars that a type shows in place of stored ones, of the kind that matters.
//
// A stored scalar is lost if the type shows it less often than it is stored. One that is only shown elsewhere, as in
// an array that the type sorts, is not. A scalar stands for a lost one if it is shown in that one's place. A type may
// also move a number as it rounds it, so a number that is not stored stands for a lost one that is near it.
func altered(stored, shown json.RawMessage, matters func(stored json.RawMessage) bool) scalarSet {
	mismatches, surplus := appendMismatches(nil, stored, shown), scalarSet{}
	for _, m := range mismatches {
		surplus[scalarOf(m.stored)]++
		surplus[scalarOf(m.shown)]--
	}
	found := scalarSet{}
	var lostNumbers []float64
	for _, m := range mismatches {
		if m.stored == nil || surplus[scalarOf(m.stored)] <= 0 || !matters(m.stored) {
			continue
		} else if m.shown != nil {
			found[scalarOf(m.shown)]++
		}
		if n, err := strconv.ParseFloat(string(m.stored), 64); err == nil {
			lostNumbers = append(lostNumbers, n)
		}
	}
	slices.Sort(lostNumbers)
	for _, m := range mismatches {
		n, err := strconv.ParseFloat(string(m.shown), 64)
		if err == nil && surplus[scalarOf(m.shown)] < 0 && mayBeRounded(n, lostNumbers) {
			found[scalarOf(m.shown)]++
		}
	}
	return found
}

// mayBeRounded reports whether a number could have come from one of some sorted others, by passing through a float or
// by losing decimals. Zero is what an absent field shows, so it counts only for a float.
func mayBeRounded(n float64, sorted []float64) bool {
	_, isNear := slices.BinarySearchFunc(sorted, n, func(other, n float64) int {
		if float32(other) == float32(n) || n != 0 && math.Abs(other-n) <= 0.5 {
			return 0
		}
		return cmp.Compare(other, n)
	})
	return isNear
}
