package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// A FilePart chooses what to read. Its zero value is the whole of the key's only file.
type FilePart struct {
	// ID chooses among siblings. Without it, a key that has several is refused with [ErrConflict].
	ID string
	// Offset is the first byte, and Length how many at most. A Length of zero means all the rest.
	Offset, Length int64
}

// A FileReader streams a file, and goes on from where a connection broke. If it has read the whole file, it gives
// [io.EOF] only once it has checked the hash. It is for one goroutine, and must be closed.
type FileReader struct {
	ID     string
	Size   int64 // of the whole file
	SHA256 string
	Type   string
	// Context has seen this file, and no sibling of it.
	Context Context

	client *Client
	ctx    context.Context
	path   func(parameter string) string
	// It has yet to give the bytes from offset up to end, or to the file's end if that is negative.
	offset, end int64
	hash        hash.Hash // nil for a part
	body        io.Reader
	hangUp      func()
}

// OpenFile begins to read a file. A member that lacks the bytes fetches them as they are read, or answers
// [ErrFileUnavailable] if no holder is in reach. A key with no file gives [ErrNotFound].
func (c *Client) OpenFile(ctx context.Context, key string, part FilePart) (*FileReader, error) {
	return c.openFile(ctx, "files", key, part)
}

func (c *Client) openFile(ctx context.Context, space, key string, part FilePart) (*FileReader, error) {
	if part.Offset < 0 || part.Length < 0 {
		return nil, &Error{Code: ErrBadRange, Detail: "neither the offset nor the length can be negative"}
	}
	r := &FileReader{ID: part.ID, client: c, ctx: ctx, offset: part.Offset, end: -1, hangUp: func() {}}
	r.path = func(parameter string) string { return recordPath(space, key, parameter) }
	if part.Length > 0 && part.Length <= MaxFileBytes {
		r.end = part.Offset + part.Length
	}
	if err := r.connect(nil); err != nil {
		return nil, err
	} else if r.offset == 0 && r.end == r.Size {
		r.hash = sha256.New()
	}
	return r, nil
}

// connect asks for the rest of the file, for as long as a call is retried. failure is why the last connection ended.
func (r *FileReader) connect(failure error) error {
	c := r.client
	giveUp, renewed := deadline(time.Now().Add(c.opts.RetryFor)), false
	for failures := 0; ; failures++ {
		if failure != nil {
			renew, wait := !renewed && c.mayRenew(r.ctx, failure), backoff(failures, failure)
			if renewed = renewed || renew; !renew && !c.shouldRetry(r.ctx, failure) || giveUp.left() <= wait {
				return failure
			} else if !sleep(r.ctx, wait) {
				return fmt.Errorf("%w, after: %w", r.ctx.Err(), failure)
			}
		}
		if failure = r.attempt(); failure == nil {
			return nil
		}
		r.hangUp()
	}
}

// attempt succeeds only once the answer has given a byte, so that answers which always break off use up the time.
func (r *FileReader) attempt() error {
	r.hangUp()
	ctx, cancel := context.WithCancelCause(r.ctx)
	timer := time.AfterFunc(r.client.opts.AttemptTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	r.hangUp = func() { cancel(nil) }
	req := call{method: http.MethodGet, path: r.path(""), header: http.Header{"Accept-Encoding": {"identity"}}}
	if r.ID != "" {
		req.path = r.path("id=" + url.QueryEscape(r.ID))
	}
	if r.end > 0 {
		req.header.Set("Range", fmt.Sprintf("bytes=%d-%d", r.offset, r.end-1))
	} else if r.offset > 0 {
		req.header.Set("Range", fmt.Sprintf("bytes=%d-", r.offset))
	}
	resp, err := r.client.send(ctx, req)
	if err != nil {
		return err
	}
	r.hangUp = func() { resp.Body.Close(); cancel(nil) }
	skip, err := r.describe(resp)
	if err != nil {
		return err
	}
	body := bufio.NewReaderSize(timedReader{resp.Body, timer, r.client.opts.AttemptTimeout}, 16)
	if _, err = body.Discard(int(skip)); err == nil && r.offset < r.end {
		_, err = body.Peek(1)
	}
	if r.body = body; err != nil {
		return r.brokeOff(err)
	}
	return nil
}

func (r *FileReader) brokeOff(err error) error {
	return noAnswer{fmt.Errorf("the file from %s broke off after %d bytes: %v", r.client.base, r.offset, err)}
}

// describe takes in an answer's headers, and returns how many of its first bytes are not wanted: a proxy may drop a Range.
func (r *FileReader) describe(resp *http.Response) (skip int64, _ error) {
	h := resp.Header
	digest := strings.TrimSuffix(strings.TrimPrefix(h.Get("Repr-Digest"), "sha-256=:"), ":")
	sum, badSum := base64.StdEncoding.DecodeString(digest)
	size, badSize := strconv.ParseInt(h.Get("Depot-File-Size"), 10, 64)
	var first int64
	var badRange error
	if resp.StatusCode == http.StatusPartialContent {
		_, badRange = fmt.Sscanf(h.Get("Content-Range"), "bytes %d-", &first)
	}
	id := h.Get("Depot-File-Id")
	if errors.Join(badSum, badSize, badRange) != nil || len(sum) != sha256.Size || first > r.offset || id != cmp.Or(strings.ToLower(r.ID), id) {
		return 0, &Error{Status: resp.StatusCode, Code: ErrUnreachable, Detail: r.client.base + " did not answer with the file"}
	}
	r.ID, r.Size, r.SHA256, r.Type = id, size, hex.EncodeToString(sum), h.Get("Content-Type")
	if r.Context = cmp.Or(r.Context, Context(h.Get("Depot-Context"))); r.end < 0 || r.end > size {
		r.end = size
	}
	return min(r.offset, size) - first, nil
}

// Read implements [io.Reader].
func (r *FileReader) Read(p []byte) (int, error) {
	for r.offset < r.end && len(p) > 0 {
		n, err := r.body.Read(p[:min(int64(len(p)), r.end-r.offset)])
		if r.offset += int64(n); n > 0 {
			if r.hash != nil {
				r.hash.Write(p[:n])
			}
			return n, nil
		} else if err != nil {
			if err := r.connect(r.brokeOff(err)); err != nil {
				return 0, err
			}
		}
	}
	switch {
	case r.offset < r.end:
		return 0, nil
	case r.hash != nil && hex.EncodeToString(r.hash.Sum(nil)) != r.SHA256:
		return 0, &Error{Code: ErrDamaged, Detail: "the file was changed on its way from " + r.client.base}
	}
	return 0, io.EOF
}

// Close always returns nil.
func (r *FileReader) Close() error {
	r.hangUp()
	return nil
}
