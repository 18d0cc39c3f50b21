package edge

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// An edge that gives up a prefix must not keep its records in spares. Such a spare is emptied, and keeps its place so that
// its stream has no gap. A batch that also wrote under a remaining prefix cannot be sent in part. It is emptied too, as are
// the earlier spares of its keys, since those could bring back what it deleted.

// vetted says which spares have been checked against the prefixes. Only maintain uses it.
type vetted struct {
	narrowedAt uint64
	through    causal.Clock
}

// narrowSpares takes the keys that the edge no longer holds out of its spares. It needs sparing.
func (e *Edge) narrowSpares() error {
	st := e.state.Load()
	if st.NarrowedAt == 0 {
		return nil
	} else if e.vetted.narrowedAt != st.NarrowedAt {
		e.vetted = vetted{narrowedAt: st.NarrowedAt}
	}
	unchecked, checked := streams{}, causal.Clock{}
	for id, last := range st.sparesWith(nil) {
		checked[id] = max(st.outbox[id].released, e.vetted.through[id])
		unchecked[id] = stream{released: checked[id], last: last}
	}
	var labels []causal.Dot
	for op, err := range operations(e.db.Tree, unchecked) {
		if err != nil {
			return err
		} else if op.position > st.NarrowedAt {
			break
		}
		checked.Raise(op.label)
		labels = append(labels, op.label)
	}
	due, spreads, err := e.sparesToEmpty(labels, st.Installed)
	if err != nil {
		return err
	} else if spreads && e.vetted.through != nil { // perhaps to those that have been checked
		e.vetted.through = nil
		return e.narrowSpares()
	}
	for _, label := range slices.Backward(due) { // a crash then leaves the batches that show which are due
		e.weighed = weighed{}
		if err := e.store(e.ctx, func(b *db.Batch) error { return e.emptySpare(b, label) }); err != nil {
			return err
		}
	}
	e.vetted.through = checked
	return nil
}

// sparesToEmpty chooses among some, which are in the order of writing, and returns the latest first.
// spreads says that some of them have keys that are still held.
func (e *Edge) sparesToEmpty(labels []causal.Dot, held wire.Prefixes) (due []causal.Dot, spreads bool, _ error) {
	shared := map[string]bool{}
	for _, label := range slices.Backward(labels) {
		op, err := readOperation(e.db.Tree, label)
		if err != nil {
			return nil, false, err
		} else if !slices.ContainsFunc(op.Writes, func(w wire.Write) bool { return !held.Hold(w.Key) || shared[w.Key] }) {
			continue
		}
		due = append(due, label)
		for _, w := range op.Writes {
			if held.Hold(w.Key) {
				shared[w.Key] = true
			}
		}
	}
	return due, len(shared) > 0, nil
}

// continuedBy returns a key's running sums that an operation adds to. One that cannot be read has none.
func (e *Edge) continuedBy(label causal.Dot, key string) (sums []causal.Count) {
	op, _ := readOperation(e.db.Tree, label)
	for _, w := range op.Writes {
		if len(w.Offsets) > 0 && w.Key == key {
			w.Value, _ = e.db.Tree.Get(valueKey(label, w.Key))
			sums = append(sums, w.Continued(label)...)
		}
	}
	return sums
}

// emptySpare has b remove an operation's writes, if it is still a spare. It needs the write lock.
func (e *Edge) emptySpare(b *db.Batch, label causal.Dot) error {
	st := e.state.Load()
	unsettled := st.unsettled()
	if !st.outbox.holds(label) || unsettled.holds(label) {
		return nil
	}
	op, err := readOperation(e.db.Tree, label)
	if err != nil {
		return err
	}
	for _, w := range op.Writes {
		b.Delete(valueKey(op.label, w.Key))
		if err := e.dropIdleOverlay(b, w.Key, unsettled); err != nil {
			return err
		}
	}
	op.Writes, op.After = nil, nil
	op.save(b)
	return nil
}
