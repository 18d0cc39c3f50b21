package client

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// ErrSealed refuses a patch or a delete of a sealed document.
const ErrSealed Code = "sealed"

// A Seal is a document as somebody signed it. No write changes or removes one.
type Seal struct {
	Dot    string          `json:"dot"`
	Doc    json.RawMessage `json:"doc"`
	Member string          `json:"member"`
	Author string          `json:"author"`
	Time   time.Time       `json:"time"`
	// Standing is nil in a scan, which reads no document.
	*Standing
}

// A Standing compares a seal with its document as that is now.
type Standing struct {
	// InForce is false once the document has been deleted, or sealed again with other content.
	InForce bool `json:"in_force"`
	// Differs has the paths at which the document is not as it was signed.
	Differs []string `json:"differs"`
}

// A SealItem is all the seals of one key.
type SealItem struct {
	Key   string `json:"key"`
	Seals []Seal `json:"seals"`
}

// Seal signs a document as a patch leaves it. The patch may be nil. The document must still have the ETag of the read
// that the signer was shown, or the error is [ErrPreconditionFailed]. An empty etag creates the document.
//
// It needs the seal right, and a patch needs edit too, or create. Signing other content than a seal in force needs amend.
// Only a member offers the calls in this file.
func (c *Client) Seal(ctx context.Context, key string, patch any, etag string, opts ...WriteOption) (Result, error) {
	var result Result
	req, err := jsonCall(http.MethodPost, recordPath("seals", key, ""), struct {
		Patch any `json:"patch,omitempty"`
	}{patch})
	if err != nil {
		return result, err
	}
	condition := IfMatch(etag)
	if etag == "" {
		condition = IfAbsent()
	}
	err = c.do(ctx, req.with(append([]WriteOption{condition}, opts...)), &result)
	return result, err
}

// Seals returns all that has been signed under a key, even if its document has been deleted.
func (c *Client) Seals(ctx context.Context, key string) ([]Seal, error) {
	var item SealItem
	err := c.get(ctx, recordPath("seals", key, ""), &item)
	return item.Seals, cmp.Or(err, checkAnswered(key, item.Key))
}

// ScanSeals is [Client.Scan] for seals. The query may not set ConflictsOnly, NoContexts or Increments.
func (c *Client) ScanSeals(ctx context.Context, q Query) iter.Seq2[SealItem, error] {
	return scan(ctx, q, func(ctx context.Context, q Query) (PageOf[SealItem], error) {
		return scanPage[SealItem](ctx, c, "/v1/seals", q)
	})
}

// DigestSeals is [Client.Digest] for seals.
func (c *Client) DigestSeals(ctx context.Context, after, until string, limit int) (Digest, error) {
	return c.digest(ctx, url.Values{"after": {after}, "until": {until}, "seals": {"true"}}, limit)
}

// DeleteSealed is [Client.DeleteDoc] for a document that may be sealed. It needs the amend right too. The seals stay.
func (c *Client) DeleteSealed(ctx context.Context, key string, seen Context, opts ...WriteOption) (Result, error) {
	var result Result
	req := call{method: http.MethodDelete, path: recordPath("docs", key, "amend=true"), context: seen}
	err := c.do(ctx, req.with(opts), &result)
	return result, err
}
