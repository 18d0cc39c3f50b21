package client

import (
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// A Document is a JSON object whose fields merge by themselves, as one replica holds it.
// Documents have keys of their own, apart from those of plain values.
type Document struct {
	Key     string  `json:"key"`
	Context Context `json:"context"`
	// Doc has the fields that are not in conflict. It is null if there is no document.
	Doc       json.RawMessage `json:"doc"`
	Conflicts []Conflict      `json:"conflicts"`
	// Partial says that concurrent patches have made the document too large to read at once.
	Partial bool `json:"partial,omitempty"`
	// Missing has the paths of the fields that its schemas require and that it lacks, as after a delete that met a patch.
	Missing []string `json:"missing,omitempty"`
	// Sealed says that it has been signed, and that its field _seal is the hash of what was. Amended says that an edit
	// which the signer had not seen has changed it since. See [Client.Seals].
	Sealed  bool `json:"sealed,omitempty"`
	Amended bool `json:"amended,omitempty"`
	// ETag is for [IfMatch] or [Op.IfMatch]. A missing or partial document has none.
	ETag string `json:"etag,omitempty"`
	// Increments names those that the document has had, if a scan asked for that. It is for [Keys.Increments].
	Increments string `json:"increments,omitempty"`
}

// Exists reports whether there is such a document.
func (d Document) Exists() bool { return len(d.Doc) > 0 && string(d.Doc) != "null" }

// A Conflict is a field that was given different values concurrently. None of them wins.
type Conflict struct {
	Path   string       `json:"path"` // a JSON Pointer, such as /brakes/status
	Values []FieldValue `json:"values"`
	// Also has the other writes of those values, if several writers gave the same.
	Also []FieldValue `json:"also,omitempty"`
}

// A FieldValue is one side of a conflict. The rest of it says where, by whom
// and when the value was written, and decides nothing.
type FieldValue struct {
	Value   json.RawMessage `json:"value"`
	Member  string          `json:"member"`
	Author  string          `json:"author"`
	Time    time.Time       `json:"time"`
	SavedAt *time.Time      `json:"saved_at,omitempty"` // as in a Sibling
}

var (
	pointerEscaper   = strings.NewReplacer("~", "~0", "/", "~1")
	pointerUnescaper = strings.NewReplacer("~0", "~", "~1", "/")
)

// Patch returns the patch that gives the field a value. Sent with the context
// of the read that showed the conflict, it resolves that. As in any patch, an object is merged with one that is there.
func (c Conflict) Patch(value any) any {
	for path := c.Path; path != ""; {
		last := max(strings.LastIndexByte(path, '/'), 0)
		value, path = map[string]any{pointerUnescaper.Replace(path[last+1:]): value}, path[:last]
	}
	return value
}

// Inc, as a field of a patch, adds n to an integer. Increments never conflict, and need no context.
func Inc(n int64) any { return map[string]int64{"$inc": n} }

// Max, as a field of a patch, keeps the greater of a number or a string and what the field holds. It needs no context.
// Strings compare by their bytes, so give times in one zone and with a fixed number of digits.
func Max[T cmp.Ordered](value T) any { return map[string]T{"$max": value} }

// Min is like [Max], and keeps the lesser.
func Min[T cmp.Ordered](value T) any { return map[string]T{"$min": value} }

// GetDoc reads a document. A missing one is not an error: see [Document.Exists].
func (c *Client) GetDoc(ctx context.Context, key string) (Document, error) {
	var doc Document
	err := c.do(ctx, call{method: http.MethodGet, path: docPath(key), absentOK: true}, &doc)
	if err = cmp.Or(err, checkAnswered(key, doc.Key)); err != nil {
		return Document{}, err
	}
	return doc, nil
}

// A Field says how one field of a document merges with a concurrent value.
type Field struct {
	Path    string `json:"path"`    // a JSON Pointer
	Counter bool   `json:"counter"` // its value includes increments
	Extreme bool   `json:"extreme"` // it has a $max or $min
}

// Fields lists those of a document. Of the ones in conflict, it has only counters and extremes.
func (c *Client) Fields(ctx context.Context, key string) ([]Field, error) {
	var doc struct {
		Key     string  `json:"key"`
		Sources []Field `json:"sources"`
	}
	err := c.do(ctx, call{method: http.MethodGet, path: recordPath("docs", key, "sources=true"), absentOK: true}, &doc)
	return doc.Sources, cmp.Or(err, checkAnswered(key, doc.Key))
}

// Counters returns the paths of the fields of a document whose values include increments, as JSON Pointers.
func (c *Client) Counters(ctx context.Context, key string) (paths []string, err error) {
	fields, err := c.Fields(ctx, key)
	if err != nil {
		return nil, err
	}
	for _, s := range fields {
		if s.Counter {
			paths = append(paths, s.Path)
		}
	}
	return paths, err
}

// Patch applies a JSON merge patch (RFC 7396): anything that marshals as an object, such as
// a map or a [json.RawMessage]. In each field that it names, it replaces the values that seen
// had seen. With an empty context it may only add fields, or use [Inc], [Max] or [Min].
func (c *Client) Patch(ctx context.Context, key string, patch any, seen Context, opts ...WriteOption) (Result, error) {
	var result Result
	req, err := jsonCall(http.MethodPatch, docPath(key), patch)
	if err == nil {
		req.contentType, req.context = "application/merge-patch+json", seen
		err = c.do(ctx, req.with(opts), &result)
	}
	return result, err
}

// DeleteDoc removes the fields that seen had seen. A concurrent change survives.
func (c *Client) DeleteDoc(ctx context.Context, key string, seen Context, opts ...WriteOption) (Result, error) {
	var result Result
	req := call{method: http.MethodDelete, path: docPath(key), context: seen}
	err := c.do(ctx, req.with(opts), &result)
	return result, err
}

// ScanDocsPage is [Client.ScanPage] for documents.
func (c *Client) ScanDocsPage(ctx context.Context, q Query) (PageOf[Document], error) {
	return scanPage[Document](ctx, c, "/v1/docs", q)
}

// ScanDocs is [Client.Scan] for documents.
func (c *Client) ScanDocs(ctx context.Context, q Query) iter.Seq2[Document, error] {
	return scan(ctx, q, c.ScanDocsPage)
}

// WatchDocs is [Client.WatchFrom] for documents, which come in [Event.Document]. An empty eventID starts now.
func (c *Client) WatchDocs(ctx context.Context, prefix, eventID string, opts ...WatchOption) iter.Seq2[Event, error] {
	return c.events(ctx, watch{prefix: prefix, lastID: eventID, docs: true}, opts)
}

// DigestDocs is [Client.Digest] for documents.
func (c *Client) DigestDocs(ctx context.Context, after, until string, limit int) (Digest, error) {
	return c.digest(ctx, url.Values{"after": {after}, "until": {until}, "docs": {"true"}}, limit)
}

func docPath(key string) string { return recordPath("docs", key, "") }
