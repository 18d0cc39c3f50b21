package client

import (
	"bytes"
	"encoding/json"
	"slices"
)

func isNumber(value json.RawMessage) bool {
	return len(value) > 0 && (value[0] == '-' || '0' <= value[0] && value[0] <= '9')
}

func hasOperator(value json.RawMessage) bool {
	if !bytes.Contains(value, []byte(`"$`)) && !bytes.Contains(value, []byte(`"\u0024`)) {
		return false
	}
	for name, member := range members(value) {
		if name == "$inc" || name == "$max" || name == "$min" || hasOperator(member) {
			return true
		}
	}
	return slices.ContainsFunc(elements(value), hasOperator)
}

// opens spares decoding a value of another kind, which would go through all of it.
func opens(value json.RawMessage, bracket byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(value), []byte{bracket})
}

// members returns those of an object that are not null, or nil for any other value.
func members(value json.RawMessage) map[string]json.RawMessage {
	object := allMembers(value)
	for name, member := range object {
		if string(member) == "null" {
			delete(object, name)
		}
	}
	return object
}

// allMembers is members, with the nulls too.
func allMembers(value json.RawMessage) (object map[string]json.RawMessage) {
	if !opens(value, '{') || json.Unmarshal(value, &object) != nil {
		return nil
	}
	return object
}

// elements returns those of an array, or nil for any other value.
func elements(value json.RawMessage) (array []json.RawMessage) {
	if !opens(value, '[') || json.Unmarshal(value, &array) != nil {
		return nil
	}
	return array
}

func sameBytes(a, b json.RawMessage) bool { return bytes.Equal(a, b) }
