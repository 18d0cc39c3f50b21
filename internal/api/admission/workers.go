package admission

import "sync"

// idleWorkersMax is about how many writes share a sync on a full core.
const idleWorkersMax = 256

// workers are the goroutines that answer requests. A handler needs a stack ten times as large as a connection that waits,
// so connections borrow one. The worker that finished last goes first, since its memory is likeliest to be in the cache.
type workers struct {
	mu      sync.Mutex
	idle    []chan *conn
	stopped bool
}

// run has a worker answer c's call. It does not wait.
func (p *workers) run(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		p.idle[last] <- c
		p.idle = p.idle[:last]
	} else {
		go p.work(c)
	}
}

func (p *workers) work(c *conn) {
	jobs := make(chan *conn, 1)
	for ; c != nil; c = <-jobs {
		if c.answer(); !p.rest(jobs) {
			return
		}
	}
}

// rest reports whether the worker is still wanted.
func (p *workers) rest(jobs chan *conn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped || len(p.idle) == idleWorkersMax {
		return false
	}
	p.idle = append(p.idle, jobs)
	return true
}

// stop ends the idle workers now, and the others once they have answered.
func (p *workers) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, jobs := range p.idle {
		close(jobs)
	}
	p.idle, p.stopped = nil, true
}
