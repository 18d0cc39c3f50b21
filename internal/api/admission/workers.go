package admission

import (
	"net"
	"sync"
)

// idleWorkersMax is about how many writes share a sync on a full core.
const idleWorkersMax = 256

// workers is the listener from which [http.Server] accepts workers, and the pool of those that are idle.
// The one that finished last goes first, since its memory is likeliest to be in the cache.
type workers struct {
	hired   chan *worker
	stopped chan struct{}

	mu   sync.Mutex
	idle []*worker
	room int // for idle ones
}

func newWorkers() *workers {
	return &workers{hired: make(chan *worker), stopped: make(chan struct{}), room: idleWorkersMax}
}

// lend has a worker take a connection, and give it back in the end.
func (p *workers) lend(l loan) {
	if w := p.takeIdle(); w != nil {
		w.loans <- l
		return
	}
	w := newWorker(p)
	w.begin(l)
	select {
	case p.hired <- w:
	case <-p.stopped:
		w.giveBack(nextNothing)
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

// rest keeps a worker for the next loan, or else ends it.
func (p *workers) rest(w *worker) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) < p.room {
		p.idle = append(p.idle, w)
	} else {
		close(w.loans)
	}
}

// stop ends the idle workers now, and the others once they have answered.
func (p *workers) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.idle {
		close(w.loans)
	}
	p.idle, p.room = nil, 0
	close(p.stopped)
}

func (p *workers) Accept() (net.Conn, error) {
	select {
	case w := <-p.hired:
		return w, nil
	case <-p.stopped:
		return nil, net.ErrClosed
	}
}

func (p *workers) Close() error   { return nil }
func (p *workers) Addr() net.Addr { return &net.TCPAddr{} }
