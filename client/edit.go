package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"unicode/utf8"
)

// Edit reads a document, lets change edit it by path, and sends only the fields that changed. So concurrent changes to
// other fields are kept. A missing document starts empty. An error from change stops it, unwritten.
//
// Unlike [UpdateDoc] it needs no type, and so holds all that is stored, and can make any change. Its options, and what
// it does when nothing has changed, are those of UpdateDoc.
func (c *Client) Edit(ctx context.Context, key string, change func(*Draft) error, opts ...WriteOption) (Result, error) {
	return updateDoc(ctx, c, key, opts, func(doc Document, t *tree) error {
		return change(&Draft{doc: t, conflicts: doc.Conflicts})
	})
}

// A Draft is a document that [Client.Edit] is changing. Each call sees the changes before it.
//
// A path is a JSON Pointer (RFC 6901), such as "/axles/0/wear", and [Path] makes one of any names. A field that is in
// conflict has no value here, and changing it is refused with [ErrUnseenConflict].
// An array is one value, so two concurrent changes to it conflict.
type Draft struct {
	doc       *tree
	conflicts []Conflict
	replaced  []string // the paths that have been set or removed
}

// Path returns the JSON Pointer of some nested names, which may have slashes or tildes.
func Path(names ...string) string {
	var path strings.Builder
	for _, name := range names {
		path.WriteString("/" + pointerEscaper.Replace(name))
	}
	return path.String()
}

// Get decodes the value at a path into a pointer, and reports whether there is one. The path "" is the whole document.
// To move a value with all its fields and digits, get it as a [json.RawMessage].
func (d *Draft) Get(path string, into any) (found bool, err error) {
	names, err := splitPath(path)
	if err != nil {
		return false, err
	}
	value := d.doc.at(names)
	if value == nil {
		return false, nil
	}
	encoded, err := marshal(totalled(value))
	if err != nil {
		return true, err
	}
	return true, json.Unmarshal(encoded, into)
}

// Set puts a value at a path, in place of all that is there, and makes the objects that lead to it.
// The index "-" appends to an array, or begins one. [Max] and [Min] may be the value.
func (d *Draft) Set(path string, value any) error {
	return d.put(path, value, false)
}

// Insert is [Draft.Set], but at an index of an array it moves the later elements up, and replaces none.
func (d *Draft) Insert(path string, value any) error {
	return d.put(path, value, true)
}

func (d *Draft) put(path string, value any, inserts bool) error {
	encoded, err := marshal(value)
	if err != nil {
		return err
	} else if err := d.checkConflicts(path); err != nil {
		return err
	}
	decoded, err := decodeExactly(encoded)
	if err != nil {
		return err
	}
	return d.replace(path, step{inserts: inserts, change: func(any, bool) (any, error) { return decoded, nil }})
}

// Remove removes a field, or an element of an array, with all that is in it. A path with no value is left so.
func (d *Draft) Remove(path string) error {
	if err := d.checkConflicts(path); err != nil {
		return err
	}
	return d.replace(path, step{})
}

// Add adds n, which may be negative, to an integer or to a field that has no value. It is sent as an increment, so
// concurrent ones all count. Inside an array, or after a Set of the field, the sum is stored as a plain number.
func (d *Draft) Add(path string, n int64) error {
	return d.apply(path, step{change: func(old any, inArray bool) (any, error) {
		sum, isSum := old.(*increment)
		if !isSum {
			sum = &increment{}
			if number, _ := old.(json.Number); old != nil && sum.base.UnmarshalJSON([]byte(number)) != nil {
				return nil, fmt.Errorf("%s is not an integer: %w", path, ErrBadRequest)
			}
		}
		sum.added.Add(&sum.added, big.NewInt(n))
		if inArray || slices.ContainsFunc(d.replaced, func(outer string) bool { return within(path, outer) }) {
			return totalled(sum), nil
		}
		return sum, nil
	}})
}

func (d *Draft) checkConflicts(path string) error {
	for _, c := range d.conflicts {
		if within(path, c.Path) || within(c.Path, path) {
			return fmt.Errorf("%s: %w", c.Path, ErrUnseenConflict)
		}
	}
	return nil
}

func (d *Draft) replace(path string, s step) error {
	err := d.apply(path, s)
	if err == nil {
		d.replaced = append(d.replaced, path)
	}
	return err
}

func (d *Draft) apply(path string, s step) error {
	names, err := splitPath(path)
	if err != nil {
		return err
	} else if len(names) == 0 {
		return fmt.Errorf("the path must name a field: %w", ErrBadRequest)
	} else if _, err := s.apply(d.doc.root(), names, false); err != nil {
		return fmt.Errorf("edit %s: %w", path, err)
	}
	return nil
}

func splitPath(path string) ([]string, error) {
	names := strings.Split(path, "/")[1:]
	for i, name := range names {
		names[i] = pointerUnescaper.Replace(name)
	}
	if Path(names...) != path || !utf8.ValidString(path) {
		return nil, fmt.Errorf("%q is not a JSON Pointer, such as /brakes/pads: %w", path, ErrBadRequest)
	}
	return names, nil
}
