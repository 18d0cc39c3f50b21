package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// MaxFileBytes bounds a file.
const MaxFileBytes = 1 << 30

// A File describes one save of a file. Its record is at every member, and its bytes are at a few.
type File struct {
	Dot string `json:"dot"`
	// ID is new with each save. It chooses among siblings.
	ID     string `json:"id"`
	Size   int64  `json:"size"`
	SHA256 string `json:"sha256"` // in hexadecimal
	Type   string `json:"type"`
	// Here says that the member which answered has the bytes, and needs no link to give them.
	Here bool `json:"here"`
	// Context has seen this sibling and no other. It is empty for a key that has over 32.
	Context Context   `json:"context,omitempty"`
	Member  string    `json:"member"`
	Author  string    `json:"author"`
	Time    time.Time `json:"time"`
}

// A FileItem is a file's key as one replica holds it. It has several siblings after concurrent saves, and none if there
// is no such file.
type FileItem struct {
	Key      string  `json:"key"`
	Context  Context `json:"context"`
	Siblings []File  `json:"siblings"`
	ETag     string  `json:"etag,omitempty"`
}

// StatFile reads a file's record, and none of its bytes. Files have keys of their own, as documents do.
func (c *Client) StatFile(ctx context.Context, key string) (FileItem, error) {
	var item FileItem
	err := c.do(ctx, call{method: http.MethodGet, path: recordPath("files", key, "meta=true"), absentOK: true}, &item)
	return item, cmp.Or(err, checkAnswered(key, item.Key))
}

// ScanFiles is [Client.Scan] for the records of files.
func (c *Client) ScanFiles(ctx context.Context, q Query) iter.Seq2[FileItem, error] {
	return scan(ctx, q, func(ctx context.Context, q Query) (PageOf[FileItem], error) {
		return scanPage[FileItem](ctx, c, "/v1/files", q)
	})
}

// DigestFiles is [Client.Digest] for the records of files.
func (c *Client) DigestFiles(ctx context.Context, after, until string, limit int) (Digest, error) {
	return c.digest(ctx, url.Values{"after": {after}, "until": {until}, "files": {"true"}}, limit)
}

// PutFile saves all that r gives as a file, in place of exactly the versions that seen had seen. It returns once the
// bytes and the record are on the member's disk, link or no link. An empty media type means application/octet-stream.
//
// It sends a large file in pieces, and goes on from where a connection broke. To save a file in one batch with other
// writes, or to go on after the program has restarted, use [Client.Upload].
func (c *Client) PutFile(
	ctx context.Context, key string, r io.Reader, mediaType string, seen Context, opts ...WriteOption,
) (Result, error) {
	var result Result
	req := call{method: http.MethodPut, path: recordPath("files", key, ""), contentType: mediaType, context: seen}.with(opts)
	start, err := io.ReadAll(io.LimitReader(r, MaxValueBytes+1))
	if err != nil {
		return result, err
	} else if req.body = start; len(start) <= MaxValueBytes {
		err = c.do(ctx, req, &result)
		return result, err
	}
	upload, err := c.Upload(ctx, io.MultiReader(bytes.NewReader(start), r), UploadOptions{Key: key})
	if err != nil {
		return result, err
	}
	op := upload.Op(key, mediaType, seen)
	op.ifMatch, op.ifNoneMatch = req.header.Get("If-Match"), req.header.Get("If-None-Match")
	results, err := c.Batch(ctx, []Op{op}, append(opts[:len(opts):len(opts)], withoutConditions)...)
	if err == nil && len(results) == 1 {
		return results[0], nil
	} else if !errors.Is(err, ErrOutcomeUnknown) {
		c.abandon(ctx, upload.Name)
	}
	return result, cmp.Or(err, error(ErrOutcomeUnknown))
}

func withoutConditions(req *call) {
	req.header.Del("If-Match")
	req.header.Del("If-None-Match")
}

// DeleteFile removes exactly the versions that seen had seen. Their keepers hold the bytes for a while longer.
func (c *Client) DeleteFile(ctx context.Context, key string, seen Context, opts ...WriteOption) (Result, error) {
	var result Result
	req := call{method: http.MethodDelete, path: recordPath("files", key, ""), context: seen}
	err := c.do(ctx, req.with(opts), &result)
	return result, err
}

// DeleteFileOp returns [Client.DeleteFile] as an op of a batch.
func DeleteFileOp(key string, seen Context) Op {
	return Op{Key: key, Delete: true, Context: seen, file: &fileOp{}}
}

// A fileOp is what an op has if its key is a file's.
type fileOp struct {
	Upload string `json:"upload,omitempty"`
	Type   string `json:"type,omitempty"`
	SHA256 string `json:"sha256,omitempty"`
}
