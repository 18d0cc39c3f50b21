package client

import (
	"context"
	"io"
	"iter"
	"net/http"
	"net/url"
)

// Keepers names the members that keep the bytes of the files under a prefix. The longest prefix that covers a key holds.
type Keepers struct {
	Name    string   `json:"name,omitempty"`
	Prefix  string   `json:"prefix"`
	Members []string `json:"members"`
	// Copies is how many of the members keep each file. Zero means two, or one if there is only one member.
	Copies int `json:"copies,omitempty"`
	// KeepDeleted is how long a deleted file's bytes stay, as in "12h". Empty means "30d".
	KeepDeleted string `json:"keep_deleted,omitempty"`
	// Concurrent has the versions that were written concurrently, with nil for a delete. The latest is in force.
	Concurrent []*Keepers `json:"concurrent,omitempty"`
}

// PutKeepers declares keepers at every replica. Files then move to them by themselves. It needs admin rights, as do the
// other calls about keepers and held files.
func (c *Client) PutKeepers(ctx context.Context, k Keepers) (Keepers, error) {
	name := k.Name
	k.Name, k.Concurrent = "", nil
	return putDeclared(ctx, c, "keepers", name, k)
}

// Keepers lists the declarations by name.
func (c *Client) Keepers(ctx context.Context) ([]Keepers, error) {
	return listDeclared[Keepers](ctx, c, "keepers")
}

// DeleteKeepers removes a declaration. Its members hold their files until others are declared to keep them.
func (c *Client) DeleteKeepers(ctx context.Context, name string) error {
	return c.deleteDeclared(ctx, "keepers", name)
}

// A HeldFile is a copy on one member's disk.
type HeldFile struct {
	Key    string `json:"key"`
	ID     string `json:"id"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"`
	Type   string `json:"type"`
	// Orphan says of a deleted copy that the member has never had its record, or lost that in a restore. It is never collected.
	Orphan bool `json:"orphan,omitempty"`
}

// HeldFiles yields the member's copies under a prefix, in no order, that are "kept", "unsent", "short", "deleted",
// "pinned" or "cached".
func (c *Client) HeldFiles(ctx context.Context, state, prefix string) iter.Seq2[HeldFile, error] {
	return scan(ctx, Query{}, func(ctx context.Context, q Query) (PageOf[HeldFile], error) {
		var page struct {
			Files []HeldFile `json:"files"`
			Next  string     `json:"next"`
		}
		params := url.Values{"state": {state}, "prefix": {prefix}, "after": {q.After}, "limit": {"1000"}}
		err := c.get(ctx, "/v1/held-files?"+params.Encode(), &page)
		return PageOf[HeldFile]{page.Files, page.Next}, err
	})
}

// OpenHeldFile is [Client.OpenFile] for the member's own copy, even of a file that has been deleted.
func (c *Client) OpenHeldFile(ctx context.Context, key, id string) (*FileReader, error) {
	return c.openFile(ctx, "held-files", key, FilePart{ID: id})
}

// SupplyFile gives the member the bytes of a file whose record it has, as from a backup, in one attempt. The member
// checks them against the record, and sends them on to the file's keepers.
func (c *Client) SupplyFile(ctx context.Context, key, id string, r io.Reader) error {
	resp, err := c.send(ctx, call{method: http.MethodPut, path: heldPath(key, id), stream: r, harmless: true})
	if err != nil {
		return err
	}
	return resp.Body.Close()
}

// DiscardFile removes the member's copy of a deleted file now, and for good.
func (c *Client) DiscardFile(ctx context.Context, key, id string) error {
	return c.do(ctx, call{method: http.MethodDelete, path: heldPath(key, id)}, nil)
}

func heldPath(key, id string) string { return recordPath("held-files", key, "id="+url.QueryEscape(id)) }
