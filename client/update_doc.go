package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// ErrUnseenConflict says that [UpdateDoc] would have overwritten a field whose
// conflicting values the caller was not shown. [Conflict.Patch] resolves one.
var ErrUnseenConflict = errors.New("the field has conflicting values")

// UpdateDoc reads a document into a T, lets change edit that, and sends only the fields
// that changed. So fields that T does not declare are kept, and so are concurrent
// changes to other fields. A missing document starts as T's zero value.
//
// A field that is in conflict is left at its zero value, and changing it is refused with
// [ErrUnseenConflict]. For a quantity that several writers add to, declare a [Counter].
// If nothing changed, nothing is written, and the result has only the read's context.
func UpdateDoc[T any](ctx context.Context, c *Client, key string, change func(*T) error, opts ...WriteOption) (Result, error) {
	doc, err := c.GetDoc(ctx, key)
	if err != nil {
		return Result{}, err
	}
	var value T
	if err := json.Unmarshal(doc.Doc, &value); err != nil {
		return Result{}, fmt.Errorf("decode the document %s: %w", key, err)
	}
	before, err := marshal(&value)
	if err != nil {
		return Result{}, err
	}
	if err := change(&value); err != nil {
		return Result{}, err
	}
	after, err := marshal(&value)
	if err != nil {
		return Result{}, err
	}
	patch, err := diff(before, after, "", doc.Conflicts)
	if err != nil || patch == nil && doc.Exists() {
		return Result{Context: doc.Context}, err
	} else if patch == nil {
		patch = struct{}{}
	}
	return c.Patch(ctx, key, patch, doc.Context, opts...)
}

// diff returns the merge patch that turns one value into another, or nil if they are the same. A nil value is absent.
func diff(before, after json.RawMessage, path string, conflicts []Conflict) (any, error) {
	if bytes.Equal(before, after) {
		return nil, nil
	}
	was, is := members(before), members(after)
	if is["$inc"] != nil {
		return after, nil
	}
	for _, c := range conflicts {
		if c.Path == path || is == nil && strings.HasPrefix(c.Path, path+"/") {
			return nil, fmt.Errorf("%s: %w", c.Path, ErrUnseenConflict)
		}
	}
	if is == nil {
		return after, nil // which marshals as null if it is absent
	}
	for name := range was {
		if is[name] == nil {
			is[name] = nil
		}
	}
	patch := map[string]any{}
	for name := range is {
		if changed, err := diff(was[name], is[name], path+"/"+pointerEscaper.Replace(name), conflicts); err != nil {
			return nil, err
		} else if changed != nil {
			patch[name] = changed
		}
	}
	if len(patch) == 0 && was != nil {
		return nil, nil
	}
	return patch, nil
}

// members returns those of an object that are not null, or nil for any other value.
func members(value json.RawMessage) (object map[string]json.RawMessage) {
	if json.Unmarshal(value, &object) != nil {
		return nil
	}
	for name, member := range object {
		if string(member) == "null" {
			delete(object, name)
		}
	}
	return object
}

// A Counter is an integer field whose changes [UpdateDoc] sends as increments, so that
// concurrent ones all count. A plain integer would be set, and two sets conflict.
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
