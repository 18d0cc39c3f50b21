package client

import (
	"encoding/json"
	"reflect"
)

// A Counter is an integer field whose changes [UpdateDoc] sends as increments, so that
// concurrent ones all count. A plain integer would be set, and two sets conflict.
// One that is moved to another field, or replaces the one that was read, sets that field to its Value.
// An array is one value, so adding to a Counter inside one is refused with [ErrBadRequest].
type Counter struct {
	read, added int64
	source      source
}

// A source says where a Counter came from. Its count cannot: that of a field in conflict reads as zero, like a new one's.
type source uint8

const (
	fromCaller source = iota
	fromDocument
	shownAsNew // only in a copy that asRead has made
)

// newCount is how asRead spells a Counter that the caller has made.
const newCount = "-0"

// IsZero reports whether its count and what has been added are both zero, for omitzero.
func (c Counter) IsZero() bool { return c.read == 0 && c.added == 0 && c.source != shownAsNew }

// Value returns the count that was read, and what has been added since.
func (c Counter) Value() int64 { return c.read + c.added }

// Add adds n, which may be negative.
func (c *Counter) Add(n int64) { c.added += n }

// UnmarshalJSON reads an integer.
func (c *Counter) UnmarshalJSON(data []byte) error {
	*c = Counter{source: fromDocument}
	return json.Unmarshal(data, &c.read)
}

// MarshalJSON writes the increment if anything has been added, and otherwise the count.
func (c Counter) MarshalJSON() ([]byte, error) {
	if c.added != 0 {
		return json.Marshal(Inc(c.added))
	} else if c.source == shownAsNew {
		return []byte(newCount), nil
	}
	return json.Marshal(c.read)
}

// markRead notes that the Counters in v's fields are the document's, though decoding has passed over those that are absent or in conflict.
func markRead(v reflect.Value) {
	switch {
	case v.Kind() == reflect.Pointer && !v.IsNil():
		markRead(v.Elem())
	case v.Kind() != reflect.Struct:
	case v.Type() == reflect.TypeFor[Counter]() && v.CanSet():
		v.Addr().Interface().(*Counter).source = fromDocument
	default:
		for _, f := range encodedFields(v) {
			markRead(f)
		}
	}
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
	c := reflect.New(v.Type()).Elem()
	c.Set(v)
	forgetAdded(c)
	return c
}

// forgetAdded is asRead in place. It copies whatever v shares before it changes that.
func forgetAdded(v reflect.Value) {
	switch kind := v.Kind(); {
	case kind == reflect.Struct && (v.Type() != reflect.TypeFor[Counter]() || !v.CanSet()):
		for _, f := range encodedFields(v) {
			forgetAdded(f)
		}
	case !v.CanSet() || v.IsZero():
	case kind == reflect.Struct:
		c := v.Addr().Interface().(*Counter)
		if c.source == fromCaller && c.added != 0 {
			c.source = shownAsNew
		}
		c.added = 0
	case kind == reflect.Pointer:
		v.Set(asRead(v.Elem()).Addr())
	case kind == reflect.Interface:
		v.Set(asRead(v.Elem()))
	case kind == reflect.Map:
		c := reflect.MakeMapWithSize(v.Type(), v.Len())
		for entries := v.MapRange(); entries.Next(); {
			c.SetMapIndex(entries.Key(), asRead(entries.Value()))
		}
		v.Set(c)
	}
}
