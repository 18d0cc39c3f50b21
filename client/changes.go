package client

import (
	"context"
	"encoding/json"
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
	Op  string `json:"op"` // "put", "delete", "patch" or "delete_doc"
	// JSON and Binary are the value as the API spells it. See Value.
	JSON   json.RawMessage `json:"value,omitempty"`
	Binary []byte          `json:"value_base64,omitempty"`
	Member string          `json:"member"`
	Author string          `json:"author"`
	Time   time.Time       `json:"time"`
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
}

// Changes returns a page of every edit under prefix, in the replica's order. An empty
// position is the oldest edit still kept, and a zero limit is 100.
//
// After [ErrPositionGone], take the position [Now], then scan, and go on from that position.
func (c *Client) Changes(ctx context.Context, after, prefix string, limit int) (page ChangesPage, err error) {
	params := url.Values{"after": {after}, "prefix": {prefix}}
	if limit > 0 {
		params.Set("limit", strconv.Itoa(limit))
	}
	err = c.get(ctx, "/v1/changes?"+params.Encode(), &page)
	return page, err
}
