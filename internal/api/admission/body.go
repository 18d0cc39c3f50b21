package admission

import (
	"io"
	"net/http"
	"strings"
)

// skipBytesMax is how much of an unwanted body is read to keep its connection.
const skipBytesMax = 256 << 10

// A body is a request's body. It gives the client Stall for each Piece.
type body struct {
	conn    *conn
	source  io.Reader
	awaited bool // the client sends nothing until it is told to continue
	inPiece int
	ended   bool // so the next byte on the connection starts a request
	skipped bool
	err     error
}

func expectsContinue(r *http.Request) bool {
	return strings.EqualFold(r.Header.Get("Expect"), "100-continue")
}

func (b *body) open(c *conn, r *http.Request) io.ReadCloser {
	if r.Body == http.NoBody {
		*b = body{ended: true}
		return http.NoBody
	}
	*b = body{conn: c, source: r.Body, awaited: r.ProtoAtLeast(1, 1) && expectsContinue(r)}
	return b
}

func (b *body) Read(p []byte) (n int, _ error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.awaited && !b.conn.response.begun {
		b.awaited = false
		io.WriteString(b.conn.stream, "HTTP/1.1 100 Continue\r\n\r\n") // if this fails, so does the read
	}
	if b.inPiece >= Piece {
		b.inPiece = 0
		b.conn.socket.allow(Stall)
	}
	// A chunked source waits to fill p, so p must not reach past this piece.
	n, b.err = b.source.Read(p[:min(len(p), Piece-b.inPiece)])
	b.inPiece += n
	b.ended = b.err == io.EOF
	return n, b.err
}

// Close leaves the rest to skip. The source's own would read any amount.
func (b *body) Close() error { return nil }

// skip reads what the handler has left, if that is little.
func (b *body) skip() {
	if !b.ended && !b.awaited && !b.skipped {
		b.skipped = true
		io.CopyN(io.Discard, b, skipBytesMax)
	}
}
