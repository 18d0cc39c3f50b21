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
	tasks              // background work that somebody waits for, such as a repair
	spare              // background work that can wait, which has its turns in lulls
	long               // calls that have had a slice already, such as scans and large batches
)

// liveSlice is how long a call or a link works before it gives way. A save needs the core about ten times.
const liveSlice = Slice / 4

const (
	// Calls that come sparseGap apart, or sparseBurst at once, start without a turn while no other call waits for one.
	// Those that wait are started at that rate at least. Work that takes no turns, and other programs, can make a round
	// last for many milliseconds, and one call in each would be fewer than a busy depot's crews make.
	sparseGap, sparseBurst = Slice / 2, 24
	// A long call's slice of over stallMin has met something that cannot be sliced: a batch under the write lock, a page fault, or the collector.
	// Long calls then rest for as long again, up to restMost, while small calls keep coming no more than smallTime apart.
	stallMin, restMost, smallTime = 2 * Slice, 10 * Slice, 4 * Slice
)

// quanta are how long each class may go on in one round. Peers have most, since a member that falls behind shows old records to all.
var quanta = [...]time.Duration{calls: liveSlice, peers: 2 * liveSlice, tasks: liveSlice, long: liveSlice}

// A Scheduler shares the cores among work that should have all the time that is spare, but must not make a crew wait.
//
// Go gives each goroutine 10 ms in its turn, and looks at the sockets only that often while any can run. So a call that needs
// the core three times, beside four scans, takes over 100 ms. Here such work queues instead, and is resumed one piece at a time.
// A round serves new calls, then the next of the other classes, and then reads the sockets. So each time that a crew needs
// the core it waits for about one slice, however much else does.
//
// Nothing is held while a piece runs, so one that waits for its disk or its client holds up no other.
// A nil Scheduler holds nothing back. It is safe for concurrent use. See journal/crews-first.md.
type Scheduler struct {
	poll     func()       // returns once Go has looked at the sockets
	longWork atomic.Int64 // nanoseconds so far
	frames   atomic.Int64 // of edits, that links have brought so far
	refused  atomic.Int64 // calls, since the last look at the sockets began
	// copiedAt is when a Copy last had a turn.
	copiedAt atomic.Pointer[time.Time]
	// longSlice is a liveSlice for each core, up to a Slice. A crew needs only the first core that comes free, and each turn idles one for a moment.
	longSlice time.Duration
	gathers   bool // answers, on one core; on more that leaves cores idle

	mu      sync.Mutex
	queues  [len(quanta)]FairQueue[chan struct{}]
	lulls   lulls // stands for the queue of the spare class
	drain   drain // of the queue of calls
	answers gathering
	running bool
	last    class // that had a round, other than calls
	// sparseAt is when the next call may start without a turn, smallAt when the last small one began, and restedAt when long calls' rest ends.
	sparseAt, smallAt, restedAt time.Time
	alarm                       *time.Timer // for the end of that rest
}

// NewScheduler returns one for this process, which needs no more.
func NewScheduler() *Scheduler {
	cores := runtime.GOMAXPROCS(0)
	return &Scheduler{poll: newPoller(), longSlice: min(liveSlice*time.Duration(cores), Slice), gathers: cores == 1}
}

// Begin waits for the turn of a new call. Those of different clients take turns, however many each has waiting.
// A small call is one whose request could be a crew's.
func (s *Scheduler) Begin(client string, small bool) (waited time.Duration) {
	now := time.Now()
	if s == nil || s.arrive(now, small) {
		return 0
	}
	s.wait(calls, client)
	return time.Since(now)
}

// arrive notes a new call, and reports whether it can do without a turn.
func (s *Scheduler) arrive(now time.Time, small bool) (sparse bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if small {
		s.smallAt = now
	}
	s.startSparse(now)
	return s.takeSparse(now)
}

// startSparse starts as many of the waiting calls as are due by sparseGap. It needs mu.
func (s *Scheduler) startSparse(now time.Time) {
	for s.queues[calls].Len() > 0 && s.takeSparse(now) {
		s.giveTurn(calls)
	}
}

// takeSparse reports whether one more call is due by sparseGap, and counts it. It needs mu.
func (s *Scheduler) takeSparse(now time.Time) (due bool) {
	if due = !now.Before(s.sparseAt); due {
		s.sparseAt = now.Add(max(s.sparseAt.Sub(now), -sparseBurst*sparseGap) + sparseGap)
	}
	return due
}

// Long returns the pace of a part of a call that may prove long, and begins now.
func (s *Scheduler) Long() Pace { return Pace{s: s, class: long, resumed: time.Now()} }

// Copy returns the pace of a replay or a state delta. It is Long, but keeps a quarter of the time however slowly turns come,
// as they do when other programs crowd the cores. A member that is sent less than the others write would never catch up.
func (s *Scheduler) Copy() Pace {
	p := s.Long()
	p.keepsShare = true
	return p
}

// copying reports whether a Copy is taking turns. One that waits for a thin line is not.
func (s *Scheduler) copying() bool {
	const within = 50 * Slice
	if s == nil {
		return false
	}
	at := s.copiedAt.Load()
	return at != nil && time.Since(*at) < within
}

// Link returns the pace of a link's reader.
func (s *Scheduler) Link() Pace { return Pace{s: s, class: peers, resumed: time.Now()} }

func (s *Scheduler) wait(c class, client string) {
	if s == nil {
		return
	}
	turn := make(chan struct{})
	s.mu.Lock()
	s.queues[c].Push(client, turn)
	s.mu.Unlock()
	s.start()
	<-turn
}

// queue is wait for work that a timer or a socket has woken. It needs a turn only if other work is taking turns.
// Go runs such work ahead of the scheduler, and reads no socket until it has ended, so a few such wakings would stretch every round.
func (s *Scheduler) queue(c class) {
	if s == nil {
		return
	}
	s.mu.Lock()
	busy := s.running
	if s.mu.Unlock(); busy {
		s.wait(c, "")
	}
}

func (s *Scheduler) start() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.running {
		s.running = true
		go s.run()
	}
}

// run resumes the waiters until there are none.
func (s *Scheduler) run() {
	var unqueued time.Duration // what the last look at the sockets led to, such as accepting connections
	var refused int64          // how many calls were refused in that time
	for polled := time.Now(); ; {
		c, any := s.nextClass(time.Now())
		if !any {
			return
		}
		s.serve(calls, callsQuantum(unqueued, refused))
		s.sendAnswers(c)
		if c == peers && unqueued > smallTime { // or a storm of connections would leave no time for edits
			s.serve(c, unqueued)
		} else if c == spare {
			s.resume(c)
			runtime.Gosched()
		} else if c != calls {
			s.serve(c, quanta[c])
		}
		if time.Since(polled) >= lookGap(refused) || s.awaitsLull() {
			began := time.Now()
			s.refused.Store(0)
			s.look()
			polled, unqueued, refused = time.Now(), time.Since(began), s.refused.Load()
		}
	}
}

// look reads the sockets, and notes whether that has brought any edits.
func (s *Scheduler) look() {
	before := s.frames.Load()
	s.poll()
	runtime.Gosched() // for all that the sockets have woken
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lulls.quiet = s.frames.Load() == before
}

func (s *Scheduler) serve(c class, quantum time.Duration) {
	began, took := time.Now(), time.Duration(0)
	for took < quantum && s.resume(c) {
		runtime.Gosched() // Go comes back here once that waiter, and all that it has woken, has run
		if c == calls {
			s.sendAnswers(calls)
		}
		took = time.Since(began)
	}
	if c == long && took > stallMin {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.restedAt = began.Add(took + min(took, restMost))
	}
}

// resume reports whether the class had a waiter.
func (s *Scheduler) resume(c class) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.giveTurn(c)
}

// giveTurn is resume with mu held.
func (s *Scheduler) giveTurn(c class) bool {
	if c == spare {
		s.lulls.resume()
		return true
	}
	turn, any := s.queues[c].Pop()
	if any {
		close(turn)
	}
	if any && c == calls {
		s.drain.served++
	}
	return any
}

// nextClass returns the class that shares the next round with new calls, or calls if no other is due.
// If it reports that nothing is due, its caller must stop running.
func (s *Scheduler) nextClass(now time.Time) (_ class, any bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startSparse(now)
	rest := min(s.restedAt.Sub(now), s.smallAt.Add(smallTime).Sub(now))
	for range long {
		s.last = s.last%long + 1
		due := s.queues[s.last].Len() > 0 && (s.last != long || rest <= 0)
		if due || s.last == spare && s.lulls.due(now, s.queues[peers].Len() > 0) {
			return s.last, true
		}
	}
	switch {
	case s.queues[calls].Len() > 0 || len(s.lulls.waiting) > 0:
		return calls, true
	case s.queues[long].Len() == 0:
	case s.alarm == nil:
		s.alarm = time.AfterFunc(rest, s.start)
	default:
		s.alarm.Reset(rest)
	}
	s.answers.release()
	s.running = false
	return 0, false
}

// stretchedMax bounds a slice of a Copy, and so a crew's wait for one.
const stretchedMax = 4 * Slice

// A Pace cuts one goroutine's work into slices. The zero value never waits.
type Pace struct {
	s       *Scheduler
	class   class
	resumed time.Time
	// With keepsShare, a slice is stretched to a third of the wait before it.
	keepsShare bool
	stretched  time.Duration
}

// Yield is called between the work's steps, with no lock held that a crew needs. After each slice it waits for the next turn.
func (p *Pace) Yield() {
	if p.s == nil {
		return
	}
	slice := max(liveSlice, p.stretched)
	if p.class == long {
		slice = max(slice, p.s.longSlice)
	}
	if worked := time.Since(p.resumed); worked >= slice {
		if p.class == long {
			p.s.longWork.Add(int64(min(worked, Slice))) // a longer slice was waiting for something
		}
		if p.s.wait(p.class, ""); p.keepsShare {
			p.stretched = min((time.Since(p.resumed)-worked)/3, stretchedMax)
			p.s.copiedAt.Store(new(time.Now()))
		}
		p.resumed = time.Now()
	}
}

// Queue is called by work that has just woken, and has a slice or more to do. It waits for a turn if other work is taking turns.
func (p *Pace) Queue() { p.Wait(func() { p.s.queue(p.class) }) }

// Wait calls wait, and does not count the time that it takes as work.
func (p *Pace) Wait(wait func()) {
	began := time.Now()
	wait()
	p.resumed = p.resumed.Add(time.Since(began))
}
