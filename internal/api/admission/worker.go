package admission

import (
	"net/http"
	"runtime/debug"
	"sync"
)

// idleWorkersMax is about how many writes share a sync on a full core.
const idleWorkersMax = 256

// A worker is a goroutine that answers one client's request after another's. A handler needs a stack and buffers
// ten times as large as a connection that waits, so connections borrow them.
type worker struct {
	loans    chan *conn
	request  *parsedRequest
	body     body
	response response
	streams  bool // the handler has passed the connection to a Stream
}

// workers is the pool of idle workers. The one that finished last goes first, since its memory is likeliest to be in the cache.
type workers struct {
	mu      sync.Mutex
	idle    []*worker
	stopped bool
}

// lend has a worker answer a connection's request. It does not wait.
func (p *workers) lend(c *conn) {
	if w := p.takeIdle(); w != nil {
		w.loans <- c
	} else {
		go p.work(c)
	}
}

func (p *workers) takeIdle() (w *worker) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		w, p.idle = p.idle[last], p.idle[:last]
	}
	return w
}

func (p *workers) work(c *conn) {
	w := &worker{loans: make(chan *conn, 1), request: new(parsedRequest)}
	for w.forget(); c != nil; c = <-w.loans {
		c.worker = w
		then := w.answer(c)
		w.forget()
		if c.giveBack(then); !p.rest(w) {
			return
		}
	}
}

// rest keeps a worker for the next loan, and reports whether it is wanted.
func (p *workers) rest(w *worker) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped || len(p.idle) == idleWorkersMax {
		return false
	}
	p.idle = append(p.idle, w)
	return true
}

// stop ends the idle workers now, and the others once they have answered.
func (p *workers) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.idle {
		close(w.loans)
	}
	p.idle, p.stopped = nil, true
}

// forget leaves the worker with nothing of its last client's.
func (w *worker) forget() {
	if w.streams { // which still needs its request
		w.request, w.streams = new(parsedRequest), false
	}
	w.request.reset()
	w.response.reset()
	w.body = body{}
}

// answer serves the request whose head c has found.
func (w *worker) answer(c *conn) (then next) {
	r := &w.request.Request
	*r = *r.WithContext(c.requests)
	r.RemoteAddr = c.remote
	if err := w.request.parse(c.takeHead()); err != nil {
		c.refuse(err)
		return nextLinger
	}
	w.body.begin(c, r)
	w.response.progress = progress{conn: c, request: r, body: &w.body}
	defer func() {
		if cause := recover(); cause != nil {
			c.logPanic(cause)
			then = nextClose
		}
	}()
	c.listener.server.Handler.ServeHTTP(&w.response, r)
	switch {
	case w.streams:
		return nextListen
	case w.response.finish():
		return nextRequest
	case !w.body.ended():
		return nextLinger
	}
	return nextClose
}

func (c *conn) logPanic(cause any) {
	if cause != http.ErrAbortHandler {
		c.listener.server.Logger.Error("a handler panicked", "client", c.remote, "cause", cause, "stack", string(debug.Stack()))
	}
}
