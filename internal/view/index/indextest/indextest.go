// Package indextest says what a query must answer, by a plain filter of what reads show, and draws patches and queries to try.
// It shares no code with the selector: it works on decoded JSON, and compares numbers as fractions.
package indextest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/document"
)

// Decode returns a JSON value, with its numbers as they are spelled.
func Decode(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	if decoder.UseNumber(); decoder.Decode(&value) != nil {
		panic(fmt.Sprintf("%q is not JSON", text))
	}
	return value
}

var unescaper = strings.NewReplacer("~1", "/", "~0", "~")

func descend(value any, path string) []any {
	for _, step := range strings.Split(path, "/")[1:] {
		object, _ := value.(map[string]any)
		array, _ := value.([]any)
		if i, err := strconv.Atoi(step); err == nil && i < len(array) {
			value = array[i]
		} else if value = object[unescaper.Replace(step)]; value == nil {
			return nil
		}
	}
	return []any{value}
}

// Values returns all that a reader sees at a path: in the document, and in its conflicts.
func Values(v document.View, path string) []any {
	values := descend(Decode(v.JSON), path)
	for _, c := range v.Conflicts {
		if rest, below := strings.CutPrefix(path+"/", c.Path+"/"); below {
			for _, value := range c.Values {
				values = append(values, descend(Decode(value.JSON), strings.TrimSuffix("/"+rest, "/"))...)
			}
		} else if name, inside := strings.CutPrefix(c.Path, path+"/"); inside && !strings.Contains(name, "/") {
			values = append(values, map[string]any{unescaper.Replace(name): true}) // a member in conflict has left its object
		}
	}
	return values
}

// Compare orders booleans, then numbers, then strings. It reports whether the two are of one of those types.
func Compare(a, b any) (order int, comparable bool) {
	if rank(a) != rank(b) || rank(a) < 0 {
		return cmp.Compare(rank(a), rank(b)), false
	} else if _, isNumber := a.(json.Number); isNumber {
		return fraction(a).Cmp(fraction(b)), true
	}
	return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)), true
}

// rank is negative for a value that is no boolean, number or string.
func rank(value any) int {
	switch value.(type) {
	case bool:
		return 0
	case json.Number:
		return 1
	case string:
		return 2
	}
	return -1
}

func fraction(number any) *big.Rat {
	r, _ := new(big.Rat).SetString(string(number.(json.Number)))
	return r
}

// Meets reports whether one value meets a condition. A nil value stands for a missing field. A nil condition is met by any string, number or boolean.
func Meets(value, condition any) bool {
	operators, isObject := condition.(map[string]any)
	if condition == nil {
		return rank(value) >= 0
	} else if !isObject {
		order, comparable := Compare(value, condition)
		return comparable && order == 0
	}
	for operator, operand := range operators {
		if !meetsOperator(value, operator, operand) {
			return false
		}
	}
	return true
}

func meetsOperator(value any, operator string, operand any) bool {
	order, comparable := Compare(value, operand)
	switch operator {
	case "$ne":
		return !comparable || order != 0
	case "$exists":
		return operand == (value != nil)
	case "$in":
		return slices.ContainsFunc(operand.([]any), func(choice any) bool { return Meets(value, choice) })
	case "$prefix":
		return comparable && strings.HasPrefix(value.(string), operand.(string))
	case "$contains":
		array, _ := value.([]any)
		set, _ := value.(map[string]any)
		name, isName := operand.(string)
		_, inSet := set[name]
		return isName && inSet || slices.ContainsFunc(array, func(element any) bool { return Meets(element, operand) })
	}
	return comparable && map[string]bool{"$lt": order < 0, "$lte": order <= 0, "$gt": order > 0, "$gte": order >= 0}[operator]
}

// Matches reports whether a document meets every condition of a decoded "where".
func Matches(v document.View, where map[string]any) bool {
	for path, condition := range where {
		if v.JSON == nil || len(meeting(v, path, condition)) == 0 {
			return false
		}
	}
	return v.JSON != nil
}

// meeting returns the values at a path that meet a condition, or all if that is nil. A missing field has the one value nil.
func meeting(v document.View, path string, condition any) []any {
	values := slices.DeleteFunc(Values(v, path), func(value any) bool { return value == nil })
	if solid := slices.DeleteFunc(slices.Clone(values), isHollow); len(solid) > 0 {
		values = solid
	} else if len(values) == 0 {
		values = []any{nil}
	}
	return slices.DeleteFunc(values, func(value any) bool { return condition != nil && !Meets(value, condition) })
}

// isHollow reports whether a value is an empty object, or an array with no string, number or boolean. In a conflict the others hide it.
func isHollow(value any) bool {
	switch value := value.(type) {
	case map[string]any:
		return len(value) == 0
	case []any:
		return !slices.ContainsFunc(value, func(element any) bool { return rank(element) >= 0 })
	}
	return false
}

// Summand returns what a matching document adds to a sum, or nil if it is skipped.
func Summand(v document.View, where map[string]any, path string) *big.Rat {
	values := meeting(v, path, where[path])
	if len(values) == 0 || slices.ContainsFunc(values, func(value any) bool { return rank(value) != 1 || Label(value) != Label(values[0]) }) {
		return nil
	}
	number := fraction(values[0])
	places, _ := number.FloatPrec()
	if digits := strings.Replace(strings.TrimLeft(number.FloatString(places), "-0"), ".", "", 1); len(digits) > 38 {
		return nil
	}
	return number
}

// Groups returns the Label of each group that a matching document counts in.
func Groups(v document.View, where map[string]any, path string) (labels []string) {
	for _, value := range Values(v, path) {
		if Meets(value, nil) && Meets(value, where[path]) {
			labels = append(labels, Label(value))
		}
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}

// Label spells equal values alike.
func Label(value any) string {
	if _, isNumber := value.(json.Number); isNumber {
		return fraction(value).RatString()
	}
	return fmt.Sprintf("%#v", value)
}
