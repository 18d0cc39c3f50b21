package admission

import (
	"net/http"
	"strconv"
	"strings"
	"time"
)

const (
	// heldBytesMax is the longest body that waits to be sent whole, with its length.
	heldBytesMax = 2 << 10
	// outBytesMax is the most that is gathered for one write to the socket.
	outBytesMax = 24 << 10
)

// A response is the [http.ResponseWriter] of one request after another. It sends no trailers and no 1xx.
type response struct {
	header http.Header
	out    []byte // what has yet to be written to the connection
	held   []byte // the start of the body, until the head is complete
	date   dateLine
	progress
}

// progress is how far one answer has got.
type progress struct {
	conn    *conn
	request *http.Request
	body    *body
	status  int   // zero until the handler's headers are in out
	untyped bool  // those have no Content-Type
	begun   bool  // the head is complete
	chunked bool  // the body is sent in chunks
	owed    int64 // bytes of the stated length still to come, or -1
	last    bool  // the connection ends with this answer
	err     error // of a write to the connection
}

// reset forgets an answer, even one that was not finished.
func (w *response) reset() {
	if w.header == nil {
		w.header = http.Header{}
	}
	clear(w.header)
	w.progress, w.out, w.held = progress{}, w.out[:0], w.held[:0]
}

func (w *response) Header() http.Header { return w.header }

// WriteHeader takes the handler's headers as they are now. Those that frame the body are left to begin.
func (w *response) WriteHeader(status int) {
	if w.status != 0 {
		return
	}
	w.status, w.owed, w.untyped = status, -1, true
	out := strconv.AppendInt(append(w.out, "HTTP/1.1 "...), int64(status), 10)
	out = append(append(out, ' '), http.StatusText(status)...)
	dated := false
	for name, values := range w.header {
		switch name {
		case "Connection":
			w.last = len(values) > 0 && values[0] == "close"
			continue
		case "Content-Length":
			if length, err := strconv.ParseUint(w.header.Get(name), 10, 63); err == nil {
				w.owed = int64(length)
			}
			continue
		case "Transfer-Encoding":
			continue
		case "Content-Type":
			w.untyped = false
		case "Date":
			dated = true
		}
		for _, value := range values {
			out = appendField(out, name, value)
		}
	}
	if !dated {
		out = append(out, w.date.now()...)
	}
	w.out = out
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

// appendField ends the line before, and appends a header. No value can begin another line.
func appendField(out []byte, name, value string) []byte {
	if hasControl(value) {
		value = oneLine.Replace(value)
	}
	return append(append(append(append(out, "\r\n"...), name...), ": "...), value...)
}

func (w *response) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if !w.begun && len(w.held)+len(p) <= heldBytesMax {
		w.held = append(w.held, p...)
		return len(p), nil
	}
	w.begin(false, p)
	if err := w.send(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

// Flush implements [http.Flusher].
func (w *response) Flush() { w.FlushError() }

// FlushError is for [http.ResponseController].
func (w *response) FlushError() error {
	w.begin(false, nil)
	return w.flush()
}

func (w *response) flush() error {
	w.transmit(w.out)
	w.out = w.out[:0]
	return w.err
}

func (w *response) transmit(p []byte) {
	if w.err == nil && len(p) > 0 {
		if _, w.err = w.conn.stream.Write(p); w.err != nil {
			w.conn.socket.abandon()
		}
	}
}

// finish sends the rest, and reports whether the connection can be used again.
func (w *response) finish() bool {
	if w.begin(true, nil); w.chunked {
		w.out = append(w.out, "0\r\n\r\n"...)
	}
	if !w.conn.call.shed { // a refusal has had no turn, and waits for nothing
		w.conn.listener.server.Scheduler.Gather()
	}
	return w.flush() == nil && !w.last && w.owed <= 0
}

// begin completes the head and sends what is held, unless it has. If that is not the whole body, next follows it.
func (w *response) begin(whole bool, next []byte) {
	if w.begun {
		return
	}
	w.WriteHeader(http.StatusOK)
	r := w.request
	w.begun, w.last = true, w.last || r.Close || w.conn.listener.running.Err() != nil
	w.body.skip(!w.last)
	w.last = w.last || !w.body.ended()
	if w.owed < 0 && whole && (len(w.held) > 0 || r.Method != http.MethodHead) { // whose handler may not have made the body
		w.owed = int64(len(w.held))
	}
	if len(w.held) > 0 {
		next = w.held
	}
	if w.untyped && len(next) > 0 {
		w.out = appendField(w.out, "Content-Type", http.DetectContentType(next))
	}
	switch {
	case w.status == http.StatusNoContent || w.status == http.StatusNotModified:
	case w.owed >= 0:
		w.out = strconv.AppendInt(append(w.out, "\r\nContent-Length: "...), w.owed, 10)
	case w.bodiless():
	case r.ProtoMinor > 0:
		w.out, w.chunked = append(w.out, "\r\nTransfer-Encoding: chunked"...), true
	default:
		w.last = true // HTTP/1.0 has no other way to end a body
	}
	if w.last {
		w.out = append(w.out, "\r\nConnection: close"...)
	} else if r.ProtoMinor == 0 {
		w.out = append(w.out, "\r\nConnection: keep-alive"...)
	}
	if w.out = append(w.out, "\r\n\r\n"...); w.bodiless() {
		w.owed = 0
	}
	if w.send(w.held) != nil {
		w.last = true
	}
}

func (w *response) bodiless() bool {
	return w.request.Method == http.MethodHead || w.status == http.StatusNoContent || w.status == http.StatusNotModified
}

// send frames a piece of the body. It writes to the connection only what does not fit in out.
func (w *response) send(p []byte) error {
	switch {
	case w.bodiless() || len(p) == 0:
		return w.err
	case w.chunked:
		w.out = append(strconv.AppendInt(w.out, int64(len(p)), 16), "\r\n"...)
	case w.owed >= int64(len(p)):
		w.owed -= int64(len(p))
	case w.owed >= 0:
		return http.ErrContentLength
	}
	if len(w.out)+len(p) > outBytesMax {
		w.flush()
	}
	if len(p) > outBytesMax {
		w.transmit(p)
	} else {
		w.out = append(w.out, p...)
	}
	if w.chunked {
		w.out = append(w.out, "\r\n"...)
	}
	if len(w.out) > outBytesMax/2 { // the next piece would seldom fit, and the client can use this one meanwhile
		w.flush()
	}
	return w.err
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
