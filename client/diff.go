package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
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

// member returns the field under a name, given the members of each of f's forms.
func (f field) member(name string, stored, before, after, read map[string]json.RawMessage) field {
	return field{f.path + "/" + pointerEscaper.Replace(name), stored[name], before[name], after[name], read[name]}
}

// A differ finds the patch that makes the caller's change, and no other.
//
// It sees only two encodings of the caller's value, and those cannot tell a move or a removal from an edit. So it
// never drops a stored field that the type does not show, and never gives one another path. It refuses instead.
type differ struct {
	conflicts []Conflict
	// altered has the values that the type shows in place of other stored ones. None may be written.
	altered scalarSet
	writes  writes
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
	}
	for _, c := range d.conflicts {
		if c.Path == f.path || is == nil && strings.HasPrefix(c.Path, f.path+"/") {
			return nil, fmt.Errorf("%s: %w", c.Path, ErrUnseenConflict)
		}
	}
	if is != nil && members(f.before) != nil {
		return d.diffObject(f, is)
	} else if f.before != nil && hides(f.stored, f.before) {
		return d.appended(f)
	} else if is != nil {
		return d.diffObject(f, is)
	} else if elements(f.after) != nil {
		return d.array(f)
	}
	return f.after, d.checkWritten(f.path, f.after) // which marshals as null if it is absent
}

// needsEdit refuses a change that the caller's type cannot express.
func needsEdit(path, why string) error {
	return fmt.Errorf("%s %s: %w: make it with Edit or Patch", path, why, ErrUnseenField)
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
	patch, unshown := map[string]any{}, d.unshownAt(f.path, stored, was)
	for name := range is {
		member := f.member(name, stored, was, is, read)
		changed, err := d.diff(member)
		if err != nil {
			return nil, err
		} else if changed == nil {
			continue
		} else if err := unshown.checkName(name, member); err != nil {
			return nil, err
		}
		patch[name] = changed
	}
	if len(patch) > 0 && hides(f.stored, f.before) {
		if other := d.writes.mayHaveMoved(f.path, was); other != "" {
			why := "has fields that the type does not declare, and may have been moved to or from " + other
			return nil, needsEdit(cmp.Or(f.path, "the document"), why)
		}
	}
	if len(patch) == 0 && was != nil {
		return nil, nil
	}
	return patch, nil
}

// appended returns an array that the type reads in part, if it has only been appended to. Any other change of such a
// value is refused. Elements have no names, so one that was edited cannot be told from another that took its place.
func (d differ) appended(f field) (any, error) {
	stored, was, is := elements(f.stored), elements(f.before), elements(f.after)
	if len(stored) != len(was) || len(is) <= len(was) || !slices.EqualFunc(was, is[:len(was)], sameBytes) {
		return nil, needsEdit(f.path, "has parts that the type does not declare")
	}
	added := is[len(was):]
	return append(stored, added...), d.checkElements(f.path, added)
}

// array returns a changed array that the type reads whole. Elements that have not changed keep their stored text.
func (d differ) array(f field) (any, error) {
	stored, was, is := elements(f.stored), elements(f.before), elements(f.after)
	if len(stored) == len(was) && len(is) > len(was) && slices.EqualFunc(was, is[:len(was)], sameBytes) {
		return d.appended(f)
	}
	texts := map[string]json.RawMessage{}
	for i := range min(len(stored), len(was)) {
		if sameValue(stored[i], was[i]) {
			texts[string(was[i])] = stored[i]
		}
	}
	var written []json.RawMessage
	for i, element := range is {
		if text := texts[string(element)]; text != nil {
			is[i] = text
		} else {
			written = append(written, element)
		}
	}
	return is, d.checkElements(f.path, written)
}

func (d differ) checkElements(path string, written []json.RawMessage) error {
	for _, element := range written {
		if hasOperator(element) {
			return fmt.Errorf("%s: an array is one value, and cannot hold a counter, $max or $min: %w", path, ErrBadRequest)
		} else if err := d.checkWritten(path, element); err != nil {
			return err
		}
	}
	return nil
}

// checkWritten refuses a value that may be a copy of one that the type has altered.
func (d differ) checkWritten(path string, value json.RawMessage) error {
	if copied := d.altered.find(value); copied != nil {
		return needsEdit(path, fmt.Sprintf("would have %s, which the type shows in place of a stored value", copied))
	}
	return nil
}
