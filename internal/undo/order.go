package undo

import (
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
)

// An order judges whether what the chosen edits removed may come back (U2).
//
// An edit names what it replaces only if its replica still has that. So one that sets or removes a field after a chosen
// edit has taken the old value does not name it, though it would have replaced it. The old value may therefore come
// back only if every such edit is known to have come before.
type order struct {
	// at and inside have the edits that are not chosen, by the paths at which they write, and inside which they do.
	at, inside map[string][]*edit
	edits      []*edit
	byOrigin   map[causal.Origin][]*edit // in the order of their counters; made when it is first needed
	// waited is the clock of all that the edit waiter waits for, which is the one that was last asked about.
	waiter *edit
	waited causal.Clock
	work   *budget
}

func newOrder(edits []*edit, work *budget) *order {
	o := &order{at: map[string][]*edit{}, inside: map[string][]*edit{}, edits: edits, work: work}
	for _, e := range edits {
		if e.chosen || e.repeat {
			continue
		}
		for path, inside := range e.Scopes {
			if o.at[path] = append(o.at[path], e); inside {
				o.inside[path] = append(o.inside[path], e)
			}
		}
	}
	return o
}

// hindrance returns why what some edits have removed from a field must stay away, or nothing if it may come back.
// The edits' times choose only between the two reasons.
func (o *order) hindrance(path string, removers ...*edit) (why Reason) {
	for writers := o.at[path]; ; writers = o.inside[path] {
		for _, remover := range removers {
			for _, writer := range slices.Backward(writers) {
				if !o.work.spend(1) {
					return OrderUnknown
				} else if o.cameBefore(writer, remover) {
					continue
				} else if writer.Compare(&remover.Position) > 0 {
					return Overwritten
				}
				why = OrderUnknown
				break
			}
		}
		if path == "" {
			return why
		}
		path = path[:strings.LastIndexByte(path, '/')]
	}
}

// cameBefore reports whether the first edit's replica is known not to have had the second.
func (o *order) cameBefore(first, second *edit) bool {
	switch {
	case first.Dot.Origin == second.Dot.Origin:
		return first.Dot.Counter <= second.Dot.Counter
	case first.ArrivedBefore(second.Row):
		return true
	case first.Time > second.Time: // an edit's time is raised past those that it waits for
		return false
	case o.waiter != second:
		o.waiter, o.waited = second, o.waitsOf(second)
	}
	return o.waited.Covers(first.Dot)
}

// waitsOf returns the clock of what must be delivered before an edit is, as far as its record's edits show that.
func (o *order) waitsOf(last *edit) causal.Clock {
	if o.byOrigin == nil {
		o.byOrigin = map[causal.Origin][]*edit{}
		for _, e := range o.edits {
			o.byOrigin[e.Dot.Origin] = append(o.byOrigin[e.Dot.Origin], e)
		}
		for _, edits := range o.byOrigin {
			slices.SortFunc(edits, func(a, b *edit) int { return a.Dot.Compare(b.Dot) })
		}
	}
	waited, followed := causal.Clock{}, map[causal.Origin]int{}
	for pending := []causal.Dot{last.Dot}; len(pending) > 0; {
		dot := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		waited.Raise(dot)
		edits, next := o.byOrigin[dot.Origin], followed[dot.Origin]
		for ; next < len(edits) && edits[next].Dot.Counter <= dot.Counter; next++ {
			o.work.spend(1 + 4*len(edits[next].body.Awaits))
			for _, a := range edits[next].body.Awaits {
				pending = append(pending, a.Dot)
			}
		}
		followed[dot.Origin] = next
	}
	return waited
}
