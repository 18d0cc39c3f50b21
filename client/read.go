package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"unicode/utf8"
)

// MaxReadKeys is the most keys that one [Client.Read] takes.
const MaxReadKeys = 1000

// Keys names some documents and values.
type Keys struct {
	Docs   []string `json:"docs,omitempty"`
	Values []string `json:"values,omitempty"`
	// Increments, unless it is empty, has a [Document.Increments] from any site for each of Docs.
	Increments []string `json:"increments,omitempty"`
}

// Records are those of some [Keys], in the same order, missing ones included.
type Records struct {
	Docs   []Document `json:"docs"`
	Values []Item     `json:"values"`
	// Lacking has the keys of the documents of whose [Keys.Increments] the site has yet to get some.
	Lacking []string `json:"lacking,omitempty"`
}

// Read reads up to [MaxReadKeys] keys at one moment, so it shows all of a batch or none.
// It fails with [ErrTooLarge] if their records take over 16 MiB together.
func (c *Client) Read(ctx context.Context, keys Keys) (Records, error) {
	for _, key := range slices.Concat(keys.Docs, keys.Values) {
		if err := checkJSONKey(key); err != nil {
			return Records{}, err
		}
	}
	var records struct {
		Docs    []Document `json:"docs"`
		Values  []jsonItem `json:"values"`
		Lacking []string   `json:"lacking"`
	}
	req, err := jsonCall(http.MethodPost, readPath, keys)
	if err == nil {
		err = c.do(ctx, req, &records)
	}
	if err != nil {
		return Records{}, err
	}
	return Records{records.Docs, convert(records.Values, jsonItem.item), records.Lacking}, nil
}

const readPath = "/v1/read"

// checkJSONKey refuses a key that JSON would quietly turn into another.
func checkJSONKey(key string) error {
	if !utf8.ValidString(key) {
		return fmt.Errorf("%w: %q is not UTF-8", ErrBadKey, key)
	}
	return nil
}
