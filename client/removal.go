package client

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
)

// isRemoved reports whether a value surely has nothing under some escaped names: they lead to a nil, or to a key that a map lacks.
// A struct that has been cleared is still there, though it may not be encoded. So may anything be that the names do not lead to.
func isRemoved(v reflect.Value, names []string) bool {
	for v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
		v = v.Elem()
	}
	if !v.IsValid() || (v.Kind() == reflect.Map || v.Kind() == reflect.Slice) && v.Len() == 0 {
		return true
	} else if len(names) == 0 {
		return false
	}
	var found []reflect.Value
	switch name := pointerUnescaper.Replace(names[0]); v.Kind() {
	case reflect.Map:
		// The document still has whatever the names lead through. So if the map seems to lack that, its key was not found.
		found = slices.DeleteFunc(entriesNamed(v, name), func(entry reflect.Value) bool { return !entry.IsValid() && len(names) > 1 })
	case reflect.Struct:
		found = fieldsNamed(v, name)
	}
	return len(found) > 0 && !slices.ContainsFunc(found, func(inner reflect.Value) bool { return !isRemoved(inner, names[1:]) })
}

// entriesNamed returns a map's entry, which is the zero Value if it is missing, or nothing if the name is no key's.
func entriesNamed(m reflect.Value, name string) (found []reflect.Value) {
	if m.Type().Key().Kind() == reflect.String { // which is encoded as it is, whatever its methods
		return []reflect.Value{m.MapIndex(reflect.ValueOf(name).Convert(m.Type().Key()))}
	}
	keys := reflect.New(reflect.MapOf(m.Type().Key(), reflect.TypeFor[bool]()))
	if json.Unmarshal(replaced(nil, nil, map[string]bool{name: true}), keys.Interface()) != nil {
		return nil
	}
	for _, key := range keys.Elem().MapKeys() {
		found = append(found, m.MapIndex(key))
	}
	return found
}

// fieldsNamed returns the shallowest of a struct's fields that encoding/json could write under a name.
func fieldsNamed(v reflect.Value, name string) (found []reflect.Value) {
	seen := map[reflect.Type]bool{}
	for level := []reflect.Value{v}; len(level) > 0 && found == nil; {
		var embedded []reflect.Value
		for _, outer := range level {
			for i := range outer.NumField() {
				f, t := outer.Type().Field(i), outer.Field(i).Type()
				if t.Kind() == reflect.Pointer {
					t = t.Elem()
				}
				tagged, _, _ := strings.Cut(f.Tag.Get("json"), ",")
				switch embeds := f.Anonymous && t.Kind() == reflect.Struct; {
				case f.Tag.Get("json") == "-", !f.IsExported() && !embeds:
				case embeds && tagged == "":
					if !seen[t] {
						embedded = append(embedded, cmp.Or(reflect.Indirect(outer.Field(i)), reflect.Zero(t)))
					}
				case cmp.Or(tagged, f.Name) == name:
					found = append(found, outer.Field(i))
				}
			}
		}
		for _, inner := range embedded {
			seen[inner.Type()] = true
		}
		level = embedded
	}
	return found
}
