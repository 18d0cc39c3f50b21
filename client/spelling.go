package client

import (
	"bytes"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
)

// A type need not write a document as it was stored: it may respell names, and reorder arrays.
// This file finds which stored value each written one stands for, by passing values through the type one at a time.

// recodeIn returns what the type shows at a path, if a document has a value there.
// That is nil if it shows nothing, or cannot read the document.
func (d differ) recodeIn(doc json.RawMessage, path string, value any) (_ json.RawMessage, read bool) {
	names := strings.Split(path, "/")[1:]
	doc = d.recode(replaced(doc, names, value))
	read = doc != nil
	for _, name := range names {
		doc = members(doc)[pointerUnescaper.Replace(name)]
	}
	return doc, read
}

// replaced returns a document with a value under some escaped names.
func replaced(doc json.RawMessage, names []string, value any) json.RawMessage {
	if len(names) > 0 {
		object, name := map[string]json.RawMessage{}, pointerUnescaper.Replace(names[0])
		maps.Copy(object, allMembers(doc))
		object[name], value = replaced(object[name], names[1:], value), object
	}
	doc, _ = marshal(value) // it is only JSON that has been parsed
	return doc
}

// recodeAt tries a value alone, which is quick. A type may need its other fields to show it, and is then given the short ones, or else all.
func (d differ) recodeAt(path string, value any) (_ json.RawMessage, read bool) {
	if shown, read := d.recodeIn(nil, path, value); shown != nil || d.inArray {
		return shown, read
	}
	if shown, read := d.recodeIn(d.outline, path, value); shown != nil {
		return shown, read
	}
	return d.recodeIn(d.whole.stored, path, value)
}

// outline returns a document with only its short fields.
func outline(doc json.RawMessage) json.RawMessage {
	const shortBytes = 256
	fields := allMembers(doc)
	maps.DeleteFunc(fields, func(_ string, value json.RawMessage) bool { return len(value) > shortBytes })
	return replaced(nil, nil, fields)
}

// twins are the stored names of an object that its type reads as other names, as "Fit" for "fit" or "9" for "09".
// A patch of the type's name would leave the stored field, and the next read could show it in place of the change.
type twins struct {
	stored, shown map[string]json.RawMessage
	keeps         func(name string) bool   // whether the type shows a stored name as it is, once that has a value
	respelled     func() map[string]string // the stored names, by the type's
}

func (d differ) twinsAt(path string, stored, shown map[string]json.RawMessage) twins {
	stored = d.withConflicts(path, stored)
	keeps := func(name string) bool {
		alone, _ := d.recodeAt(path, map[string]json.RawMessage{name: stored[name]})
		return members(alone)[name] != nil
	}
	return twins{stored, shown, keeps, sync.OnceValue(func() map[string]string {
		others := slices.DeleteFunc(slices.Collect(maps.Keys(stored)), func(name string) bool { return shown[name] != nil })
		if len(others) == 0 {
			return nil
		}
		respelled, base := map[string]string{}, map[string]json.RawMessage{}
		without, read := d.recodeAt(path, base)
		if !read { // it needs some of its fields
			maps.Copy(base, stored)
			maps.DeleteFunc(base, func(name string, _ json.RawMessage) bool { return shown[name] == nil })
			without, _ = d.recodeAt(path, base)
		}
		always := allMembers(without)
		for _, other := range others {
			base[other] = stored[other]
			with, _ := d.recodeAt(path, base)
			for name := range members(with) {
				if always[name] == nil && name != other {
					respelled[name] = other
				}
			}
			delete(base, other)
		}
		return respelled
	})}
}

// withConflicts adds to an object's stored fields those that are left out for being in conflict, each with one of its values.
func (d differ) withConflicts(path string, stored map[string]json.RawMessage) map[string]json.RawMessage {
	all := map[string]json.RawMessage{}
	for _, c := range d.conflicts {
		if rest, inside := strings.CutPrefix(c.Path, path+"/"); inside && len(c.Values) > 0 {
			names := strings.Split(rest, "/")
			all[pointerUnescaper.Replace(names[0])] = replaced(nil, names[1:], c.Values[0].Value)
		}
	}
	maps.Copy(all, stored)
	return all
}

// of returns the stored name that the type reads as name, or "".
func (t twins) of(name string) string {
	if other := otherCase(name, t.stored, t.shown); other != "" && !t.keeps(other) {
		return other
	}
	return t.respelled()[name]
}

// otherCase returns a name that only the first object has, and that differs from name only in case, or "".
func otherCase(name string, has, lacks map[string]json.RawMessage) string {
	for other := range has {
		if strings.EqualFold(other, name) && other != name && lacks[other] == nil {
			return other
		}
	}
	return ""
}

// inStoredOrder returns the elements that the type shows of an array, each in the place of the stored one that it stands for.
// There are no fewer of them. Those that cannot be told by themselves, as in a tuple, keep their order: see readsAlike.
func (d differ) inStoredOrder(path string, stored, shown []json.RawMessage) []json.RawMessage {
	unplaced := map[string]int{}
	for _, element := range shown {
		unplaced[string(element)]++
	}
	ordered := make([]json.RawMessage, len(shown))
	for i, element := range stored {
		if !bytes.Equal(element, shown[i]) {
			array, _ := d.recodeIn(nil, path, stored[i:i+1])
			if alone := elements(array); len(alone) == 1 {
				element = alone[0]
			}
		}
		if unplaced[string(element)] > 0 {
			ordered[i] = element
			unplaced[string(element)]--
		}
	}
	free := ordered
	for _, element := range shown {
		if unplaced[string(element)] > 0 {
			free = free[slices.IndexFunc(free, func(e json.RawMessage) bool { return e == nil }):]
			free[0] = element
			unplaced[string(element)]--
		}
	}
	return ordered
}

// readsAlike reports whether the type, given the caller's document, reads the same elements from two arrays at a path.
// They may come in any order, as from a map.
func (d differ) readsAlike(path string, a, b []json.RawMessage) bool {
	doc := d.whole.read
	if doc == nil {
		doc = d.whole.after
	}
	read := func(array []json.RawMessage) []json.RawMessage {
		text, _ := d.recodeIn(doc, path, array)
		return elements(text)
	}
	return slices.EqualFunc(a, b, sameBytes) || sameInAnyOrder(read(a), read(b))
}

func sameBytes(a, b json.RawMessage) bool { return bytes.Equal(a, b) }

func sameInAnyOrder(a, b []json.RawMessage) bool {
	order := func(x, y json.RawMessage) int { return bytes.Compare(x, y) }
	return slices.EqualFunc(slices.SortedFunc(slices.Values(a), order), slices.SortedFunc(slices.Values(b), order), sameBytes)
}
