package budget

import (
	"runtime"
	"time"
)

// gatherMost is how long an answer waits for others.
const gatherMost = Slice

// A gathering is the answers that wait to be sent together. The zero value has none.
type gathering struct {
	since time.Time
	send  chan struct{} // is closed when they may go
}

// release reports whether there were any answers.
func (g *gathering) release() (any bool) {
	if any = g.send != nil; any {
		close(g.send)
		*g = gathering{}
	}
	return any
}

// Gather is called before a call's answer is sent. While other calls wait for their turns, it waits for their answers too,
// for about gatherMost. A write that follows another costs less: the kernel's code is in the cache,
// and a proxy or a client on this machine is already awake. See journal/answers-together.md.
func (s *Scheduler) Gather() {
	if s == nil || !s.gathers {
		return
	}
	s.mu.Lock()
	if s.queues[calls].Len() == 0 { // otherwise a round will follow, and run releases the answers before it stops
		s.mu.Unlock()
		return
	}
	if s.answers.send == nil {
		s.answers = gathering{since: time.Now(), send: make(chan struct{})}
	}
	send := s.answers.send
	s.mu.Unlock()
	<-send
}

// sendAnswers lets the gathered answers go, unless they are young and only calls have the next turns.
func (s *Scheduler) sendAnswers(next class) {
	if !s.gathers {
		return
	}
	s.mu.Lock()
	due := next != calls || s.queues[calls].Len() == 0 || time.Since(s.answers.since) >= gatherMost
	released := due && s.answers.release()
	if s.mu.Unlock(); released {
		runtime.Gosched()
	}
}
