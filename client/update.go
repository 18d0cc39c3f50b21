package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"
)

// modifyAttempts bounds the rereads on a key that stays at the limit of siblings.
const modifyAttempts = 8

// Modify reads key, asks edit for the one value that should replace all its
// siblings, and writes that with the read's context. A value written by someone
// else in between is not lost: it stays as a sibling for the next edit to merge.
//
// If the key has too many siblings to take one more, Modify reads again, so
// edit may be called more than once. An error from edit stops it, unwritten.
func (c *Client) Modify(ctx context.Context, key string, edit func(Item) ([]byte, error)) (Result, error) {
	for attempt := 1; ; attempt++ {
		item, err := c.Get(ctx, key)
		if err != nil {
			return Result{}, err
		}
		value, err := edit(item)
		if err != nil {
			return Result{}, err
		}
		result, err := c.Put(ctx, key, value, item.Context)
		full := errors.Is(err, ErrTooManySiblings) && !errors.Is(err, ErrOutcomeUnknown)
		if !full || attempt == modifyAttempts {
			return result, err
		}
	}
}

// Read returns key's JSON siblings folded into one with merge, and whether it
// has any. It writes nothing.
//
// For every reader to get the same answer whoever merged first, merge should be
// commutative, associative and idempotent. It may modify and return a.
func Read[T any](ctx context.Context, c *Client, key string, merge func(a, b T) T) (value T, found bool, err error) {
	item, err := c.Get(ctx, key)
	if err != nil {
		return value, false, err
	}
	value, err = fold(item, merge)
	return value, len(item.Siblings) > 0, err
}

// Update is [Client.Modify] for JSON values. It merges key's siblings as [Read]
// does, starting from T's zero value if there are none, lets change edit the
// result, and stores and returns it. A sibling that is not a T is an error,
// never dropped. Fields that T does not declare are dropped, as by encoding/json.
// A number that T has rounded, as any may past 15 digits, or text that was not UTF-8, is not written back: that is refused with [ErrUnseenField].
func Update[T any](ctx context.Context, c *Client, key string, merge func(a, b T) T, change func(*T) error) (T, error) {
	var value T
	_, err := c.Modify(ctx, key, func(item Item) (encoded []byte, err error) {
		if value, err = fold(item, merge); err != nil {
			return nil, err
		}
		if err := change(&value); err != nil {
			return nil, err
		}
		if encoded, err = json.Marshal(&value); err != nil { // a field may marshal by a pointer, as it unmarshals
			return nil, err
		} else if err := json.Unmarshal(encoded, new(T)); err != nil {
			return nil, fmt.Errorf("the new value of %s could not be read again: %w", key, err)
		}
		for _, sibling := range item.Siblings {
			replaced := !utf8.Valid(sibling.Value) && bytes.ContainsRune(encoded, utf8.RuneError)
			if replaced || writesRounded(sibling.Value, recode[T](sibling.Value), encoded, recode[T]) {
				return nil, fmt.Errorf("%s: %w", key, ErrUnseenField)
			}
		}
		return encoded, checkText(&value, encoded)
	})
	return value, err
}

// writesRounded reports whether a stored value has a number that is shown as another, which is then in what would be written.
func writesRounded(stored, shown json.RawMessage, written []byte, recode func(json.RawMessage) json.RawMessage) bool {
	return keepsRounded(stored, shown, written) || movesRounded(stored, shown, written, recode)
}

// movesRounded finds a number that a float has rounded, wherever the type has put it. A like number may be there by chance,
// so the type is tried with the stored one changed.
func movesRounded(stored, shown json.RawMessage, written []byte, recode func(json.RawMessage) json.RawMessage) bool {
	had, shows, writes := countNumbers(stored), countNumbers(shown), countNumbers(textOrIncrement.ReplaceAll(written, nil))
	var suspects []string
	trial := textOrNumber.ReplaceAllFunc(stored, func(number []byte) []byte {
		if had[string(number)] <= shows[string(number)] { // it is text, or is shown as it is
			return number
		}
		wide, _ := strconv.ParseFloat(string(number), 64)
		narrow, _ := strconv.ParseFloat(string(number), 32)
		changed := number
		for _, float := range []any{wide, float32(narrow)} {
			if rounded, _ := json.Marshal(float); shows[string(rounded)] > 0 && writes[string(rounded)] > 0 && hides(number, rounded) {
				suspects = append(suspects, string(rounded))
				changed, _ = json.Marshal(cmp.Or(math.Nextafter32(float32(narrow), 0), math.SmallestNonzeroFloat32))
			}
		}
		return changed
	})
	if suspects == nil {
		return false
	}
	tried := recode(trial)
	left := countNumbers(tried)
	return tried != nil && slices.ContainsFunc(suspects, func(rounded string) bool { return left[rounded] < shows[rounded] })
}

// countNumbers returns how often some JSON has each spelling of a number.
func countNumbers(text []byte) map[string]int {
	counts := map[string]int{}
	for _, found := range textOrNumber.FindAll(text, -1) {
		if isNumber(found) {
			counts[string(found)]++
		}
	}
	return counts
}

// keepsRounded finds a number that is rounded in any way, and is shown in its stored place.
func keepsRounded(stored, shown json.RawMessage, written []byte) bool {
	if isNumber(stored) {
		return hides(stored, shown) && hasNumber(written, shown)
	}
	storedMembers, shownMembers, shownElements := members(stored), members(shown), elements(shown)
	for name, member := range storedMembers {
		if shownMembers[name] == nil {
			if n, err := strconv.Atoi(name); err == nil && storedMembers[strconv.Itoa(n)] == nil { // a map may show "09" as "9"
				name = strconv.Itoa(n)
			} else {
				name = otherCase(name, shownMembers, storedMembers)
			}
		}
		if keepsRounded(member, shownMembers[name], written) {
			return true
		}
	}
	storedElements := elements(stored)
	if sameInAnyOrder(storedElements, shownElements) {
		return false
	}
	for i, element := range storedElements {
		if i < len(shownElements) && keepsRounded(element, shownElements[i], written) {
			return true
		}
	}
	return false
}

// hasNumber reports whether some JSON has a number's digits, other than inside a longer number.
// A short one is common in text and as an increment, so there it is not taken for a copy.
func hasNumber(text, number []byte) bool {
	digits := bytes.TrimPrefix(number, []byte("-"))
	if len(digits) <= shortNumberBytes {
		text = textOrIncrement.ReplaceAll(text, nil)
	}
	return slices.ContainsFunc(unsignedNumber.FindAll(text, -1), func(found []byte) bool { return bytes.Equal(found, digits) })
}

// shortNumberBytes is less than the digits that a float32 holds.
const shortNumberBytes = 6

var textOrIncrement = regexp.MustCompile(`"\$inc":-?\d+|"(?:[^"\\]|\\.)*"`)

var textOrNumber = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|-?\d[-+.\deE]*`)

var unsignedNumber = regexp.MustCompile(`\d+(\.\d+)?([eE][-+]?\d+)?`)

func fold[T any](item Item, merge func(a, b T) T) (T, error) {
	var merged T
	for i, sibling := range item.Siblings {
		var value T
		if err := json.Unmarshal(sibling.Value, &value); err != nil {
			return merged, fmt.Errorf("decode sibling %s of %s: %w", sibling.Dot, item.Key, err)
		}
		if i > 0 {
			value = merge(merged, value)
		}
		merged = value
	}
	return merged, nil
}
