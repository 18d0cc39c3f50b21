package replication

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// lineupWaitMax bounds how long a link is passed over. Its messages wait too, and the times that it goes by may be wrong.
const lineupWaitMax = 250 * time.Millisecond

// A lineup orders the links that wait for the core: the one whose edits are oldest goes first.
//
// If each took its turn as it came, a member that is short of time would keep some links current and let the others fall
// seconds behind. The edits of the first would then be parked until the others' came (R3), which costs still more time.
// It is safe for concurrent use. See journal/starved-members.md.
type lineup struct {
	mu      sync.Mutex
	taken   bool    // some link is waiting for the core
	waiting []place // behind that one, in the order in which they came
}

// A place is one link's in a lineup.
type place struct {
	reached int64 // the origin's time of the last edit that the link has brought
	since   time.Time
	next    chan struct{}
}

// busy reports whether any link is waiting.
func (l *lineup) busy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.taken
}

// pass calls awaitCore once it is a link's turn to. That is one link at a time.
func (l *lineup) pass(reached int64, awaitCore func()) {
	if next := l.join(reached); next != nil {
		<-next
	}
	defer l.leave()
	awaitCore()
}

// join returns nil if the lineup was empty.
func (l *lineup) join(reached int64) (next chan struct{}) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.taken {
		next = make(chan struct{})
		l.waiting = append(l.waiting, place{reached, time.Now(), next})
	}
	l.taken = true
	return next
}

func (l *lineup) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.taken = len(l.waiting) > 0; !l.taken {
		return
	}
	chosen := l.waiting[0]
	if time.Since(chosen.since) < lineupWaitMax {
		chosen = slices.MinFunc(l.waiting, func(a, b place) int { return cmp.Compare(a.reached, b.reached) })
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(p place) bool { return p.next == chosen.next })
	close(chosen.next)
}
