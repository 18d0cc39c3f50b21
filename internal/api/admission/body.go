package admission

import (
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
)

// skipBytesMax is how much of an unwanted body is read to keep its connection.
const skipBytesMax = 256 << 10

var errBadTrailer = errors.New("the body's trailer is malformed or too long")

// A body is a request's body, which gives the client some time for each Piece.
// Until it has ended, only the request's worker may read the connection.
type body struct {
	conn      *conn
	chunks    io.Reader // nil if the request states its length
	left      int64     // of that length
	awaited   bool      // the client sends nothing until it is told to continue
	pieceLeft int
	err       error
}

func (b *body) begin(c *conn, r *http.Request) {
	*b = body{conn: c, left: r.ContentLength}
	if r.ContentLength == 0 {
		r.Body, b.err = http.NoBody, io.EOF
		if UpgradeAsked(r) != "" { // what follows is for the handler to read, and is no request even if that refuses
			r.Close = true
		} else {
			c.endRequest()
		}
		return
	}
	if r.Body = b; r.ContentLength < 0 {
		b.chunks = httputil.NewChunkedReader(c.in)
	}
	expect := r.Header["Expect"]
	b.awaited = r.ProtoMinor > 0 && expect != nil && expect[0] != ""
}

// AllowSlowLine gives SlowStall to each Piece of r's unread body, and of its answer. It is for a known caller that cannot split either.
func AllowSlowLine(r *http.Request) {
	if b, ours := r.Body.(*body); ours {
		b.conn.socket.slow.Store(true)
		b.pieceLeft = 0
	}
}

// ended reports whether the connection's next byte starts a request.
func (b *body) ended() bool { return b.err == io.EOF }

func (b *body) Read(p []byte) (n int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	c := b.conn
	if b.awaited {
		b.awaited = false
		io.WriteString(c.stream, "HTTP/1.1 100 Continue\r\n\r\n") // if this fails, so does the read
	}
	if b.pieceLeft <= 0 {
		if b.pieceLeft = Piece; b.chunks != nil || b.left > int64(c.in.Buffered()) {
			c.allow(c.socket.stall())
		}
	}
	// A chunked body waits to fill p, so p must not reach past this piece.
	if p = p[:min(len(p), b.pieceLeft)]; b.chunks != nil {
		n, b.err = b.readChunks(p)
	} else {
		n, b.err = b.readStated(p)
	}
	if b.pieceLeft -= n; b.ended() {
		c.endRequest()
	}
	return n, b.err
}

func (b *body) readStated(p []byte) (int, error) {
	n, err := b.conn.in.Read(p[:min(int64(len(p)), b.left)])
	if b.left -= int64(n); b.left == 0 {
		return n, io.EOF
	} else if err == io.EOF {
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}

// readChunks passes over the trailer, which must fit in the connection's buffer.
func (b *body) readChunks(p []byte) (int, error) {
	n, err := b.chunks.Read(p)
	if err != io.EOF {
		return n, err
	}
	trailer, err := b.conn.peekHead(true)
	if err != nil || !isTrailer(trailer) {
		return n, errBadTrailer
	}
	b.conn.in.Discard(len(trailer))
	return n, io.EOF
}

// Close leaves the rest to skip.
func (b *body) Close() error { return nil }

// skip is called as the answer begins. It reads what the handler has left, if that is wanted and little.
func (b *body) skip(wanted bool) {
	if wanted && b.err == nil && !b.awaited && b.left <= skipBytesMax {
		io.CopyN(io.Discard, b, skipBytesMax)
	}
	b.awaited = false
}
