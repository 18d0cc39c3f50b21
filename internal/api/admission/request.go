package admission

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"
)

const (
	// headerLinesMax is several times what a browser behind proxies sends. Lines are bounded
	// apart from bytes because net/http keeps about a hundred bytes for a line of four.
	headerLinesMax = 100
	// bufferBytes holds a usual request with its body. Every connection keeps such a buffer.
	bufferBytes = 2 << 10
)

// A malformed request is refused with this status before any handler sees it.
type malformed int

func (m malformed) Error() string { return http.StatusText(int(m)) }

// A requestReader reads one connection's requests with [http.ReadRequest], and adds the bounds and checks which that leaves to a server.
type requestReader struct {
	conn *conn
	in   *bufio.Reader // reads from the requestReader itself

	inHead       bool
	timed        bool  // the head has its deadline
	bytes, lines int   // that have been taken in since the head began
	err          error // that cut the head short
}

// Read fills in. While a head is parsed, it is called only if all that came before belongs to that head.
func (q *requestReader) Read(p []byte) (n int, _ error) {
	switch {
	case !q.inHead:
		return q.conn.stream.Read(p)
	case q.err != nil:
	case q.bytes > HeaderBytesMax:
		q.err = malformed(http.StatusRequestHeaderFieldsTooLarge)
	case q.lines > 1+headerLinesMax:
		q.err = malformed(http.StatusBadRequest)
	default:
		q.startClock()
		n, q.err = q.conn.stream.Read(p)
		if q.count(p[:n]); n > 0 {
			q.err = nil // the stream will repeat it
		}
	}
	return n, q.err
}

// startClock gives the client Stall for the rest of this head.
func (q *requestReader) startClock() {
	if !q.timed {
		q.timed = true
		q.conn.socket.SetReadDeadline(time.Now().Add(Stall)) // if the socket is closed, its next use says so
	}
}

func (q *requestReader) count(text []byte) {
	q.bytes, q.lines = q.bytes+len(text), q.lines+bytes.Count(text, []byte("\n"))
}

// await reports whether another request has begun. Old clients send a spare line end after a body.
func (q *requestReader) await() bool {
	for range len("\r\n\r\n") + 1 {
		if first, err := q.in.Peek(1); err != nil {
			return false
		} else if first[0] != '\r' && first[0] != '\n' {
			break
		}
		q.in.Discard(1)
	}
	return true
}

// next reads the head of the request that has begun. Its error is malformed, or the connection's.
func (q *requestReader) next() (*http.Request, error) {
	arrived, _ := q.in.Peek(q.in.Buffered())
	q.inHead, q.bytes, q.lines = true, 0, 0
	q.count(arrived)
	r, err := http.ReadRequest(q.in)
	q.inHead, q.timed = false, false
	switch {
	case q.err != nil && !errors.Is(q.err, io.EOF):
		return nil, q.err
	case q.err != nil || err != nil:
		return nil, malformed(http.StatusBadRequest)
	}
	return r, checkHead(r)
}

func checkHead(r *http.Request) error {
	lines := 0
	for name, values := range r.Header {
		// A proxy might have obeyed "Content-Length : 5".
		if lines += len(values); lines > headerLinesMax || strings.Contains(name, " ") {
			return malformed(http.StatusBadRequest)
		}
	}
	switch {
	case r.ProtoMajor != 1:
		return malformed(http.StatusHTTPVersionNotSupported)
	case r.Host == "" && r.ProtoAtLeast(1, 1):
		return malformed(http.StatusBadRequest)
	case r.Header.Get("Expect") != "" && !expectsContinue(r):
		return malformed(http.StatusExpectationFailed)
	}
	return nil
}
