package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
)

// The API's limits.
const (
	MaxKeyBytes   = 1024
	MaxValueBytes = 1 << 20
	MaxBatchOps   = 1000
	MaxBatchBytes = 8 << 20 // of JSON
)

// A Result acknowledges a write that is on the replica's disk. Its context has
// seen that write and no concurrent sibling.
type Result struct {
	Dot     string  `json:"dot"`
	Context Context `json:"context"`
	// Siblings counts the values that a put left under its key. More than one is a conflict.
	Siblings int `json:"siblings,omitempty"`
}

// Get reads key. A key with no value is not an error: its item has no siblings.
func (c *Client) Get(ctx context.Context, key string) (Item, error) { return c.GetFirst(ctx, key, 0) }

// GetFirst is Get for a key that may have more siblings than fit in memory. It reads only the first
// so many, up to 1,000, or all of them for 0. Its context has seen only those.
func (c *Client) GetFirst(ctx context.Context, key string, siblings int) (Item, error) {
	var item jsonItem
	var limit string
	if siblings != 0 {
		limit = fmt.Sprint("limit=", siblings)
	}
	req := call{method: http.MethodGet, path: recordPath("kv", key, limit), absentOK: true}
	err := c.do(ctx, req, &item)
	if err = cmp.Or(err, checkAnswered(key, item.Key)); err != nil {
		return Item{}, err
	}
	return item.item(), nil
}

// Put stores value in place of exactly the versions that seen had seen. With an
// empty context it replaces nothing, and becomes a sibling of what is there.
func (c *Client) Put(ctx context.Context, key string, value []byte, seen Context, opts ...WriteOption) (Result, error) {
	var result Result
	req := call{method: http.MethodPut, path: keyPath(key), body: value, contentType: "application/octet-stream", context: seen}
	err := c.do(ctx, req.with(opts), &result)
	return result, err
}

// Delete removes exactly the versions that seen had seen. A concurrent value survives.
func (c *Client) Delete(ctx context.Context, key string, seen Context, opts ...WriteOption) (Result, error) {
	var result Result
	req := call{method: http.MethodDelete, path: keyPath(key), context: seen}
	err := c.do(ctx, req.with(opts), &result)
	return result, err
}

// An Op is one put or delete in a batch.
type Op struct {
	// Doc makes it a patch of a document, whose JSON is the Value, or the delete of one.
	Doc     bool
	Key     string
	Value   []byte
	Delete  bool
	Context Context

	ifMatch, ifNoneMatch string
	file                 *fileOp // see [Upload.Op] and [DeleteFileOp]
}

// IfMatch returns op with the condition of [IfMatch]. If that is not met, the whole batch fails.
func (op Op) IfMatch(etag string) Op {
	op.ifMatch = cmp.Or(etag, noTag)
	return op
}

// IfAbsent returns op with the condition of [IfAbsent]. If that is not met, the whole batch fails.
func (op Op) IfAbsent() Op {
	op.ifNoneMatch = "*"
	return op
}

type jsonOp struct {
	Op  string `json:"op"`
	Key string `json:"key"`
	JSONValue
	*fileOp
	Context     Context `json:"context,omitempty"`
	IfMatch     string  `json:"if_match,omitempty"`
	IfNoneMatch string  `json:"if_none_match,omitempty"`
}

func (op Op) json() jsonOp {
	j := jsonOp{Op: "delete", Key: op.Key, Context: op.Context, IfMatch: op.ifMatch, IfNoneMatch: op.ifNoneMatch}
	switch j.fileOp = op.file; {
	case op.file != nil && op.Delete:
		j.Op = "delete_file"
	case op.file != nil:
		j.Op = "put_file"
	case op.Doc && op.Delete:
		j.Op = "delete_doc"
	case op.Doc:
		j.Op, j.JSONValue = "patch", NewJSONValue(op.Value)
	case !op.Delete:
		j.Op, j.JSONValue = "put", NewJSONValue(op.Value)
	}
	return j
}

// Batch makes ops, on distinct keys, all or not at all. Every replica shows
// them all at once.
func (c *Client) Batch(ctx context.Context, ops []Op, opts ...WriteOption) ([]Result, error) {
	size := 0
	for _, op := range ops {
		size += 64 + len(op.Key) + len(op.Context) + len(op.Value)*4/3
	}
	body := bytes.NewBuffer(append(make([]byte, 0, size), `{"ops":[`...))
	encoder := json.NewEncoder(body) // an op at a time, or it would grow a buffer of its own to the same size
	encoder.SetEscapeHTML(false)
	for i, op := range ops {
		if i > 0 {
			body.WriteByte(',')
		}
		if err := cmp.Or(checkJSONKey(op.Key), encoder.Encode(op.json())); err != nil {
			return nil, err
		}
		body.Truncate(body.Len() - len("\n"))
	}
	body.WriteString("]}")
	req := call{method: http.MethodPost, path: "/v1/batch", body: body.Bytes(), contentType: "application/json"}
	var answer struct {
		Results []Result `json:"results"`
	}
	err := c.do(ctx, req.with(opts), &answer)
	return answer.Results, err
}

func keyPath(key string) string { return recordPath("kv", key, "") }
