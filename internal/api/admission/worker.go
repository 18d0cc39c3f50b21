package admission

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/signal"
)

// linesAhead bounds the lines of one read, and so those that net/http has
// taken in ahead of the request that they belong to.
const linesAhead = 24

// listenAfter is how long a call lasts before it is worth noticing that its client has left.
const listenAfter = 100 * time.Millisecond

var errTooManyLines = errors.New("the headers have too many lines")

// A loan is a connection on which a request has begun.
type loan struct {
	conn          *conn
	headBytes     int    // zero unless the head is short, and has had its turn
	authorization string // that header, if it has been taken out of the head
}

// A worker is what [http.Server] takes for a connection, and keeps a handler's stack and buffers for. It carries one request
// of one client after another.
//
// No byte of one client's may be taken for another's. So net/http is given just the head, and then just as many bytes as it has
// itself found the body to have, and the worker moves on only once net/http has read them all and is idle. Where a request's end
// cannot be known in that way, because its head is long or its body is in chunks, the worker keeps the connection and ends with it.
type worker struct {
	pool  *workers
	loans chan loan
	conn  atomic.Pointer[conn] // nil between loans

	authorization string // the loan's, until its first request has it

	kept      bool
	started   bool  // the loan's first request has been parsed
	needsTurn bool  // the request has not had one in the lobby
	left      int64 // that net/http may read, unless the connection is kept
	lines     int   // of the head that is being read, if it is kept
	counter   lineCounter
	failed    bool // net/http has seen a read fail, and so has ended the context of all further requests
	// mayListen says that net/http has yet to make its one read, of one byte, by which it notices a client that leaves.
	// It is not given that byte, which would be the next request's.
	mayListen   bool
	patience    *time.Timer
	interrupted signal.Nudge // by a deadline that has passed
}

func newWorker(pool *workers) *worker {
	return &worker{pool: pool, loans: make(chan loan, 1), patience: time.NewTimer(0), interrupted: signal.NewNudge()}
}

func (w *worker) begin(l loan) {
	select {
	case <-w.interrupted: // for the last loan
	default:
	}
	w.conn.Store(l.conn)
	w.started, w.mayListen, w.left, w.authorization = false, false, int64(l.headBytes), l.authorization
}

// keep reports whether the connection has the place that it now needs.
func (w *worker) keep(c *conn) bool {
	w.kept = true
	return c.socket.becomeHeavy()
}

func (w *worker) Read(p []byte) (n int, err error) {
	c := w.conn.Load()
	if c == nil {
		l, wanted := <-w.loans
		if !wanted {
			return 0, io.EOF
		}
		w.begin(l)
		c = l.conn
	}
	switch {
	case w.left > 0:
		n, err = c.in.Read(p[:min(int64(len(p)), w.left)])
		w.left -= int64(n)
	case w.mayListen && len(p) == 1 && !w.kept:
		w.mayListen = false
		if err = w.listen(c); errors.Is(err, os.ErrDeadlineExceeded) {
			return 0, err
		}
	case w.kept:
		n, err = w.readKept(c, p)
	case w.keep(c):
		if w.started { // net/http is skipping the body of a request that it has refused by itself
			c.allow(Stall)
		}
		n, err = w.readKept(c, p)
	default:
		err = io.EOF
	}
	if err != nil {
		w.failed = true
		c.refuseMissedTurn()
	}
	return n, err
}

// listen returns nil once the next request has begun. Most calls end before it has touched the socket.
func (w *worker) listen(c *conn) error {
	w.patience.Reset(listenAfter)
	defer w.patience.Stop()
	select {
	case <-w.interrupted:
		return os.ErrDeadlineExceeded
	case <-w.patience.C:
	}
	_, err := c.in.Peek(1)
	return err
}

// readKept bounds the lines of each head.
func (w *worker) readKept(c *conn, p []byte) (int, error) {
	if c.socket.inHeaders && w.lines > headerLinesMax+linesAhead {
		return 0, errTooManyLines
	} else if _, err := c.in.Peek(1); err != nil {
		return 0, err
	}
	n, lines := w.counter.first(c.arrived()[:min(len(p), c.in.Buffered())], linesAhead)
	w.lines += lines
	return c.in.Read(p[:n])
}

// serve is given each request that net/http has read from the worker.
func (w *worker) serve(answer http.ResponseWriter, r *http.Request) {
	c := w.conn.Load()
	if w.authorization != "" {
		r.Header["Authorization"] = append([]string{w.authorization}, r.Header["Authorization"]...)
	}
	if r.ContentLength > 0 && !w.kept {
		w.left = r.ContentLength
	}
	admitted := (r.ContentLength >= 0 || w.keep(c)) &&
		(!w.needsTurn || c.awaitTurn(r.Header.Get("Authorization"), r.Method == http.MethodGet))
	if !admitted || c.socket.open.Err() != nil { // it was displaced, or the server is stopping
		panic(http.ErrAbortHandler)
	}
	if len(r.Method)+len(r.RequestURI) > strangerHeaderBytes { // net/http keeps a connection's last request line while it is idle
		answer.Header().Set("Connection", "close")
	}
	r.RemoteAddr = c.remote
	c.listener.server.Handler.ServeHTTP(answer, paced(r, c.socket))
}

// enter follows net/http's state. It runs on the worker's goroutine, between reads.
func (w *worker) enter(state http.ConnState) {
	c := w.conn.Load()
	switch {
	case c == nil:
	case state == http.StateActive:
		w.started, w.mayListen, w.failed = true, true, w.failed || w.left > 0
		w.needsTurn, c.socket.inHeaders = c.socket.inHeaders, false
		c.socket.SetReadDeadline(time.Time{})
	case state == http.StateIdle:
		w.authorization = ""
		c.endCall()
		c.socket.expectHeaders(c.authenticated)
		if w.lines = 0; !c.listener.end(c) || !w.kept && (w.failed || w.left > 0) {
			c.socket.Close()
		} else if !w.kept {
			w.giveBack(nextRequest)
			w.pool.rest(w)
		}
	case state == http.StateClosed:
		close(w.loans) // net/http may yet begin to listen
		w.giveBack(nextNothing)
	}
}

func (w *worker) giveBack(then next) { w.conn.Swap(nil).returned <- then }

func (w *worker) Write(p []byte) (int, error) {
	if c := w.conn.Load(); c != nil {
		return c.stream.Write(p)
	}
	return 0, net.ErrClosed
}

// SetReadDeadline leaves a loan's first head the deadline that it came with.
func (w *worker) SetReadDeadline(t time.Time) error {
	c := w.conn.Load()
	if c == nil || !w.started {
		return nil
	} else if !t.IsZero() && time.Until(t) <= 0 {
		w.interrupted.Send()
	}
	return c.socket.SetReadDeadline(t)
}

func (w *worker) SetDeadline(t time.Time) error    { return w.SetReadDeadline(t) }
func (w *worker) SetWriteDeadline(time.Time) error { return nil } // the socket sets its own
func (w *worker) LocalAddr() net.Addr              { return w.pool.Addr() }
func (w *worker) RemoteAddr() net.Addr             { return w.pool.Addr() }

// CloseWrite lets net/http end an answer to a request that it has not read to its end.
func (w *worker) CloseWrite() error {
	return w.conn.Load().stream.(interface{ CloseWrite() error }).CloseWrite()
}

func (w *worker) Close() error {
	if c := w.conn.Load(); c != nil {
		return c.stream.Close()
	}
	return nil
}
