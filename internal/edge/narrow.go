package edge

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// An edge that gives up a prefix must not keep its records in spares. Such a spare is emptied, and keeps its place so that
// its stream has no gap. A batch that also wrote under a remaining prefix cannot be sent in part. It is emptied too, as are
// the earlier spares of its keys, since those could bring back what it deleted, and the later ones that continue its running sums,
// since those would count its increments.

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
	for continuing, known := map[causal.Dot]bool{}, -1; len(continuing) > known; {
		shared, chosen := map[string]bool{}, map[causal.Dot]bool{}
		due, known = nil, len(continuing)
		for _, label := range slices.Backward(labels) {
			op, err := readOperation(e.db.Tree, label)
			if err != nil {
				return nil, false, err
			} else if !continuing[label] && !slices.ContainsFunc(op.Writes, func(w wire.Write) bool { return !held.Hold(w.Key) || shared[w.Key] }) {
				continue
			}
			due, chosen[label] = append(due, label), true
			for _, w := range op.Writes {
				if held.Hold(w.Key) {
					shared[w.Key], spreads = true, true
				}
			}
		}
		for _, label := range labels {
			if !chosen[label] && e.continuesEmptied(label, chosen) {
				continuing[label], chosen[label] = true, true
			}
		}
	}
	return due, spreads, nil
}

// continuesEmptied reports whether an operation adds to the running sum of one that has no writes, or is chosen to lose them.
func (e *Edge) continuesEmptied(label causal.Dot, chosen map[causal.Dot]bool) bool {
	return slices.ContainsFunc(e.continuedBy(label, ""), func(c causal.Count) bool {
		earlier, err := readOperation(e.db.Tree, c.Dot)
		return chosen[c.Dot] || err == nil && len(earlier.Writes) == 0
	})
}

// continuedBy returns the running sums that an operation adds to, of one key or if that is empty of all. One that cannot be read has none.
func (e *Edge) continuedBy(label causal.Dot, key string) (sums []causal.Count) {
	op, _ := readOperation(e.db.Tree, label)
	for _, w := range op.Writes {
		if len(w.Offsets) > 0 && (key == "" || w.Key == key) {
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
