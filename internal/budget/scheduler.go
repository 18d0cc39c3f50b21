package budget

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A class is a kind of work that could fill the cores by itself.
type class int

const (
	calls class = iota // the start of each client's call, which is all of a crew's
	peers              // links that have more edits waiting
	long               // calls that have had a slice already, such as scans and large batches
)

// liveSlice is how long a call or a link works before it gives way. A save needs the core about ten times.
const liveSlice = Slice / 4

// quanta are how long each class may go on in one cycle. Peers have most, since a member that falls behind shows old records to all.
var quanta = [...]time.Duration{calls: liveSlice, peers: 2 * liveSlice, long: liveSlice}

// A Scheduler shares the cores among work that should have all the time that is spare, but must not make a crew wait.
//
// Go gives each goroutine 10 ms in its turn, and looks at the sockets only that often while any can run. So a call that needs
// the core three times, beside four scans, takes over 100 ms. Here such work queues instead, and is resumed one piece at a time.
// A cycle gives each class its quantum, and then reads the sockets. So a crew waits for a few slices, however much else does.
//
// Nothing is held while a piece runs, so one that waits for its disk or its client holds up no other, and no core idles.
// A nil Scheduler holds nothing back. It is safe for concurrent use. See journal/crews-first.md.
type Scheduler struct {
	poll     func()       // returns once Go has looked at the sockets
	longWork atomic.Int64 // nanoseconds so far

	mu      sync.Mutex
	queues  [len(quanta)]FairQueue[chan struct{}]
	running bool
}

// NewScheduler returns one for this process, which needs no more.
func NewScheduler() *Scheduler { return &Scheduler{poll: newPoller()} }

// Begin waits for the turn of a new call. Those of different clients take turns, however many each has waiting.
func (s *Scheduler) Begin(client string) Pace {
	s.wait(calls, client)
	return s.Long()
}

// Long returns the pace of a part of a call that may prove long, and begins now.
func (s *Scheduler) Long() Pace { return Pace{s: s, class: long, resumed: time.Now()} }

// Link returns the pace of a link's reader.
func (s *Scheduler) Link() Pace { return Pace{s: s, class: peers, resumed: time.Now()} }

func (s *Scheduler) wait(c class, client string) {
	if s == nil {
		return
	}
	turn := make(chan struct{})
	s.mu.Lock()
	if s.queues[c].Push(client, turn); !s.running {
		s.running = true
		go s.run()
	}
	s.mu.Unlock()
	<-turn
}

// run resumes the waiters until there are none.
func (s *Scheduler) run() {
	var unqueued time.Duration // what the last look at the sockets led to, such as accepting connections
	for polled := time.Now(); s.busy(); {
		for c, quantum := range quanta {
			if class(c) != long { // or a storm of connections would leave no time to serve any
				quantum = max(quantum, unqueued)
			}
			for began := time.Now(); s.resume(class(c)); {
				if runtime.Gosched(); time.Since(began) >= quantum { // Go comes back here once that waiter, and all that it has woken, has run
					break
				}
			}
		}
		if time.Since(polled) >= liveSlice {
			began := time.Now()
			s.poll()
			runtime.Gosched() // for all that the sockets have woken
			polled, unqueued = time.Now(), time.Since(began)
		}
	}
}

// resume reports whether the class had a waiter.
func (s *Scheduler) resume(c class) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	turn, any := s.queues[c].Pop()
	if any {
		close(turn)
	}
	return any
}

// busy reports whether anything waits. If not, its caller must stop running.
func (s *Scheduler) busy() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running = s.queues[calls].Len()+s.queues[peers].Len()+s.queues[long].Len() > 0
	return s.running
}

// A Pace cuts one goroutine's work into slices. The zero value never waits.
type Pace struct {
	s       *Scheduler
	class   class
	resumed time.Time
}

// Yield is called between the work's steps, with no lock held that a crew needs. After each slice it waits for the next turn.
func (p *Pace) Yield() {
	if p.s == nil {
		return
	}
	if worked := time.Since(p.resumed); worked >= liveSlice {
		if p.class == long {
			p.s.longWork.Add(int64(min(worked, Slice))) // a longer slice was waiting for something
		}
		p.s.wait(p.class, "")
		p.resumed = time.Now()
	}
}

// Wait calls wait, and does not count the time that it takes as work.
func (p *Pace) Wait(wait func()) {
	began := time.Now()
	wait()
	p.resumed = p.resumed.Add(time.Since(began))
}
