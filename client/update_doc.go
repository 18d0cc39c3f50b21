package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// These say why [UpdateDoc] wrote nothing. [Client.GetDoc] shows all that is stored.
var (
	// ErrUnseenConflict says that it would have overwritten a field whose
	// conflicting values the caller was not shown. [Conflict.Patch] resolves one.
	ErrUnseenConflict = errors.New("the field has conflicting values")
	// ErrUnseenField says that it would have lost a field that the type does not declare, or a value that it alters.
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
// Where T holds all that is stored, any change is allowed. Elsewhere its value cannot show whether a part was edited,
// moved or replaced, so these are refused with [ErrUnseenField]. [Client.Edit] makes any of them:
//   - any change but appending to an array that has undeclared fields;
//   - removing an object that has undeclared fields;
//   - editing such an object in an update that also changes a field, of the same name as one of its own, elsewhere;
//   - writing a value that T has altered, such as a rounded number, or an enum's word for those that it does not know.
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
	return updateDoc(ctx, c, key, opts, func(_ Document, value *T) error { return change(value) })
}

func updateDoc[T any](
	ctx context.Context, c *Client, key string, opts []WriteOption, change func(Document, *T) error,
) (Result, error) {
	doc, err := c.GetDoc(ctx, key)
	if err != nil {
		return Result{}, err
	}
	var stopped error
	patch, refusal := patchFor(doc, func(value *T) error { stopped = change(doc, value); return stopped })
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
	d := differ{conflicts: doc.Conflicts, writes: writes{}}
	d.altered = altered(whole.stored, whole.before, func(json.RawMessage) bool { return true })
	d.writes.add("", whole.before, whole.after)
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
	var value T
	if json.Unmarshal(doc, &value) != nil {
		return nil
	}
	shown, _ := marshal(&value)
	return shown
}
