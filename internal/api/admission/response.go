package admission

import (
	"bufio"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
	"sync"
	"time"
)

// heldBytesMax is the longest answer that waits to be sent whole, with its length.
const heldBytesMax = 2 << 10

// writers are borrowed only until they are flushed, so a stream that waits holds none.
var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, Piece/2) }}

// A response is the [http.ResponseWriter] of one request after
// another. It does not guess a Content-Type, and sends no trailers and no 1xx.
type response struct {
	header http.Header
	held   []byte
	date   dateLine
	progress
}

// progress is how far one answer has got.
type progress struct {
	conn    *conn
	request *http.Request
	body    *body // nil if the request has none
	status  int
	begun   bool          // the headers have been written
	out     *bufio.Writer // nil while nothing waits to be sent
	chunked bool
	owed    int64 // bytes of the stated length still to come, or -1
	last    bool  // the connection ends with this answer
}

var responses = sync.Pool{New: func() any { return &response{header: http.Header{}} }}

func newResponse(c *conn, r *http.Request) *response {
	w := responses.Get().(*response)
	w.conn, w.request = c, r
	return w
}

// recycle forgets an answer, even one that was not finished.
func (w *response) recycle() {
	w.progress, w.held = progress{}, w.held[:0]
	clear(w.header)
	responses.Put(w)
}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
	}
}

func (w *response) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if !w.begun && len(w.held)+len(p) <= heldBytesMax {
		w.held = append(w.held, p...)
		return len(p), nil
	}
	w.begin(-1)
	return w.send(p)
}

// FlushError is for [http.ResponseController].
func (w *response) FlushError() error {
	w.begin(-1)
	return w.flush()
}

func (w *response) writer() *bufio.Writer {
	if w.out == nil {
		w.out = writers.Get().(*bufio.Writer)
		w.out.Reset(w.conn.stream)
	}
	return w.out
}

// flush keeps a writer that has failed, which then fails every later write.
func (w *response) flush() error {
	if w.out == nil {
		return nil
	} else if err := w.out.Flush(); err != nil {
		w.conn.socket.abandon()
		return err
	}
	w.out.Reset(nil)
	writers.Put(w.out)
	w.out = nil
	return nil
}

// finish sends the rest, and reports whether the connection can be used again.
func (w *response) finish() bool {
	if w.begin(int64(len(w.held))); w.chunked {
		w.writer().WriteString("0\r\n\r\n")
	}
	return w.flush() == nil && !w.last && w.owed <= 0
}

// begin writes the headers and what is held, unless it has. The length is the
// body's, or -1 if that is not yet known. Errors stay in out until it is flushed.
func (w *response) begin(length int64) {
	if w.begun {
		return
	}
	w.WriteHeader(http.StatusOK)
	r := w.request
	w.last = r.Close || w.field("Connection") == "close" || w.conn.listener.running.Err() != nil
	w.body.skip(!w.last)
	w.last = w.last || !w.body.ended()
	if stated := w.field("Content-Length"); stated != "" {
		length, _ = strconv.ParseInt(stated, 10, 64)
	} else if length == 0 && r.Method == http.MethodHead { // its handler may not have made the body
		length = -1
	}
	w.begun, w.owed = true, length

	head := strconv.AppendInt(append(w.writer().AvailableBuffer(), "HTTP/1.1 "...), int64(w.status), 10)
	head = append(append(append(head, ' '), http.StatusText(w.status)...), w.date.now()...)
	switch {
	case w.status == http.StatusNoContent || w.status == http.StatusNotModified:
	case length >= 0:
		head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), length, 10)
	case w.bodiless():
	case r.ProtoAtLeast(1, 1):
		head, w.chunked = append(head, "\r\nTransfer-Encoding: chunked"...), true
	default:
		w.last = true // HTTP/1.0 has no other way to end a body
	}
	if w.last {
		head = append(head, "\r\nConnection: close"...)
	} else if !r.ProtoAtLeast(1, 1) {
		head = append(head, "\r\nConnection: keep-alive"...)
	}
	w.out.Write(append(appendFields(head, w.header), "\r\n\r\n"...))

	if w.bodiless() {
		w.owed = 0
	}
	if _, err := w.send(w.held); err != nil {
		w.last = true
	}
	w.held = w.held[:0]
}

// appendFields appends the handler's headers. [http.Header.Write] would sort them first.
func appendFields(head []byte, header http.Header) []byte {
	for name, values := range header {
		switch name {
		case "Connection", "Content-Length", "Transfer-Encoding", "Date": // begin's own
			continue
		}
		for _, value := range values {
			head = append(append(append(append(head, "\r\n"...), name...), ": "...), oneLine.Replace(value)...)
		}
	}
	return head
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

// field is Header.Get for a name that is canonical already.
func (w *response) field(name string) string {
	if values := w.header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

func (w *response) bodiless() bool {
	return w.request.Method == http.MethodHead || w.status == http.StatusNoContent || w.status == http.StatusNotModified
}

func (w *response) send(p []byte) (int, error) {
	switch {
	case w.bodiless():
		return len(p), nil
	case w.chunked:
		return httputil.NewChunkedWriter(w.writer()).Write(p)
	case w.owed >= int64(len(p)):
		w.owed -= int64(len(p))
	case w.owed >= 0:
		return 0, http.ErrContentLength
	}
	return w.writer().Write(p)
}

// A dateLine is the Date header, formatted once a second.
type dateLine struct {
	second int64
	text   []byte
}

func (d *dateLine) now() []byte {
	if now := time.Now(); now.Unix() != d.second {
		d.second, d.text = now.Unix(), now.UTC().AppendFormat(append(d.text[:0], "\r\nDate: "...), http.TimeFormat)
	}
	return d.text
}
