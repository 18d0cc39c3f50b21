package client

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Now is the position in the feed after the replica's latest edit.
const Now = "now"

// An Edit is one entry in the feed of changes.
type Edit struct {
	Key string `json:"key"`
	Dot string `json:"dot"`
	// Batch is shared by the edits that were made as one. No page splits those.
	Batch string `json:"batch"`
	Op    string `json:"op"` // "put", "delete", "patch" or "delete_doc"
	// JSON and Binary are the value as the API spells it. See Value.
	JSON    json.RawMessage `json:"value,omitempty"`
	Binary  []byte          `json:"value_base64,omitempty"`
	Member  string          `json:"member"`
	Author  string          `json:"author"`
	Time    time.Time       `json:"time"`
	SavedAt *time.Time      `json:"saved_at,omitempty"` // as in a Sibling

	// With [IncludeDocs], these are as in the [Document] that was edited, as it is now.
	Doc       json.RawMessage `json:"doc,omitempty"`
	Conflicts []Conflict      `json:"conflicts,omitempty"`
	Partial   bool            `json:"partial,omitempty"`
	// DocOmitted says that the document did not fit in the page, or cannot be decoded. Read it by itself.
	DocOmitted bool `json:"doc_omitted,omitempty"`
}

// Value returns the bytes of a put, or the JSON of a patch.
func (e Edit) Value() []byte {
	var text string
	switch {
	case e.Binary != nil:
		return e.Binary
	case json.Unmarshal(e.JSON, &text) == nil:
		return []byte(text)
	}
	return e.JSON
}

// A ChangesPage is part of the feed.
type ChangesPage struct {
	Edits []Edit `json:"changes"`
	Next  string `json:"next"` // the position to ask from next
	More  bool   `json:"more"` // and to do so at once, even if this page is empty
	// GoneBefore is set on a page from the start, if the replica has had edits that its feed no longer has.
	// It is about when the feed now begins.
	GoneBefore *time.Time `json:"gone_before,omitempty"`
}

// A ChangesOption changes one read of the feed.
type ChangesOption func(*changesQuery)

type changesQuery struct {
	params url.Values
	wait   time.Duration
}

// Wait makes [Client.Changes] wait for an edit if there is none, for a minute at most.
func Wait(most time.Duration) ChangesOption {
	return func(q *changesQuery) {
		q.params.Set("wait", most.String())
		q.wait = max(most, 0)
	}
}

// IncludeDocs gives each edit of a document that document, in [Edit.Doc], which saves a read.
// It is off since a page then took 10 ms, and not 2.3. Turn it on to keep a copy of the documents.
// See journal/reads-and-the-feed.md.
func IncludeDocs() ChangesOption {
	return func(q *changesQuery) { q.params.Set("include", "doc") }
}

// Changes returns a page of every edit under prefix, in the replica's order. An empty position is the
// oldest edit still kept. A zero limit is 100, and a page passes its limit only if it is one batch.
//
// After [ErrPositionGone], scan for what was missed, and go on from [Error.Resume].
func (c *Client) Changes(ctx context.Context, after, prefix string, limit int, opts ...ChangesOption) (page ChangesPage, err error) {
	err = c.do(ctx, changesCall(after, prefix, limit, opts), &page)
	return page, err
}

// ChangesJSON is [Client.Changes] for a program that parses the page itself, as with a faster parser.
func (c *Client) ChangesJSON(ctx context.Context, after, prefix string, limit int, opts ...ChangesOption) ([]byte, error) {
	var page rawAnswer
	if err := c.do(ctx, changesCall(after, prefix, limit, opts), &page); err != nil {
		return nil, err
	}
	return page, nil
}

func changesCall(after, prefix string, limit int, opts []ChangesOption) call {
	q := changesQuery{params: url.Values{"after": {after}, "prefix": {prefix}}}
	if limit > 0 {
		q.params.Set("limit", strconv.Itoa(limit))
	}
	for _, opt := range opts {
		opt(&q)
	}
	return call{method: http.MethodGet, path: "/v1/changes?" + q.params.Encode(), wait: q.wait}
}
