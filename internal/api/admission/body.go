package admission

import (
	"io"
	"net/http"
	"time"
)

// A pacedBody is a request's body that gives the client some time for each Piece.
type pacedBody struct {
	io.ReadCloser
	socket  *socket
	inPiece int
	err     error
}

// paced returns r with a pacedBody. It is a copy, since net/http looks at the
// original's body to decide whether the connection can be used again.
func paced(r *http.Request, s *socket) *http.Request {
	if s.slow.Store(false); r.Body == http.NoBody {
		return r
	}
	b, copied := &pacedBody{ReadCloser: r.Body, socket: s}, *r
	b.beginPiece() // now, for net/http reads a body that the handler leaves
	copied.Body = b
	return &copied
}

// AllowSlowLine gives SlowStall to each Piece of r's unread body, and of its answer. It is for a known caller that cannot split either.
func AllowSlowLine(r *http.Request) {
	if b, ours := r.Body.(*pacedBody); ours {
		b.socket.slow.Store(true)
		b.beginPiece()
	}
}

func (b *pacedBody) beginPiece() {
	b.inPiece = 0
	b.socket.SetReadDeadline(time.Now().Add(b.socket.stall())) // if the socket is closed, its next use says so
}

func (b *pacedBody) Read(p []byte) (n int, _ error) {
	if b.err != nil { // a deadline set after the end would cancel the request
		return 0, b.err
	}
	if b.inPiece >= Piece {
		b.beginPiece()
	}
	// A chunked body waits to fill p, so p must not reach past this piece.
	n, b.err = b.ReadCloser.Read(p[:min(len(p), Piece-b.inPiece)])
	b.inPiece += n
	return n, b.err
}
