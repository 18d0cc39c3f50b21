package admission

import (
	"io"
	"net/http"
	"strings"
	"time"
)

// skipBytesMax is how much of an unwanted body is read to keep its connection.
const skipBytesMax = 256 << 10

// A body is a request's body. It gives the client Stall for each Piece.
// Until the body has ended, only the request's worker may read the connection.
type body struct {
	conn    *conn
	source  io.Reader
	left    int64 // of its stated length; negative if it states none
	awaited bool  // the client sends nothing until it is told to continue
	inPiece int
	err     error
}

func expectsContinue(r *http.Request) bool {
	expect := r.Header["Expect"]
	return expect != nil && strings.EqualFold(expect[0], "100-continue")
}

func newBody(c *conn, r *http.Request) *body {
	b := &body{conn: c, source: r.Body, left: r.ContentLength, awaited: r.ProtoAtLeast(1, 1) && expectsContinue(r)}
	b.beginPiece()
	return b
}

func (b *body) beginPiece() {
	b.inPiece = 0
	b.conn.socket.SetReadDeadline(time.Now().Add(Stall)) // if the socket is closed, its next use says so
}

// ended reports whether the connection's next byte starts a request. b is nil for a request without a body.
func (b *body) ended() bool { return b == nil || b.err == io.EOF }

func (b *body) Read(p []byte) (n int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.awaited {
		b.awaited = false
		io.WriteString(b.conn.stream, "HTTP/1.1 100 Continue\r\n\r\n") // if this fails, so does the read
	}
	if b.inPiece >= Piece {
		b.beginPiece()
	}
	// A chunked body waits to fill p, so p must not reach past this piece.
	n, b.err = b.source.Read(p[:min(len(p), Piece-b.inPiece)])
	b.inPiece, b.left = b.inPiece+n, b.left-int64(n)
	if b.ended() {
		b.conn.endRequest()
	}
	return n, b.err
}

// Close leaves the rest to skip. The source's own Close would read any amount.
func (b *body) Close() error { return nil }

// skip is called as the answer begins. It reads what the handler has left, if that is wanted and little.
func (b *body) skip(wanted bool) {
	if b.ended() {
		return
	}
	if wanted && !b.awaited && b.left <= skipBytesMax {
		io.CopyN(io.Discard, b, skipBytesMax)
	}
	b.awaited = false
}
