package outbox

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// An edge that gives up a prefix must not keep its records in spares. Such a spare is emptied, and keeps its place so
// that its stream has no gap. A batch that also wrote under a remaining prefix cannot be sent in part. It is emptied
// too, as are the earlier spares of its keys, since those could bring back what it deleted.

// A Narrowing is a check of the spares against the prefixes that are left.
type Narrowing struct {
	// At is the position at which the prefixes were narrowed. Later operations are within them.
	At uint64
	// checked has each stream's last spare that has been checked.
	checked causal.Clock
}

// Next returns the spares to empty, and the narrowing once they have been. They are in the order of writing, and must
// be emptied in that order: a crash then leaves the batches that show which are due.
func (n Narrowing) Next(o Outbox, from Source, held wire.Prefixes) (due []causal.Dot, _ Narrowing, _ error) {
	unchecked, checked := Streams{}, causal.Clock{}
	for id, last := range o.LastSpares() {
		checked[id] = max(o.Streams[id].Released, n.checked[id])
		unchecked[id] = Stream{Released: checked[id], Last: last}
	}
	var labels []causal.Dot
	for op, err := range unchecked.InOrder(from) {
		if err != nil {
			return nil, n, err
		} else if op.Position > n.At {
			break
		}
		checked.Raise(op.Label)
		labels = append(labels, op.Label)
	}
	shared := map[string]bool{} // the keys that are still held, of the spares that are due
	mustGo := func(w wire.Write) bool { return !held.Hold(w.Key) || shared[w.Key] }
	for _, label := range slices.Backward(labels) {
		op, err := from.Head(label)
		if err != nil {
			return nil, n, err
		} else if !slices.ContainsFunc(op.Writes, mustGo) {
			continue
		}
		due = append(due, label)
		for _, w := range op.Writes {
			if held.Hold(w.Key) {
				shared[w.Key] = true
			}
		}
	}
	if len(shared) > 0 && n.checked != nil { // those that have been checked may write the same keys
		return Narrowing{At: n.At}.Next(o, from, held)
	}
	slices.Reverse(due)
	return due, Narrowing{n.At, checked}, nil
}
