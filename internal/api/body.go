package api

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/api/admission"
	"depotledger.example/depot/internal/budget"
)

// discardBytesMax is how much of a refused body is read and thrown away.
const discardBytesMax = 2 * (batchBytesMax + batchContextBytesMax)

// readBody returns the request's body, which lasts until the answer begins. The buffer, and
// the call's hold on the budget, grow only as bytes arrive: a promised length reserves nothing.
func (c *call) readBody(most int) ([]byte, error) {
	if err := c.checkFraming(); err != nil {
		return nil, err
	}
	if c.r.ContentLength > int64(most) {
		return nil, bodyTooLarge(most)
	}
	room := most + 1 // the spare byte finds the end, or the excess
	if c.r.ContentLength >= 0 {
		room = int(c.r.ContentLength) + 1
	}
	free := min(room, freeBytes)
	c.scratch = slices.Grow(c.scratch[:0], free)
	body := c.scratch[:0:free]
	for {
		if len(body) == cap(body) {
			size := min(4*cap(body), room)
			if err := c.hold(bodyCopies*size, 0); err != nil {
				return nil, err
			}
			body = append(make([]byte, 0, size), body...)
		}
		n, err := c.r.Body.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
		c.bodyRead = err == io.EOF
		switch refused := c.authenticate(); { // a slow body can take half an hour
		case len(body) > most:
			return nil, bodyTooLarge(most)
		case refused != nil:
			return nil, refused
		case c.bodyRead:
			return body, nil
		case err != nil:
			return nil, errCutShort
		}
	}
}

// checkFraming refuses a body that would have to be decoded before it could be stored, or that cannot be seen.
func (c *call) checkFraming() error {
	for _, header := range [...]string{"Content-Encoding", "Content-Transfer-Encoding"} {
		for _, coding := range c.r.Header[header] {
			if !slices.Contains([]string{"", "identity", "binary", "8bit", "7bit"}, strings.ToLower(coding)) {
				c.w.Header().Set("Accept-Encoding", "identity")
				return unsupportedEncoding.with("the body has the %s %.100q; send it unencoded", header, coding)
			}
		}
	}
	if c.r.ContentLength == 0 && !c.r.ProtoAtLeast(1, 1) { // the server hides its chunks, so they look like this
		return badRequest.with("HTTP/1.0 has no chunks: state a Content-Length above 0, or use HTTP/1.1")
	}
	return nil
}

var errCutShort = badRequest.with("the body was cut short, or came too slowly")

func bodyTooLarge(most int) error { return tooLarge.with("the body is over %d bytes", most) }

// discardBody follows a refusal. Many clients send all of a body before they
// read, and would otherwise see a broken connection and never learn why.
func (c *call) discardBody() {
	c.release()
	http.NewResponseController(c.w).Flush()
	for left := discardBytesMax; left > 0 && c.authenticate() == nil; left -= admission.Piece {
		if _, err := io.CopyN(io.Discard, c.r.Body, admission.Piece); err != nil {
			return
		}
	}
}

func (c *call) readJSON(most int, into any) error {
	body, err := c.readBody(most)
	if err != nil {
		return err
	}
	return parseJSON(body, into)
}

// parseJSON is strict where leniency would change data. It refuses invalid
// UTF-8, which encoding/json would replace, and a misspelt "context", which
// would add a sibling in place of replacing one.
func parseJSON(body []byte, into any) error {
	err := json.Unmarshal(body, into, json.RejectUnknownMembers(true))
	if refused, ok := errors.AsType[refusal](err); ok {
		return refused
	}
	if err != nil {
		return badRequest.with("bad JSON: %.300s", describeJSONError(err))
	}
	return nil
}

// decodeList stops at the limit: a full body of empty elements would otherwise take thirty times its size in memory.
func decodeList[T any](dec *jsontext.Decoder, list *[]T, pace *budget.Pace, notArray string, most int, tooMany error) error {
	if open, err := dec.ReadToken(); err != nil || open.Kind() != '[' {
		return badRequest.with("%s", notArray)
	}
	for ; dec.PeekKind() != ']'; pace.Yield() {
		if len(*list) == most {
			return tooMany
		}
		*list = append(*list, *new(T))
		if err := json.UnmarshalDecode(dec, &(*list)[len(*list)-1]); err != nil {
			return err
		}
	}
	_, err := dec.ReadToken()
	return err
}

// describeJSONError says what is wrong in the request's own terms, where the library would name Go types.
func describeJSONError(err error) string {
	semantic, ok := errors.AsType[*json.SemanticError](err)
	if !ok {
		return strings.TrimPrefix(err.Error(), "jsontext: ")
	}
	where := cmp.Or(string(semantic.JSONPointer), "the body")
	if errors.Is(err, json.ErrUnknownName) {
		return where + " is not a field of this request"
	}
	return where + " has the wrong type or form"
}
