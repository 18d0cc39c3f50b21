package client

import (
	"encoding/json"
	"fmt"
	"reflect"
)

// A Counter is an integer field whose changes [UpdateDoc] sends as increments, so that
// concurrent ones all count. A plain integer would be set, and two sets conflict.
// One that is moved to another field, or replaces the one that was read, sets that field to its Value.
// An array is one value, so adding to a Counter inside one is refused with [ErrBadRequest].
type Counter struct {
	read, added int64
	// field names the field that it was read from, and is empty if the caller made it. Its count cannot
	// show that it has moved: that of a field in conflict reads as zero, like a new one's.
	field string
	// These are set only in a copy that asRead or withoutZeroCounts has made.
	shownAsNew, shownAsReplaced bool
}

// newCount is how asRead spells a Counter that counts from zero, and was not read from its field.
const newCount = "-0"

// replacedCount is how withoutZeroCounts spells a zero Counter that has replaced the one that was read.
const replacedCount = "-0.0"

// IsZero reports whether its count and what has been added are both zero, for omitzero.
func (c Counter) IsZero() bool { return c.read == 0 && c.added == 0 && !c.shownAsNew }

// Value returns the count that was read, and what has been added since.
func (c Counter) Value() int64 { return c.read + c.added }

// Add adds n, which may be negative.
func (c *Counter) Add(n int64) { c.added += n }

// UnmarshalJSON reads an integer.
func (c *Counter) UnmarshalJSON(data []byte) error {
	*c = Counter{}
	return json.Unmarshal(data, &c.read)
}

// MarshalJSON writes the increment if anything has been added, and otherwise the count.
func (c Counter) MarshalJSON() ([]byte, error) {
	if c.added != 0 {
		return json.Marshal(Inc(c.added))
	} else if c.shownAsReplaced {
		return []byte(replacedCount), nil
	} else if c.shownAsNew {
		return []byte(newCount), nil
	}
	return json.Marshal(c.read)
}

// markRead tells each Counter in v its field, even one that decoding has passed over because it is absent or in conflict.
func markRead(v reflect.Value) {
	counterEditor{edit: func(c *Counter, field string) { c.field = field }, inPlace: true}.walk(v, "/")
}

// encodedFields returns those of a struct that JSON may have.
func encodedFields(v reflect.Value) (fields []reflect.Value) {
	for i := range v.NumField() {
		if f := v.Type().Field(i); f.Tag.Get("json") != "-" && (f.IsExported() || f.Anonymous) {
			fields = append(fields, v.Field(i))
		}
	}
	return fields
}

// asRead returns a copy of v in which nothing has been added to any Counter outside an array.
func asRead(v reflect.Value) reflect.Value {
	return editedCopy(v, "/", func(c *Counter, field string) {
		c.shownAsNew = c.field != field && c.read == 0 && c.added != 0
		c.added = 0
	})
}

// withoutZeroCounts returns a copy of v in which no Counter outside an array is spelled 0.
func withoutZeroCounts(v reflect.Value) reflect.Value {
	return editedCopy(v, "/", func(c *Counter, field string) {
		c.shownAsNew, c.shownAsReplaced = true, c.field != field && c.read == 0
	})
}

// unmarked returns a copy of v as if markRead had not been called.
func unmarked(v reflect.Value) reflect.Value {
	return editedCopy(v, "/", func(c *Counter, _ string) { c.field = "" })
}

func editedCopy(v reflect.Value, field string, edit func(*Counter, string)) reflect.Value {
	c := shallowCopy(v)
	counterEditor{edit: edit}.walk(c, field)
	return c
}

func shallowCopy(v reflect.Value) reflect.Value {
	c := reflect.New(v.Type()).Elem()
	c.Set(v)
	return c
}

// A counterEditor calls edit with each Counter outside an array, and a name for its field that no other field has.
type counterEditor struct {
	edit func(*Counter, string)
	// inPlace keeps the pointers and maps, which the caller's type may have in other fields too. Otherwise they are copied first.
	inPlace bool
}

// walk reports whether v has any Counter.
func (e counterEditor) walk(v reflect.Value, field string) (found bool) {
	switch kind := v.Kind(); {
	case kind == reflect.Struct && v.Type() == reflect.TypeFor[Counter]() && v.CanSet():
		e.edit(v.Addr().Interface().(*Counter), field)
		return true
	case kind == reflect.Struct:
		for i, f := range encodedFields(v) {
			found = e.walk(f, fmt.Sprint(field, "/", i)) || found
		}
	case !v.CanSet() || v.IsZero():
	case kind == reflect.Pointer:
		if !e.inPlace {
			v.Set(shallowCopy(v.Elem()).Addr())
		}
		return e.walk(v.Elem(), field)
	case kind == reflect.Interface:
		held := shallowCopy(v.Elem())
		if found = e.walk(held, field); found {
			v.Set(held)
		}
	case kind == reflect.Map:
		entries := v.MapRange()
		if !e.inPlace {
			entries = shallowCopy(v).MapRange()
			v.Set(reflect.MakeMapWithSize(v.Type(), v.Len()))
		}
		for entries.Next() {
			entry := shallowCopy(entries.Value())
			counts := e.walk(entry, fmt.Sprintf("%s/%#v", field, entries.Key()))
			if found = found || counts; counts || !e.inPlace {
				v.SetMapIndex(entries.Key(), entry)
			}
		}
	}
	return found
}
