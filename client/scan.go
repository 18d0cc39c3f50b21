package client

import (
	"cmp"
	"context"
	"iter"
	"net/url"
	"strconv"
)

// A Query chooses keys to scan. Its zero value chooses every key with a value.
type Query struct {
	Prefix   string
	After    string // start after this key
	Until    string // end with this key, unless it is empty
	Reverse  bool   // go from the greatest key to the least. After and Until follow that order
	PageSize int    // 10,000 at most; if zero, 100, and 1,000 for a scan's later pages
	// It finds conflicts by their index, without reading every record, and is off since a scan should leave nothing out unasked. Turn it on to
	// list what needs resolving. Reading all took 12 s for 40 million values; see journal/conflict-index.md.
	ConflictsOnly bool // only keys with two or more siblings, or documents with a conflict
	// NoContexts leaves the contexts empty. That makes a page several times smaller while a member is long away. It is off since
	// a write needs the context: turn it on for a scan that only reads. See journal/long-absence.md.
	NoContexts bool
	// KeysOnly leaves each item nothing but its Key, which makes a page a tenth of the size. It is off since an item
	// then looks like a missing one. Turn it on to list keys. See journal/reads-and-the-feed.md.
	KeysOnly bool
	// Increments asks a scan of documents for [Document.Increments]. Release 2.0 refuses it.
	Increments bool
}

// A Page is part of a scan of values.
type Page = PageOf[Item]

// A PageOf is part of a scan. It may be short, or empty, before the end.
type PageOf[T any] struct {
	Items []T    `json:"items"`
	Next  string `json:"next"` // the next Query.After; "" at the end
}

// ScanPage reads one page.
func (c *Client) ScanPage(ctx context.Context, q Query) (Page, error) {
	page, err := scanPage[jsonItem](ctx, c, "/v1/kv", q)
	return Page{convert(page.Items, jsonItem.item), page.Next}, err
}

func scanPage[T any](ctx context.Context, c *Client, path string, q Query) (page PageOf[T], err error) {
	err = c.get(ctx, q.path(path), &page)
	return page, err
}

func (q Query) path(space string) string {
	params := url.Values{"prefix": {q.Prefix}, "after": {q.After}}
	if q.PageSize > 0 {
		params.Set("limit", strconv.Itoa(q.PageSize))
	}
	if q.ConflictsOnly {
		params.Set("conflicts", "true")
	}
	if q.NoContexts {
		params.Set("contexts", "false")
	}
	if q.Until != "" {
		params.Set("until", q.Until)
	}
	if q.Reverse {
		params.Set("reverse", "true")
	}
	if q.Increments {
		params.Set("increments", "true")
	}
	if q.KeysOnly {
		params.Set("keys_only", "true")
	}
	return space + "?" + params.Encode()
}

// Scan yields the chosen keys in byte order, fetching pages as they are needed.
// It is not a snapshot: each page is read when it is fetched. An error ends it.
func (c *Client) Scan(ctx context.Context, q Query) iter.Seq2[Item, error] {
	return scan(ctx, q, c.ScanPage)
}

// laterPageSize saves round trips once a scan has proved long.
const laterPageSize = 1000

func scan[T any](ctx context.Context, q Query, read func(context.Context, Query) (PageOf[T], error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for q := q; ; {
			page, err := read(ctx, q)
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			if page.Next == "" {
				return
			}
			q.After, q.PageSize = page.Next, cmp.Or(q.PageSize, laterPageSize)
		}
	}
}

// A Digest summarises a range of keys, with their dots and values.
type Digest struct {
	Digest string `json:"digest"`
	Count  int    `json:"count"`
	Last   string `json:"last"` // the last key covered; "" if the range was exhausted
	// Partial is the first document, if any, that is too large to read whole. Only a part of it is covered.
	Partial string `json:"partial,omitempty"`
}

// Digest summarises at most limit of the keys in (after, until]. An empty until
// is the end of the keys, and a zero limit is the replica's default.
func (c *Client) Digest(ctx context.Context, after, until string, limit int) (Digest, error) {
	return c.digest(ctx, url.Values{"after": {after}, "until": {until}}, limit)
}

func (c *Client) digest(ctx context.Context, params url.Values, limit int) (Digest, error) {
	if limit > 0 {
		params.Set("limit", strconv.Itoa(limit))
	}
	var digest Digest
	err := c.get(ctx, "/v1/digest?"+params.Encode(), &digest)
	return digest, err
}
