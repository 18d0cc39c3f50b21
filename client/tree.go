package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"slices"
	"strconv"
)

// A tree is a document as maps, slices and scalars. Numbers keep their digits, so it holds any document exactly.
type tree struct{ fields map[string]any }

func (t *tree) UnmarshalJSON(text []byte) error {
	value, err := decodeExactly(text)
	t.fields, _ = value.(map[string]any)
	return err
}

func (t *tree) MarshalJSON() ([]byte, error) { return marshal(t.root()) }

// root returns the document's fields. A missing document has none yet.
func (t *tree) root() map[string]any {
	if t.fields == nil {
		t.fields = map[string]any{}
	}
	return t.fields
}

func decodeExactly(text []byte) (value any, err error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	err = decoder.Decode(&value)
	return value, err
}

// at returns the value under some nested names, or nil.
func (t *tree) at(names []string) any {
	var value any = t.root()
	for _, name := range names {
		if array, isArray := value.([]any); !isArray {
			object, _ := value.(map[string]any)
			value = object[name]
		} else if i := indexIn(array, name); i >= 0 && i < len(array) {
			value = array[i]
		} else {
			return nil
		}
	}
	return value
}

// indexIn returns the index that a pointer's name stands for, or a negative one if it is none. "-" is the array's end.
func indexIn(array []any, name string) int {
	if name == "-" {
		return len(array)
	} else if i, err := strconv.Atoi(name); err == nil && strconv.Itoa(i) == name {
		return i
	}
	return -1
}

// An increment stands in a tree for an integer that has been added to.
type increment struct{ base, added big.Int }

func (i *increment) MarshalJSON() ([]byte, error) {
	return fmt.Appendf(nil, `{"$inc":%s}`, &i.added), nil
}

// totalled returns a value with each increment's total in its place. Arrays hold none.
func totalled(value any) any {
	switch value := value.(type) {
	case *increment:
		return json.Number(new(big.Int).Add(&value.base, &value.added).String())
	case map[string]any:
		object := make(map[string]any, len(value))
		for name, member := range value {
			object[name] = totalled(member)
		}
		return object
	}
	return value
}

// A step is one change to a tree.
type step struct {
	// change returns what takes an old value's place. If it is nil, the step removes the value.
	change func(old any, inArray bool) (any, error)
	// inserts says that an array gains an element, and none is replaced.
	inserts bool
}

// apply returns a value with the step made under some nested names. A step that fails changes nothing.
func (s step) apply(value any, names []string, inArray bool) (any, error) {
	if len(names) == 0 {
		return s.change(value, inArray)
	}
	array, isArray := value.([]any)
	object, isObject := value.(map[string]any)
	name, removes := names[0], s.change == nil
	switch {
	case isArray, value == nil && name == "-" && !removes:
		return s.applyToArray(array, names)
	case removes && object[name] == nil && (len(names) > 1 || !isObject):
		return value, nil
	case removes && len(names) == 1:
		delete(object, name)
		return object, nil
	case value == nil:
		object = map[string]any{}
	case !isObject:
		return nil, fmt.Errorf("%q lies under a value that is not an object or an array: %w", name, ErrBadRequest)
	}
	changed, err := s.apply(object[name], names[1:], inArray)
	if err == nil {
		object[name] = changed
	}
	return object, err
}

func (s step) applyToArray(array []any, names []string) (any, error) {
	i, last, removes := indexIn(array, names[0]), len(names) == 1, s.change == nil
	grows := last && s.inserts || names[0] == "-"
	switch {
	case removes && i >= len(array):
		return array, nil
	case i < 0 || i > len(array) || i == len(array) && !grows:
		return nil, fmt.Errorf("%q is no index of an array of %d: %w", names[0], len(array), ErrBadRequest)
	case removes && last:
		return slices.Delete(array, i, i+1), nil
	case grows:
		array = slices.Insert(slices.Clip(array), i, nil) // a copy, since the step may yet fail
	}
	changed, err := s.apply(array[i], names[1:], true)
	if err == nil {
		array[i] = changed
	}
	return array, err
}
