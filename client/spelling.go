package client

import (
	"bytes"
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"sync"
)

// A type need not write a document as it was stored: it may respell names, and reorder arrays.
// This file finds which stored value each written one stands for, by passing values through the type one at a time.

// recodeAt returns what the type shows of a value that is alone in a document, at a path. That is nil if it shows nothing.
func (d differ) recodeAt(path string, value any) json.RawMessage {
	doc, _ := marshal(Conflict{Path: path}.Patch(value)) // it is only JSON that has been parsed
	doc = d.recode(doc)
	for _, name := range strings.Split(path, "/")[1:] {
		doc = members(doc)[pointerUnescaper.Replace(name)]
	}
	return doc
}

// twins are the stored names of an object that its type reads as other names, as "Fit" for "fit" or "9" for "09".
// A patch of the type's name would leave the stored field, and the next read could show it in place of the change.
type twins struct {
	stored, shown map[string]json.RawMessage
	respelled     func() map[string]string // the stored names, by the type's
}

func (d differ) twinsAt(path string, stored, shown map[string]json.RawMessage) twins {
	return twins{stored, shown, sync.OnceValue(func() map[string]string {
		respelled, always := map[string]string{}, allMembers(d.recodeAt(path, struct{}{}))
		for other := range stored {
			if shown[other] != nil {
				continue
			}
			for name := range members(d.recodeAt(path, map[string]json.RawMessage{other: stored[other]})) {
				if always[name] == nil && name != other {
					respelled[name] = other
				}
			}
		}
		return respelled
	})}
}

// of returns the stored name that the type reads as name, or "".
func (t twins) of(name string) string {
	return cmp.Or(otherCase(name, t.stored, t.shown), t.respelled()[name])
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
// There are no fewer of them. Those that cannot be told by themselves, as in a tuple, keep their order.
func (d differ) inStoredOrder(path string, stored, shown []json.RawMessage) []json.RawMessage {
	unplaced := map[string]int{}
	for _, element := range shown {
		unplaced[string(element)]++
	}
	ordered := make([]json.RawMessage, len(shown))
	for i, element := range stored {
		if !bytes.Equal(element, shown[i]) {
			if alone := elements(d.recodeAt(path, stored[i:i+1])); len(alone) == 1 {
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
