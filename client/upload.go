package client

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"net/http"
	"net/url"
	"time"
)

// uploadPieceBytes is how much of a file is held in memory, and sent in one call.
const uploadPieceBytes = 4 << 20

// An Upload is bytes that one member holds for their sender, for a week, until a batch saves them as a file.
type Upload struct {
	Name   string `json:"-"`
	Size   int64  `json:"received"`
	SHA256 string `json:"sha256"`
}

// Op returns the op of a batch that saves the upload under a key, in place of the versions that seen had seen.
// That uses the upload up.
func (u Upload) Op(key, mediaType string, seen Context) Op {
	return Op{Key: key, Context: seen, file: &fileOp{Upload: u.Name, Type: mediaType, SHA256: u.SHA256}}
}

// UploadOptions may all be left out.
type UploadOptions struct {
	// Name lets a later call go on where this one has failed, even in another run of the program. It has 1 to 128
	// letters, digits, dashes and underscores. Without one, the name is random, and a failure deletes the upload.
	Name string
	// Key is where the file is to be saved, and Size how large it is. With them the member refuses at once what it
	// would otherwise refuse at the end.
	Key  string
	Size int64
	// Progress is told how many bytes are on the member's disk.
	Progress func(bytes int64)
}

// Upload sends all that r gives, in pieces. If the member has the start of a named upload, that much of r is only read
// and compared. If it differs, the error is [ErrUploadMismatch].
func (c *Client) Upload(ctx context.Context, r io.Reader, opts UploadOptions) (Upload, error) {
	u := &uploader{client: c, UploadOptions: opts, hash: sha256.New()}
	if u.Name != "" {
		if err := u.resume(ctx, r); err != nil {
			return Upload{}, err
		}
		return u.run(ctx, r)
	}
	var name [16]byte
	if _, err := rand.Read(name[:]); err != nil {
		return Upload{}, fmt.Errorf("draw a name for the upload: %w", err)
	}
	u.Name = hex.EncodeToString(name[:])
	upload, err := u.run(ctx, r)
	if err != nil {
		c.abandon(ctx, u.Name)
	}
	return upload, err
}

// DeleteUpload gives an upload's room back. One that does not exist is no error.
func (c *Client) DeleteUpload(ctx context.Context, name string) error {
	err := c.do(ctx, call{method: http.MethodDelete, path: uploadPath(name), harmless: true}, nil)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	return err
}

// abandon tries briefly to delete an upload. If that fails, the upload goes after a week.
func (c *Client) abandon(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = c.DeleteUpload(ctx, name)
}

func uploadPath(name string) string { return "/v1/uploads/" + url.PathEscape(name) }

type uploader struct {
	client *Client
	UploadOptions
	hash hash.Hash // of the bytes that have been read
	has  Upload    // as the member last said
}

func (u *uploader) resume(ctx context.Context, r io.Reader) error {
	if err := u.client.get(ctx, uploadPath(u.Name), &u.has); errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	} else if _, err := io.CopyN(u.hash, r, u.has.Size); err != nil && err != io.EOF {
		return err
	}
	return u.confirm()
}

// confirm passes a member that has exactly the bytes that have been read.
func (u *uploader) confirm() error {
	if u.has.SHA256 != hex.EncodeToString(u.hash.Sum(nil)) {
		return &Error{Code: ErrUploadMismatch, Detail: "the upload " + u.Name + " has other bytes than these"}
	} else if u.Progress != nil {
		u.Progress(u.has.Size)
	}
	return nil
}

func (u *uploader) run(ctx context.Context, r io.Reader) (Upload, error) {
	buffer := make([]byte, uploadPieceBytes)
	for ended := false; !ended; {
		n, err := fill(r, buffer)
		if ended = err == io.EOF; err != nil && !ended {
			return Upload{}, err
		} else if n == 0 && u.has.SHA256 != "" {
			break
		}
		u.hash.Write(buffer[:n])
		if err := u.send(ctx, buffer[:n]); err != nil {
			return Upload{}, err
		} else if err := u.confirm(); err != nil {
			return Upload{}, err
		}
	}
	u.has.Name = u.Name
	return u.has, nil
}

// fill is io.ReadFull, but tells the end of r from an io.ErrUnexpectedEOF of r's own, which must not pass for a whole file.
func fill(r io.Reader, buffer []byte) (n int, err error) {
	for n < len(buffer) && err == nil {
		var more int
		more, err = r.Read(buffer[n:])
		n += more
	}
	return n, err
}

// send adds a piece. The member keeps whatever part of it arrives, so a line that is too slow or too fitful for a whole
// piece still gets it there.
func (u *uploader) send(ctx context.Context, piece []byte) error {
	for end := u.has.Size + int64(len(piece)); ; {
		from := u.has.Size
		req := call{method: http.MethodPut, path: uploadPath(u.Name), harmless: true, header: http.Header{}}
		if u.Key != "" {
			req.path += "?" + url.Values{"for": {u.Key}}.Encode()
		}
		if req.body = piece[len(piece)-int(end-from):]; from < end && u.Size >= end {
			req.header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", from, end-1, u.Size))
		} else if from < end {
			req.header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/*", from, end-1))
		}
		err := u.client.do(ctx, req, &u.has)
		if !errors.Is(err, ErrUnreachable) || u.client.opts.NoRetry ||
			u.client.get(ctx, uploadPath(u.Name), &u.has) != nil || u.has.Size <= from {
			return err
		} else if u.has.Size >= end {
			return nil
		}
	}
}
