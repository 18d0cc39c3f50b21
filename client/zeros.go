package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// checkZeros refuses an update in which an assignment could have gone unnoticed.
//
// A plain field reads as zero, however its type spells that, where the document has no value: the field is absent or in conflict, or the element
// is null. If it is still zero afterwards, the caller may have set it so, or left it. Sending it could invent a value, and
// leaving it out could lose one. A counter is never in doubt, so f.after must show none as 0.
// f.read is the value with no Counter marked.
func (d differ) checkZeros(f field) error {
	if f.before == nil || bytes.Equal(f.stored, f.before) && len(d.conflicts) == 0 {
		return nil
	}
	if isEmpty := string(f.after) == "[]" || string(f.after) == "{}"; isEmpty && bytes.Equal(f.before, f.after) && d.inConflict(f.path) {
		return fmt.Errorf("%s: %w", f.path, ErrUnseenConflict)
	} else if is := allMembers(f.after); is != nil {
		return d.checkZeroMembers(f, is)
	} else if is := elements(f.after); is != nil {
		return d.checkZeroElements(f, is)
	}
	switch {
	case f.stored != nil && string(f.stored) != "null", !bytes.Equal(f.before, f.after), meansNone(f.after):
		return nil
	case d.inConflict(f.path):
		return fmt.Errorf("%s: %w", f.path, ErrUnseenConflict)
	case d.leftOut:
		return nil
	}
	return fmt.Errorf("%s has no stored value, and its type cannot say whether it was set to %s: make it a pointer, or tag it omitempty or omitzero if %[2]s means none: %w",
		f.path, f.after, ErrUnseenField)
}

// inConflict reports whether a path is that of a conflict, or lies under one.
func (d differ) inConflict(path string) bool {
	return slices.ContainsFunc(d.conflicts, func(c Conflict) bool { return within(path, c.Path) })
}

// meansNone reports whether a value is null, or a zero time.Time.
func meansNone(value json.RawMessage) bool {
	return string(value) == "null" || string(value) == `"0001-01-01T00:00:00Z"`
}

func (d differ) checkZeroMembers(f field, is map[string]json.RawMessage) error {
	stored, was, plain := members(f.stored), allMembers(f.before), allMembers(f.read)
	unshown := d.unshownAt(f.path, stored, was)
	for _, name := range slices.Sorted(maps.Keys(is)) {
		member := f.member(name, stored, was, is, plain)
		if string(member.after) == replacedCount && d.inConflict(member.path) {
			return fmt.Errorf("%s: %w", member.path, ErrUnseenConflict)
		} else if member.before == nil {
			if string(member.after) == "null" && d.conflicted(member.path) { // a map's entry was set to nil
				return fmt.Errorf("%s: %w", member.path, ErrUnseenConflict)
			}
			continue
		}
		if member.stored == nil && !meansNone(member.after) {
			if other := unshown.sourceOf(name, member); other != "" {
				member.stored = stored[other]
			}
		}
		inner := d
		inner.leftOut = d.leftOut || plain != nil && member.read == nil && opens(member.after, '{')
		if err := inner.checkZeros(member); err != nil {
			return err
		}
	}
	return nil
}

// checkZeroElements checks the elements that the array still seems to have, wherever they now stand. The others are sent whole.
func (d differ) checkZeroElements(f field, is []json.RawMessage) error {
	remains := map[string]bool{}
	for _, element := range is {
		remains[string(element)] = true
	}
	was := elements(f.before)
	stored := append(elements(f.stored), make([]json.RawMessage, len(was))...)
	for i, element := range was {
		if !remains[string(element)] || stored[i] == nil && !bytes.Equal(f.before, f.after) {
			continue
		}
		if err := d.checkZeros(field{path: fmt.Sprint(f.path, "/", i), stored: stored[i], before: element, after: element}); err != nil {
			return err
		}
	}
	return nil
}

// within reports whether a JSON Pointer is another, or leads through it.
func within(path, outer string) bool { return strings.HasPrefix(path+"/", outer+"/") }
