package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// These say why [UpdateDoc] wrote nothing. [Client.GetDoc] shows all that is stored, and [Client.Patch] changes it.
var (
	// ErrUnseenConflict says that it would have overwritten a field whose
	// conflicting values the caller was not shown. [Conflict.Patch] resolves one.
	ErrUnseenConflict = errors.New("the field has conflicting values")
	// ErrUnseenField says that it would have lost a field that the type does not declare, or a number that it rounds.
	// It also says that the type cannot tell a missing value from a zero.
	// A field whose stored name differs only in case from the type's is not declared either.
	ErrUnseenField = errors.New("the change would lose a part of the value that its type does not hold")
	// ErrPartial says that the caller would have been shown a part of the document as the whole.
	ErrPartial = errors.New("the document is too large to read whole")
)

// UpdateDoc reads a document into a T, lets change edit that, and sends only the fields
// that changed. So fields that T does not declare are kept, and so are concurrent
// changes to other fields. A missing document starts as T's zero value.
//
// An array is sent whole, with its unchanged elements as they are stored. Editing an element that has
// fields which T does not declare, or moving such a value to another field, is refused with [ErrUnseenField].
// So is removing one in an update that adds an object, or changes one with like fields, since that may be a move.
// So is editing one in an update that gives another object some of its values. Make such changes in two updates.
//
// Elements are known only by what T declares. So an update that shifts one with undeclared fields must only insert, or only remove.
// To reorder them, or to remove an object with undeclared fields from inside a type that renames or wraps its fields, use [Client.Patch].
//
// A field that is in conflict is left at its zero value, and changing it is refused with
// [ErrUnseenConflict].
//
// Declare a field that may be absent or in conflict, or an element that may be null, as a pointer. Or tag it omitempty, if its zero means
// that there is none. Otherwise nothing shows whether change set it to its zero, such as false or an enum's first value, or left it alone, and an update that
// leaves it so is refused with [ErrUnseenField] or [ErrUnseenConflict].
//
// For a quantity that several writers add to, declare a [Counter].
// If nothing changed, nothing is written, and the result has only the read's context.
// No [Copies] are awaited then, but [IfMatch] and [IfAbsent] must still hold.
//
// Sent again with its [IdempotencyKey], an update that was made is a different patch. Its error is then both
// [ErrOutcomeUnknown] and [ErrIdempotencyMismatch], which says that the first write with that key was made.
func UpdateDoc[T any](ctx context.Context, c *Client, key string, change func(*T) error, opts ...WriteOption) (Result, error) {
	doc, err := c.GetDoc(ctx, key)
	if err != nil {
		return Result{}, err
	}
	var stopped error
	patch, refusal := patchFor(doc, func(value *T) error { stopped = change(value); return stopped })
	switch {
	case stopped != nil:
		return Result{}, stopped
	case refusal != nil && (call{}).with(opts).idempotencyKey == "", refusal == nil && patch == nil && doc.meets(opts):
		return Result{Context: doc.Context}, refusal
	case patch == nil: // the replica refuses this, and knows whether an earlier attempt was made
		patch, opts = json.RawMessage("{}"), append(slices.Clip(opts), matchNothing)
	}
	result, err := c.Patch(ctx, key, patch, doc.Context, opts...)
	if refusal != nil && errors.Is(err, ErrPreconditionFailed) && !errors.Is(err, ErrOutcomeUnknown) {
		return Result{Context: doc.Context}, refusal
	} else if errors.Is(err, ErrIdempotencyMismatch) {
		err = fmt.Errorf("%w: a write with this idempotency key has been made, so if that was this update, do not send it again: %w", ErrOutcomeUnknown, err)
	}
	return result, err
}

// patchFor returns the patch that makes the caller's change to a document, or nil if there is none.
func patchFor[T any](doc Document, change func(*T) error) (_ json.RawMessage, err error) {
	if doc.Partial {
		return nil, fmt.Errorf("%s: %w", doc.Key, ErrPartial)
	}
	var value T
	if err := json.Unmarshal(doc.Doc, &value); err != nil {
		return nil, fmt.Errorf("decode the document %s: %w", doc.Key, err)
	}
	markRead(reflect.ValueOf(&value).Elem())
	whole := field{stored: doc.Doc}
	if whole.before, err = marshal(&value); err != nil {
		return nil, err
	}
	if err := change(&value); err != nil {
		return nil, err
	}
	if whole.after, err = marshal(&value); err != nil {
		return nil, err
	}
	if hasOperator(whole.after) {
		if whole.read, err = marshal(asRead(reflect.ValueOf(&value)).Interface()); err != nil {
			return nil, err
		}
	}
	for _, encoded := range []json.RawMessage{whole.after, whole.read} {
		if encoded != nil && !hasOperator(encoded) && recode[T](encoded) == nil { // as when a map's values marshal by a pointer
			return nil, fmt.Errorf("the type %T cannot read what it writes of %s", value, doc.Key)
		}
	}
	d := differ{whole: whole, changes: appendChanges(nil, whole), conflicts: doc.Conflicts, recode: recode[T],
		value: reflect.ValueOf(&value), outline: outline(whole.stored)}
	changed, err := d.diff(whole)
	if err != nil {
		return nil, err
	}
	marked, err := marshal(withoutZeroCounts(reflect.ValueOf(&value)).Interface())
	if err != nil {
		return nil, err
	}
	plain, err := marshal(unmarked(reflect.ValueOf(&value)).Interface())
	if err != nil {
		return nil, err
	}
	if err := d.checkZeros(field{stored: whole.stored, before: whole.before, after: marked, read: plain}); err != nil || changed == nil {
		return nil, err
	}
	patch, err := marshal(changed)
	if err != nil || string(patch) == "{}" { // as when a nil map has only been made
		return nil, err
	} else if writesRounded(whole.stored, whole.before, patch, recode[T]) {
		return nil, fmt.Errorf("%s: a number would be stored rounded: %w", doc.Key, ErrUnseenField)
	}
	return patch, nil
}

// meets reports whether a document meets the preconditions among some options.
func (d Document) meets(opts []WriteOption) bool {
	header := call{}.with(opts).header
	if !d.Exists() {
		return header.Get("If-Match") == ""
	}
	return header.Get("If-None-Match") == "" && slices.Contains([]string{"", "*", d.ETag}, header.Get("If-Match"))
}

func matchNothing(req *call) {
	req.header.Del("If-None-Match")
	IfMatch("")(req)
}

// recode returns what a T shows of a document, or nil if it cannot hold it.
func recode[T any](doc json.RawMessage) json.RawMessage {
	defer func() { _ = recover() }() // the document may be one of spelling.go's trials, which the type need not expect
	var value T
	if json.Unmarshal(doc, &value) != nil {
		return nil
	}
	shown, _ := marshal(&value)
	return shown
}
