package api

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/replica"
)

// A pendingFile is a file that one op of a write is to save.
//
// Until the write's fingerprint has been taken, that op's value only says what the client asked for. It then becomes the
// file's record, whose ID is new in each attempt.
type pendingFile struct {
	key       string
	mediaType string
	// A PUT has its bytes in a draft. An op of a batch names an upload, and perhaps the sum that it must have.
	draft  *shelf.Draft
	upload string
	sha256 string

	save *files.Save
	dot  causal.Dot // once it has been saved
}

func (c writeCall) putFile() error {
	op, err := c.pathOp(false)
	if err != nil {
		return err
	}
	file := &pendingFile{key: c.subject}
	if file.mediaType, err = fileref.CheckType(c.r.Header.Get("Content-Type")); err != nil {
		return err
	} else if err := c.backend.AdmitFile(c.deadlines.next(), c.subject); err != nil {
		return err
	}
	body, err := c.streamBody(func() error { return c.checkKey(c.subject, token.Create) })
	if err != nil {
		return err
	} else if file.draft, err = c.backend.Files().Store.NewDraft(max(c.r.ContentLength, 0)); err != nil {
		return err
	}
	defer file.draft.Close()
	if _, err := file.draft.ReadFrom(body); err != nil {
		return err
	}
	c.release()
	sum := file.draft.Sum()
	sum.Type = file.mediaType
	op.Value, c.files = sum.Append(nil), map[string]*pendingFile{op.Key: file}
	return c.writeOne(op)
}

// checkPutFile completes an op of a batch that saves an upload.
func (c writeCall) checkPutFile(op replica.Op, given batchOp) (_ replica.Op, err error) {
	file := &pendingFile{key: given.Key, upload: given.Upload, sha256: strings.ToLower(given.SHA256)}
	if given.Value != nil || given.Binary != nil || given.Patch != nil {
		return op, badRequest.with("put_file takes an upload, and no value")
	} else if sum, err := hex.DecodeString(file.sha256); err != nil || len(sum) != 0 && len(sum) != len(fileref.Ref{}.SHA256) {
		return op, badRequest.with("sha256 must be 64 hexadecimal digits")
	} else if file.mediaType, err = fileref.CheckType(given.Type); err != nil {
		return op, err
	} else if err := checkUploadName(file.upload); err != nil {
		return op, err
	}
	for _, other := range c.files {
		if other.upload == file.upload {
			return op, badRequest.with("an upload can be saved only once")
		}
	}
	if c.files == nil {
		c.files = map[string]*pendingFile{}
	}
	// A client that has restarted may send the same bytes again, under another upload's name.
	op.Value, c.files[op.Key] = []byte(cmp.Or(file.sha256, "upload "+file.upload)+" "+file.mediaType), file
	return op, nil
}

// saveWithFiles is save for a write that has some. It makes their bytes durable first.
func (c writeCall) saveWithFiles(after replica.Session, request replica.Request) (results []replica.Result, err error) {
	ctx := c.deadlines.next()
	// Uploads are opened in one order, so that two batches cannot wait for each other.
	ops := make([]*replica.Op, 0, len(c.files))
	for i := range request.Ops {
		if c.files[request.Ops[i].Key] != nil {
			ops = append(ops, &request.Ops[i])
		}
	}
	slices.SortFunc(ops, func(a, b *replica.Op) int { return strings.Compare(c.files[a.Key].upload, c.files[b.Key].upload) })
	var refusal error
	for i := 0; i < len(ops) && refusal == nil; i++ {
		var done func()
		done, refusal = c.beginFile(ctx, ops[i])
		defer done()
	}
	for _, op := range ops { // a retry of a write that was made finds its uploads gone, and must still get its answer
		op.Refusal = cmp.Or(op.Refusal, refusal)
	}
	results, err = c.save(after, request)
	p, known := problemOf(err)
	for i, op := range request.Ops {
		file := c.files[op.Key]
		if file != nil && err == nil {
			file.dot = results[i].Dot
		}
		switch {
		case file == nil || file.save == nil:
		case err == nil:
			file.save.Made(c.deadlines.next(), file.dot)
		case known && p.Status != http.StatusInternalServerError:
			file.save.Refused()
		default:
			file.save.Close()
		}
	}
	return results, err
}

// beginFile makes an op's bytes durable, and its value their record. done must be called, even after an error.
func (c writeCall) beginFile(ctx context.Context, op *replica.Op) (done func(), err error) {
	file, site := c.files[op.Key], c.backend.Files()
	var bytes files.Bytes = file.draft
	var ref fileref.Ref
	if done = func() {}; file.draft != nil {
		ref = file.draft.Sum()
	} else {
		if err := c.backend.AdmitFile(ctx, file.key); err != nil {
			return done, fmt.Errorf("%q: %w", file.key, err)
		}
		upload, err := site.Store.OpenUpload(ctx, c.uploadNamed(file.upload), false)
		if err == nil {
			bytes, done = upload, upload.Close
			ref, err = upload.Sum()
		}
		if sum := hex.EncodeToString(ref.SHA256[:]); err == nil && file.sha256 != "" && file.sha256 != sum {
			err = fmt.Errorf("%w, whose %d bytes have the sha256 %s", shelf.ErrMisfit, ref.Size, sum)
		}
		if err != nil {
			return done, fmt.Errorf("%q: %w", file.key, err)
		}
	}
	ref.Type = file.mediaType
	if file.save, err = site.Begin(file.key, ref, bytes); err == nil {
		op.Value = file.save.Ref.Append(nil)
	}
	return done, err
}

// fileCopies returns the fewest disks that hold the bytes of any of the write's files, as soon as that is wanted.
func (c writeCall) fileCopies(ctx context.Context, wanted, most int) int {
	for _, file := range c.files {
		most = min(most, c.backend.Files().AwaitCopies(ctx, file.key, file.dot, wanted))
	}
	return most
}

// streamBody returns a body of up to a file's size, which fails once the token is no longer good, or allowed fails.
func (c *call) streamBody(allowed func() error) (io.Reader, error) {
	if err := c.checkFraming(); err != nil {
		return nil, err
	} else if c.r.ContentLength > fileref.BytesMax {
		return nil, fileref.ErrTooLarge
	}
	return bodyStream{c, allowed}, c.hold(shelf.BufferBytes, 0)
}

type bodyStream struct {
	call    *call
	allowed func() error
}

func (b bodyStream) Read(p []byte) (int, error) {
	c := b.call
	c.pace.Yield()
	n, err := c.r.Body.Read(p)
	if c.bodyRead = errors.Is(err, io.EOF); err != nil && !c.bodyRead {
		err = errCutShort
	}
	if refused := cmp.Or(c.authenticate(), b.allowed()); refused != nil { // a slow body can take hours
		return 0, refused
	}
	return n, err
}
