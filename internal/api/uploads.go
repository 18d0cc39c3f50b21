package api

import (
	"cmp"
	"encoding/hex"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"depotledger.example/depot/internal/auth/token"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/shelf"
)

const (
	uploadPath     = "/v1/uploads/"
	receivedHeader = "Depot-Received"
)

var uploadName = regexp.MustCompile(`^[a-zA-Z0-9_-]{1,128}$`)

func checkUploadName(name string) error {
	if !uploadName.MatchString(name) {
		return badRequest.with("an upload's name must be 1 to 128 letters, digits, dashes and underscores; choose a random one")
	}
	return nil
}

// uploadNamed returns an upload of the call's sender. As for a retry, that is the token's holder, who may renew it meanwhile.
func (c *call) uploadNamed(name string) shelf.UploadName {
	return shelf.UploadName{Sender: cmp.Or(c.grant.Name, c.grant.ID), Name: name}
}

func (c *call) getUpload() error {
	if err := cmp.Or(checkUploadName(c.subject), c.renewSession()); err != nil {
		return err
	}
	progress, err := c.backend.Files().Store.UploadProgress(c.uploadNamed(c.subject))
	if err == nil {
		c.sendProgress(progress)
	}
	return err
}

func (c *call) sendProgress(p shelf.Progress) {
	shown := struct {
		Received int64  `json:"received"`
		Size     *int64 `json:"size,omitzero"`
		SHA256   string `json:"sha256"`
	}{Received: p.Received, SHA256: hex.EncodeToString(p.SHA256[:])}
	if p.Size != shelf.UnknownSize {
		shown.Size = &p.Size
	}
	c.w.Header().Set(receivedHeader, strconv.FormatInt(p.Received, 10))
	c.sendJSON(http.StatusOK, jsonType, shown)
}

func (c *call) putUpload() error {
	piece, err := parseContentRange(c.r.Header[contentRangeHeader], c.r.ContentLength)
	if err = cmp.Or(checkUploadName(c.subject), err, c.renewSession()); err != nil {
		return err
	} else if err := c.backend.Require("an upload"); err != nil {
		return err
	}
	if key := c.parameters.Get("for"); c.parameters.Has("for") { // so that a refusal need not wait for the last byte
		if err := cmp.Or(c.checkKey(key, token.Create), c.backend.AdmitFile(c.deadlines.next(), key)); err != nil {
			return err
		}
	}
	body, err := c.streamBody(func() error { return nil })
	if err != nil {
		return err
	} else if piece.length != shelf.UnknownSize {
		body = &exactBody{body, piece.length}
	}
	upload, err := c.backend.Files().Store.OpenUpload(c.deadlines.next(), c.uploadNamed(c.subject), true)
	if err != nil {
		return err
	}
	defer upload.Close()
	if err := upload.Add(piece.offset, piece.size, body); err != nil {
		return err
	}
	c.sendProgress(upload.Progress())
	return nil
}

func (c *call) deleteUpload() error {
	if err := cmp.Or(checkUploadName(c.subject), c.renewSession()); err != nil {
		return err
	}
	upload, err := c.backend.Files().Store.OpenUpload(c.deadlines.next(), c.uploadNamed(c.subject), false)
	if err != nil {
		return err
	}
	defer upload.Close()
	if err = upload.Delete(); err == nil {
		c.w.WriteHeader(http.StatusNoContent)
	}
	return err
}

// An uploadPiece is where a body goes. Its length and the whole file's size may be shelf.UnknownSize.
type uploadPiece struct{ offset, length, size int64 }

var errBadContentRange = badRequest.with(
	`Content-Range must be "bytes FIRST-LAST/SIZE", with FIRST <= LAST < SIZE, or with * for a size that is not yet known`)

// parseContentRange takes a body with no such header for the whole file. The body's length is negative if it is unknown.
func parseContentRange(header []string, bodyLength int64) (uploadPiece, error) {
	if header == nil {
		length := max(bodyLength, shelf.UnknownSize)
		return uploadPiece{0, length, length}, nil
	}
	unit, rest, _ := strings.Cut(header[0], " ")
	span, sizeText, _ := strings.Cut(rest, "/")
	firstText, lastText, _ := strings.Cut(span, "-")
	first, hasFirst := parsePosition(firstText)
	last, hasLast := parsePosition(lastText)
	size, hasSize := parsePosition(sizeText)
	switch {
	case len(header) > 1 || !strings.EqualFold(unit, "bytes") || !hasFirst || !hasLast || !hasSize && sizeText != "*":
		return uploadPiece{}, errBadContentRange
	case last >= fileref.BytesMax || size > fileref.BytesMax:
		return uploadPiece{}, fileref.ErrTooLarge
	case first > last || hasSize && last >= size:
		return uploadPiece{}, errBadContentRange
	case bodyLength >= 0 && bodyLength != last-first+1:
		return uploadPiece{}, errOtherLength
	case !hasSize:
		size = shelf.UnknownSize
	}
	return uploadPiece{first, last - first + 1, size}, nil
}

var errOtherLength = badRequest.with("the body has another length than its Content-Range")

// An exactBody fails unless a body, which may come in chunks, has the length that was stated. It gives no byte beyond that.
type exactBody struct {
	io.Reader
	left int64
}

func (b *exactBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if int64(n) > b.left {
		n, err = int(b.left), errOtherLength
	} else if err == io.EOF && int64(n) < b.left {
		err = errOtherLength
	}
	b.left -= int64(n)
	return n, err
}
