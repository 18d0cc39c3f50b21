package client

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"unicode/utf8"
)

// checkText refuses a value in whose encoding U+FFFD has taken the place of bytes that are not UTF-8. That could make two names one.
func checkText(v any, encoded []byte) error {
	if (bytes.Contains(encoded, []byte(`\ufffd`)) || bytes.Contains(encoded, []byte("\ufffd"))) && hasBadText(reflect.ValueOf(v)) {
		return fmt.Errorf("a name or a string is not UTF-8: %w", ErrBadRequest)
	}
	return nil
}

func hasBadText(v reflect.Value) bool {
	switch v.Kind() {
	case reflect.String:
		return !utf8.ValidString(v.String())
	case reflect.Pointer, reflect.Interface:
		return hasBadText(v.Elem())
	case reflect.Struct:
		return slices.ContainsFunc(encodedFields(v), hasBadText)
	case reflect.Slice, reflect.Array:
		for i := range v.Len() {
			if hasBadText(v.Index(i)) {
				return true
			}
		}
	case reflect.Map:
		for entries := v.MapRange(); entries.Next(); {
			if hasBadText(entries.Key()) || hasBadText(entries.Value()) {
				return true
			}
		}
	}
	return false
}
