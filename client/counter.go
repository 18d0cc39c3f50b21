package client

import (
	"encoding/json"
	"reflect"
)

// A Counter is an integer field whose changes [UpdateDoc] sends as increments, so that
// concurrent ones all count. A plain integer would be set, and two sets conflict.
// One that is moved to another field, or replaces the one that was read, sets that field to its Value.
// An array is one value, so adding to a Counter inside one is refused with [ErrBadRequest].
type Counter struct{ read, added int64 }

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
	}
	return json.Marshal(c.read)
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
		for i := range v.NumField() {
			if f := v.Type().Field(i); f.Tag.Get("json") != "-" && (f.IsExported() || f.Anonymous) {
				forgetAdded(v.Field(i))
			}
		}
	case !v.CanSet() || v.IsZero():
	case kind == reflect.Struct:
		v.Addr().Interface().(*Counter).added = 0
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
