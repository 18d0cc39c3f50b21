package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"
)

// modifyAttempts bounds the rereads on a key that stays at the limit of siblings.
const modifyAttempts = 8

// Modify reads key, asks edit for the one value that should replace all its
// siblings, and writes that with the read's context. A value written by someone
// else in between is not lost: it stays as a sibling for the next edit to merge.
//
// If the key has too many siblings to take one more, Modify reads again, so
// edit may be called more than once. An error from edit stops it, unwritten.
func (c *Client) Modify(ctx context.Context, key string, edit func(Item) ([]byte, error)) (Result, error) {
	for attempt := 1; ; attempt++ {
		item, err := c.Get(ctx, key)
		if err != nil {
			return Result{}, err
		}
		value, err := edit(item)
		if err != nil {
			return Result{}, err
		}
		result, err := c.Put(ctx, key, value, item.Context)
		full := errors.Is(err, ErrTooManySiblings) && !errors.Is(err, ErrOutcomeUnknown)
		if !full || attempt == modifyAttempts {
			return result, err
		}
	}
}

// Read returns key's JSON siblings folded into one with merge, and whether it
// has any. It writes nothing.
//
// For every reader to get the same answer whoever merged first, merge should be
// commutative, associative and idempotent. It may modify and return a.
func Read[T any](ctx context.Context, c *Client, key string, merge func(a, b T) T) (value T, found bool, err error) {
	item, err := c.Get(ctx, key)
	if err != nil {
		return value, false, err
	}
	value, err = fold(item, merge)
	return value, len(item.Siblings) > 0, err
}

// Update is [Client.Modify] for JSON values. It merges key's siblings as [Read]
// does, starting from T's zero value if there are none, lets change edit the
// result, and stores and returns it. A sibling that is not a T is an error,
// never dropped. Fields that T does not declare are dropped, as by encoding/json.
// A number that T has rounded, as any may past 15 digits, or text that was not UTF-8, is not written back: that is refused with [ErrUnseenField].
func Update[T any](ctx context.Context, c *Client, key string, merge func(a, b T) T, change func(*T) error) (T, error) {
	var value T
	_, err := c.Modify(ctx, key, func(item Item) (encoded []byte, err error) {
		if value, err = fold(item, merge); err != nil {
			return nil, err
		}
		if err := change(&value); err != nil {
			return nil, err
		}
		if encoded, err = json.Marshal(&value); err != nil { // a field may marshal by a pointer, as it unmarshals
			return nil, err
		} else if err := json.Unmarshal(encoded, new(T)); err != nil {
			return nil, fmt.Errorf("the new value of %s could not be read again: %w", key, err)
		}
		for _, sibling := range item.Siblings {
			replaced := !utf8.Valid(sibling.Value) && bytes.ContainsRune(encoded, utf8.RuneError)
			if replaced || altered(sibling.Value, recode[T](sibling.Value), isNumber).find(encoded) != nil {
				return nil, fmt.Errorf("%s: %w", key, ErrUnseenField)
			}
		}
		return encoded, checkText(&value, encoded)
	})
	return value, err
}

func fold[T any](item Item, merge func(a, b T) T) (T, error) {
	var merged T
	for i, sibling := range item.Siblings {
		var value T
		if err := json.Unmarshal(sibling.Value, &value); err != nil {
			return merged, fmt.Errorf("decode sibling %s of %s: %w", sibling.Dot, item.Key, err)
		}
		if i > 0 {
			value = merge(merged, value)
		}
		merged = value
	}
	return merged, nil
}
