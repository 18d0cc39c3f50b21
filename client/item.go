package client

import (
	"encoding/json"
	"time"
	"unicode/utf8"
)

// A Context names the versions of one key that a read saw. It works at any
// replica, however old it is. One that lacks too many of the edits behind it answers
// [ErrContextRequired] until they have come. The empty context has seen nothing.
type Context string

// An Item is a key as one replica holds it. It has no siblings when the key has
// no value, and several when it was edited concurrently.
type Item struct {
	Key      string    `json:"key"`
	Context  Context   `json:"context"`
	Siblings []Sibling `json:"siblings"`
	// Partial says that Context has seen only the first of the key's siblings, so that a write with it leaves some.
	Partial bool `json:"partial,omitempty"`
	// ETag is for [IfMatch] or [Op.IfMatch]. A missing or partial item has none.
	ETag string `json:"etag,omitempty"`
}

// Values returns the siblings' values, in the same order at every replica.
func (it Item) Values() [][]byte {
	values := make([][]byte, len(it.Siblings))
	for i, sibling := range it.Siblings {
		values[i] = sibling.Value
	}
	return values
}

// A Sibling is one value that nothing has overwritten. Member and Time say
// where and when it was accepted; they decide nothing.
type Sibling struct {
	Dot    string
	Value  []byte
	Member string
	Author string // the name in the writer's token
	Time   time.Time
	// SavedAt is when an edge saved it, by its own clock, or nil. Time is then when a member entered it.
	SavedAt *time.Time
}

// A JSONValue is a value as the API spells it: "value" when it is valid UTF-8,
// and "value_base64" otherwise. Embed it in a struct.
type JSONValue struct {
	Text   *string `json:"value,omitempty"`
	Binary []byte  `json:"value_base64,omitempty"`
}

// NewJSONValue spells value.
func NewJSONValue(value []byte) JSONValue {
	if utf8.Valid(value) {
		text := string(value)
		return JSONValue{Text: &text}
	}
	return JSONValue{Binary: value}
}

// Bytes returns the value.
func (v JSONValue) Bytes() []byte {
	if v.Text != nil {
		return []byte(*v.Text)
	}
	return v.Binary
}

type jsonSibling struct {
	Dot string `json:"dot"`
	JSONValue
	Member  string     `json:"member"`
	Author  string     `json:"author"`
	Time    time.Time  `json:"time"`
	SavedAt *time.Time `json:"saved_at,omitempty"`
}

// MarshalJSON writes s as the API does.
func (s Sibling) MarshalJSON() ([]byte, error) {
	return json.Marshal(jsonSibling{s.Dot, NewJSONValue(s.Value), s.Member, s.Author, s.Time, s.SavedAt})
}

// UnmarshalJSON reads a sibling as the API writes it.
func (s *Sibling) UnmarshalJSON(data []byte) error {
	var j jsonSibling
	if err := json.Unmarshal(data, &j); err != nil {
		return err
	}
	*s = j.sibling()
	return nil
}

func (j jsonSibling) sibling() Sibling {
	return Sibling{j.Dot, j.Bytes(), j.Member, j.Author, j.Time, j.SavedAt}
}

// A jsonItem decodes an Item without [Sibling.UnmarshalJSON], which has encoding/json go through each value twice more.
type jsonItem struct {
	Item
	Siblings []jsonSibling `json:"siblings"`
}

func (j jsonItem) item() Item {
	j.Item.Siblings = convert(j.Siblings, jsonSibling.sibling)
	return j.Item
}

// convert keeps a nil slice nil.
func convert[A, B any](all []A, each func(A) B) []B {
	if all == nil {
		return nil
	}
	converted := make([]B, len(all))
	for i, a := range all {
		converted[i] = each(a)
	}
	return converted
}
