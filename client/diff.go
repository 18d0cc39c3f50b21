package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strings"
)

// A field is one value of a document: as the replica holds it, as the caller's type
// encoded that, and as it did after the caller's change. A nil value is absent.
type field struct {
	path                  string
	stored, before, after json.RawMessage
	// read is after, with each counter as it was read. It is nil unless some counter has been added to.
	read json.RawMessage
}

// A differ finds the patch that makes the caller's change, and no other.
type differ struct {
	whole     field
	changes   []change
	conflicts []Conflict
	// recode passes a document through the caller's type.
	recode func(doc json.RawMessage) json.RawMessage
	// value is the caller's, after its change.
	value reflect.Value
	// outline is the stored document, with only its short fields.
	outline json.RawMessage
	// inArray says that paths lead through an array, so that nothing can be put at one.
	inArray bool
	// leftOut says that paths lead through a struct that omitzero would leave out, but for the marks of its Counters.
	leftOut bool
}

// diff returns the merge patch for a field, or nil if it has not changed.
func (d differ) diff(f field) (any, error) {
	if bytes.Equal(f.before, f.after) {
		return nil, nil
	}
	is := allMembers(f.after)
	for name, value := range is {
		if string(value) != "null" {
			continue
		} else if strings.HasPrefix(name, "$") { // dropping it would leave {}, which replaces the field
			return nil, fmt.Errorf("%s: %s has no operand: %w", f.path, name, ErrBadRequest)
		}
		delete(is, name)
	}
	if added := is["$inc"]; added != nil {
		total, sets := f.total(added)
		if !sets && (string(f.read) != newCount || f.stored == nil && !d.conflicted(f.path)) {
			return f.after, nil
		}
		f.after = total
		return d.diff(f)
	} else if f.after == nil && members(f.before) != nil && hides(f.stored, f.before) {
		// A type that omits an object with no declared fields does so by omitzero. Any other object goes whole only if the caller has removed it.
		if shown, read := d.recodeAt(f.path, struct{}{}); read && shown == nil {
			is = map[string]json.RawMessage{} // its declared fields were cleared, and the rest stay
		} else if !isRemoved(d.value, strings.Split(f.path, "/")[1:]) {
			return nil, needsPatch(f.path)
		}
	}
	for _, c := range d.conflicts {
		if c.Path == f.path || is == nil && strings.HasPrefix(c.Path, f.path+"/") {
			return nil, fmt.Errorf("%s: %w", c.Path, ErrUnseenConflict)
		}
	}
	switch {
	case is != nil && !d.displaced(f, is):
		return d.diffObject(f, is)
	case is != nil:
		return nil, needsPatch(f.path)
	case elements(f.after) != nil || elements(f.before) != nil && f.after == nil:
		return d.array(f)
	case d.moved(f.path, f.stored, f.before):
		return nil, needsPatch(f.path)
	}
	return f.after, nil // which marshals as null if it is absent
}

func needsPatch(path string) error {
	return fmt.Errorf("%s: %w: make it with Patch", path, ErrUnseenField)
}

func (d differ) conflicted(path string) bool {
	return slices.ContainsFunc(d.conflicts, func(c Conflict) bool { return c.Path == path })
}

// total returns a counter's value, and whether the field must be set to that, since the count was not read from it.
func (f field) total(added json.RawMessage) (_ json.RawMessage, sets bool) {
	var stored, read, n big.Int
	if f.read != nil && read.UnmarshalJSON(f.read) != nil || n.UnmarshalJSON(added) != nil { // it is no Counter; a zero one may be omitted
		return nil, false
	}
	sets = f.stored != nil && stored.UnmarshalJSON(f.stored) != nil || stored.Cmp(&read) != 0
	return n.Add(&n, &read).Append(nil, 10), sets
}

func (d differ) diffObject(f field, is map[string]json.RawMessage) (any, error) {
	stored, was, read := members(f.stored), members(f.before), members(f.read)
	for name := range was {
		if is[name] == nil {
			is[name] = nil
		}
	}
	patch, twins := map[string]any{}, d.twinsAt(f.path, stored, was)
	for name := range is {
		path := f.path + "/" + pointerEscaper.Replace(name)
		changed, err := d.diff(field{path, stored[name], was[name], is[name], read[name]})
		if err != nil {
			return nil, err
		} else if changed == nil {
			continue
		}
		if other := twins.of(name); other != "" && stored[other] == nil {
			return nil, fmt.Errorf("%s is stored as %q: %w", path, other, ErrUnseenConflict)
		} else if other != "" {
			return nil, fmt.Errorf("%s is stored as %q: %w", path, other, ErrUnseenField)
		}
		patch[name] = changed
	}
	if len(patch) == 0 && was != nil {
		return nil, nil
	}
	return patch, nil
}

// array returns an array that has changed, with the stored text of each element that has not.
// Elements have no names, so one that was edited cannot be told from a new one in its place.
func (d differ) array(f field) (any, error) {
	stored, was, is := elements(f.stored), elements(f.before), elements(f.after)
	unseen := needsPatch(f.path)
	if len(stored) > len(was) {
		return nil, unseen
	}
	was = d.inStoredOrder(f.path, stored, was)
	alike := map[string][]json.RawMessage{} // the stored elements, by how the type encodes them
	for i, element := range stored {
		alike[string(was[i])] = append(alike[string(was[i])], element)
	}
	old, sent := withHidden(elements(f.before), alike), withHidden(is, alike)
	kept, added := map[string]bool{}, false
	for i, element := range is {
		if texts := alike[string(element)]; len(texts) > 0 {
			is[i], alike[string(element)], kept[string(element)] = texts[0], texts[1:], true
		} else if added = true; hasOperator(element) {
			return nil, fmt.Errorf("%s: an array is one value, and cannot hold a counter, $max or $min: %w", f.path, ErrBadRequest)
		}
	}
	for i, element := range stored {
		gone := alike[string(was[i])]
		if len(gone) == 0 {
			continue
		}
		// Of several that look alike, nothing says which has gone. One that has gone may have been edited, or moved.
		unsure := kept[string(was[i])] && !bytes.Equal(element, gone[0]) && (hides(element, was[i]) || hides(gone[0], was[i]))
		if unsure || added && !isNumber(element) && hides(element, was[i]) || d.moved(f.path, element, was[i]) {
			return nil, unseen
		}
	}
	if d.mayBeEdited(f, old, sent) || !d.readsAlike(f.path, is, elements(f.after)) { // some element was taken for another
		return nil, unseen
	}
	return is, nil
}

// withHidden returns some elements, with its stored text in place of each that hides a field. alike has those texts, in order.
func withHidden(shown []json.RawMessage, alike map[string][]json.RawMessage) []json.RawMessage {
	all, used := slices.Clone(shown), map[string]int{}
	for i, element := range shown {
		if texts, n := alike[string(element)], used[string(element)]; n < len(texts) && hidesField(texts[n], element) {
			all[i] = texts[n]
		}
		used[string(element)]++
	}
	return all
}

// mayBeEdited reports whether an element with undeclared fields has left its place, other than by insertions alone or removals alone.
// Edits that make elements look as others did cannot be told from that.
func (d differ) mayBeEdited(f field, old, sent []json.RawMessage) bool {
	if isSubsequence(old, sent) || isSubsequence(sent, old) {
		return false
	}
	for i, shown := range elements(f.before) {
		if bytes.Equal(old[i], shown) || i < len(sent) && bytes.Equal(old[i], sent[i]) {
			continue
		}
		filled := withoutZeros(old[i]) // since a declared zero may be left out too
		array, _ := d.recodeAt(f.path, []json.RawMessage{filled})
		if alone := elements(array); len(alone) != 1 || hidesField(filled, alone[0]) {
			return true
		}
	}
	return false
}

// nonZeros has a value of the same kind for each that omitempty leaves out, other than a number.
var nonZeros = map[string]string{`false`: `true`, `""`: `"1"`, `[]`: `[null]`, `{}`: `{"1":null}`}

func withoutZeros(value json.RawMessage) json.RawMessage {
	if other, isZero := nonZeros[string(value)]; isZero {
		return json.RawMessage(other)
	} else if isNumber(value) && !isRounded(value, json.RawMessage(`0`)) {
		return json.RawMessage(`1`)
	} else if object := members(value); object != nil {
		for name, member := range object {
			object[name] = withoutZeros(member)
		}
		return replaced(nil, nil, object)
	} else if array := elements(value); array != nil {
		for i, element := range array {
			array[i] = withoutZeros(element)
		}
		return replaced(nil, nil, array)
	}
	return value
}

func isSubsequence(part, whole []json.RawMessage) bool {
	for _, element := range whole {
		if len(part) > 0 && bytes.Equal(part[0], element) {
			part = part[1:]
		}
	}
	return len(part) == 0
}

// moved reports whether a value that was removed from path may have gone elsewhere, edited or not, without what the type does not show of it.
func (d differ) moved(path string, stored, before json.RawMessage) bool {
	if before == nil || !hides(stored, before) {
		return false
	} else if bytes.Count(d.whole.after, before) >= bytes.Count(d.whole.before, before) {
		return true
	}
	had := members(before)
	return !isNumber(stored) && slices.ContainsFunc(d.changes, func(c change) bool {
		held := strings.HasPrefix(path, c.path+"/")
		for name, value := range c.is {
			quoted, _ := marshal(name) // it is a string
			if !bytes.Equal(c.was[name], value) && (bytes.Equal(had[name], value) || !held && bytes.Contains(before, append(quoted, ':'))) {
				return true
			}
		}
		return c.was == nil
	})
}

// displaced reports whether an object that has changed may really have moved, and left what the type does not show of it to another
// in its place: if some other has come to be just as it was, or a new one has all its old values, or any while it keeps none and is not the root.
// Or if another has gained one of its values, and either keeps none of its own or is now more like the old object than this one is.
func (d differ) displaced(f field, is map[string]json.RawMessage) bool {
	had := members(f.before)
	if len(had) == 0 || !hides(f.stored, f.before) {
		return false
	}
	kept := shared(had, is)
	return slices.ContainsFunc(d.changes, func(c change) bool {
		n := shared(had, c.is)
		if n == len(had) && n == len(c.is) {
			return c.path != f.path
		}
		if f.path != "" && c.path != f.path && c.gainsFrom(had) && (n > kept || c.keepsNothing()) {
			return true
		}
		return c.was == nil && (n == len(had) && kept < n || n > 0 && kept == 0 && f.path != "")
	})
}

// gainsFrom reports whether an object has gained a value that another had. A zero value is no sign of where it came from.
func (c change) gainsFrom(other map[string]json.RawMessage) bool {
	for name, value := range c.is {
		if !isZero(value) && bytes.Equal(other[name], value) && !bytes.Equal(c.was[name], value) {
			return true
		}
	}
	return false
}

// keepsNothing reports whether an object is new, or has had every value replaced that was not zero.
func (c change) keepsNothing() bool {
	for name, value := range c.was {
		if !isZero(value) && bytes.Equal(c.is[name], value) {
			return false
		}
	}
	return true
}

func isZero(value json.RawMessage) bool {
	return slices.Contains([]string{`false`, `0`, `""`, `[]`, `{}`, `"0001-01-01T00:00:00Z"`}, string(value))
}

// shared counts the members that two objects have alike.
func shared(a, b map[string]json.RawMessage) (n int) {
	for name, value := range a {
		if bytes.Equal(b[name], value) {
			n++
		}
	}
	return n
}

// A change is an object that is new or has changed. A new one had nil members, as has each new element of an array.
type change struct {
	path    string
	was, is map[string]json.RawMessage
}

func appendChanges(changes []change, f field) []change {
	was, is := members(f.before), members(f.after)
	if bytes.Equal(f.before, f.after) || is["$inc"] != nil {
		return changes
	} else if is != nil {
		for name := range is {
			changes = appendChanges(changes, field{path: f.path + "/" + pointerEscaper.Replace(name), before: was[name], after: is[name]})
		}
		return append(changes, change{f.path, was, is})
	}
	had := map[string]int{}
	for _, element := range elements(f.before) {
		had[string(element)]++
	}
	for _, element := range elements(f.after) {
		if had[string(element)]--; had[string(element)] < 0 {
			changes = appendChanges(changes, field{path: f.path + "/-", after: element})
		}
	}
	return changes
}

// hides reports whether a stored value has a field, an element or a digit that its encoding by the type has not.
func hides(stored, shown json.RawMessage) bool { return hidesBy(stored, shown, isRounded) }

// hidesField is hides, apart from digits, which belong to their number wherever that goes.
func hidesField(stored, shown json.RawMessage) bool {
	return hidesBy(stored, shown, func(_, _ json.RawMessage) bool { return false })
}

func hidesBy(stored, shown json.RawMessage, hidesDigit func(stored, shown json.RawMessage) bool) bool {
	if stored == nil || string(stored) == "null" || bytes.Equal(stored, shown) {
		return false
	}
	has, shows := members(stored), members(shown)
	for name := range has {
		if shows[name] == nil || hidesBy(has[name], shows[name], hidesDigit) {
			return true
		}
	}
	if all := elements(stored); all != nil {
		return !slices.EqualFunc(all, elements(shown), func(a, b json.RawMessage) bool { return !hidesBy(a, b, hidesDigit) })
	}
	return isNumber(stored) && isNumber(shown) && hidesDigit(stored, shown)
}

func isRounded(stored, shown json.RawMessage) bool {
	exact, _ := new(big.Rat).SetString(string(stored)) // nil if its exponent is vast
	rounded, _ := new(big.Rat).SetString(string(shown))
	return exact == nil || rounded == nil || exact.Cmp(rounded) != 0
}

func isNumber(value json.RawMessage) bool {
	return len(value) > 0 && (value[0] == '-' || '0' <= value[0] && value[0] <= '9')
}

func hasOperator(value json.RawMessage) bool {
	if !bytes.Contains(value, []byte(`"$`)) && !bytes.Contains(value, []byte(`"\u0024`)) {
		return false
	}
	for name, member := range members(value) {
		if name == "$inc" || name == "$max" || name == "$min" || hasOperator(member) {
			return true
		}
	}
	return slices.ContainsFunc(elements(value), hasOperator)
}

// opens spares decoding a value of another kind, which would go through all of it.
func opens(value json.RawMessage, bracket byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(value), []byte{bracket})
}

// members returns those of an object that are not null, or nil for any other value.
func members(value json.RawMessage) map[string]json.RawMessage {
	object := allMembers(value)
	for name, member := range object {
		if string(member) == "null" {
			delete(object, name)
		}
	}
	return object
}

// allMembers is members, with the nulls too.
func allMembers(value json.RawMessage) (object map[string]json.RawMessage) {
	if !opens(value, '{') || json.Unmarshal(value, &object) != nil {
		return nil
	}
	return object
}

// elements returns those of an array, or nil for any other value.
func elements(value json.RawMessage) (array []json.RawMessage) {
	if !opens(value, '[') || json.Unmarshal(value, &array) != nil {
		return nil
	}
	return array
}
