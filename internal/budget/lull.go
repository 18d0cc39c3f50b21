package budget

import (
	"slices"
	"time"
)

// A lull is a look at the sockets that has brought no edits, after which no link waits for a turn. So every edit that
// the member has read is applied, and work that can wait holds up the next for one slice at most.
//
// Shares of the clock's time cannot say that. A host that takes the core takes the tasks' rests with it, so they are
// all due whenever the core comes back. See journal/work-in-lulls.md.
type lulls struct {
	waiting []deferred // the one whose patience ends first is first
	quiet   bool       // the last look brought no edits, and no deferred work has had a turn since
}

// A deferred is one piece of work that waits for a lull, until some time.
type deferred struct {
	turn  chan struct{}
	until time.Time
}

func (l *lulls) add(d deferred) {
	later := slices.IndexFunc(l.waiting, func(other deferred) bool { return other.until.After(d.until) })
	if later < 0 {
		later = len(l.waiting)
	}
	l.waiting, l.quiet = slices.Insert(l.waiting, later, d), false
}

// due reports whether the first that waits may have its turn.
func (l *lulls) due(now time.Time, linksWait bool) bool {
	return len(l.waiting) > 0 && (l.quiet && !linksWait || !now.Before(l.waiting[0].until))
}

// resume gives the first its turn. Some must be waiting.
func (l *lulls) resume() {
	close(l.waiting[0].turn)
	l.waiting, l.quiet = slices.Delete(l.waiting, 0, 1), false
}

// AwaitLull comes before each slice of work that can wait, and after its rest. It returns at the next lull, or
// as soon as the work would have less than some share of a core. That is at least starvedShare. b may be nil.
func (b *Budget) AwaitLull(rested time.Duration, least float64) {
	if s := b.Scheduler(); s != nil {
		s.awaitLull(time.Now().Add(patience(least) - rested))
	}
}

// patience returns the longest gap between the slices of work that needs some share of a core.
func patience(least float64) time.Duration {
	return time.Duration(float64(Slice)/max(least, starvedShare)) - Slice
}

func (s *Scheduler) awaitLull(until time.Time) {
	turn := make(chan struct{})
	s.mu.Lock()
	s.lulls.add(deferred{turn, until})
	s.mu.Unlock()
	s.start()
	<-turn
}

// awaitsLull reports whether any work does.
func (s *Scheduler) awaitsLull() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.lulls.waiting) > 0
}
