package fleet

import (
	"container/heap"
	"time"
)

// at has something done at a time, after all else that is due then.
func (f *fleet) at(at time.Duration, do func()) {
	f.agenda.added++
	f.agenda.events = append(f.agenda.events, event{at, f.agenda.added, do})
	heap.Fix(&f.agenda, len(f.agenda.events)-1) // heap.Push would allocate
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

// An agenda is a heap of what is yet to happen.
type agenda struct {
	events []event
	added  uint64
}

// next removes and returns the earliest event.
func (a *agenda) next() event {
	first := a.events[0]
	heap.Pop(a)
	return first
}

func (a *agenda) Len() int      { return len(a.events) }
func (a *agenda) Swap(i, j int) { a.events[i], a.events[j] = a.events[j], a.events[i] }
func (a *agenda) Push(e any)    { a.events = append(a.events, e.(event)) }

func (a *agenda) Less(i, j int) bool {
	x, y := &a.events[i], &a.events[j]
	return x.at < y.at || x.at == y.at && x.order < y.order
}

// Pop drops the last event. It returns nothing, since next has a copy.
func (a *agenda) Pop() any {
	a.events = a.events[:len(a.events)-1]
	return nil
}
