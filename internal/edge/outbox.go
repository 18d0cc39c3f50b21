package edge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/lsm"
)

// batchKeysMax is where a batch of background work ends, so that it holds little memory and keeps writers waiting briefly.
const batchKeysMax = 2000

// An operation is one acknowledged request, as the outbox holds it.
type operation struct {
	wire.Op
	label    causal.Dot
	position uint64 // of its batch in the log, which orders the operations of different streams
	time     int64  // Unix milliseconds
	// follows and hash are its stream's hash before it and after it.
	follows, hash uint64
	// values counts those that are stored, so that a lost one cannot pass for an empty one. It is -1 if release 2.0 stored them.
	values int
}

// errOperationLost says that the outbox lacks all or part of an operation that it should have.
var errOperationLost = errors.New("every copy of it is damaged")

func (op operation) byline(edge string) causal.Byline {
	return causal.Byline{Name: op.Author, Edge: edge, Label: op.label}
}

// save stores each value under a key of its own, so that a read of one key need not load a whole batch.
func (op operation) save(b *db.Batch) {
	op.Writes, op.values = slices.Clone(op.Writes), 0
	for i, w := range op.Writes {
		if op.Writes[i].Value = nil; len(w.Value) > 0 {
			b.Put(valueKey(op.label, w.Key), w.Value)
			op.values++
		}
	}
	head := codec.AppendInt(codec.AppendUint(nil, op.position), op.time)
	b.Put(opTable.label(op.label), codec.AppendUint(op.Append(codec.AppendFixed(codec.AppendFixed(head, op.follows), op.hash)), op.values))
}

// readOperation returns an operation of the outbox, without its values.
func readOperation(tree *lsm.Tree, label causal.Dot) (operation, error) {
	return getOperation(tree.Get, label)
}

func getOperation(get func(key []byte) ([]byte, error), label causal.Dot) (operation, error) {
	data, err := get(opTable.label(label))
	r := codec.NewReader(data)
	op := operation{label: label, position: r.Uint(), time: r.Int(), follows: r.Fixed(), hash: r.Fixed()}
	if err == nil && data == nil {
		err = errOperationLost
	} else if err == nil {
		op.Op, err = wire.ReadOp(r)
	}
	if op.values = -1; r.More() {
		op.values = int(r.Uint())
	}
	if err = cmp.Or(err, r.Done()); err != nil {
		return operation{label: label}, fmt.Errorf("read operation %s: %w", label, err)
	}
	return op, nil
}

// loadValues completes an operation that readOperation has returned.
func (op operation) loadValues(tree *lsm.Tree) (err error) {
	for i, w := range op.Writes {
		if op.Writes[i].Value, err = tree.Get(valueKey(op.label, w.Key)); err != nil {
			return fmt.Errorf("read operation %s: %w", op.label, err)
		} else if op.Writes[i].Value != nil {
			op.values--
		}
	}
	if op.values > 0 {
		return fmt.Errorf("read a value of operation %s: %w", op.label, errOperationLost)
	}
	return nil
}

// operations yields the whole outbox with its values, in the order in which it was written. It goes on after one that it cannot read.
func operations(tree *lsm.Tree, outbox streams) iter.Seq2[operation, error] {
	return func(yield func(operation, error) bool) {
		var heads []operation // each stream's next, the latest first
		advance := func(label causal.Dot) bool {
			for label.Counter++; outbox.holds(label); label.Counter++ {
				op, err := readOperation(tree, label)
				if err == nil {
					i, _ := slices.BinarySearchFunc(heads, op, func(a, b operation) int { return cmp.Compare(b.position, a.position) })
					heads = slices.Insert(heads, i, op)
					break
				} else if !yield(op, err) {
					return false
				}
			}
			return true
		}
		for id, s := range outbox {
			if !advance(causal.Dot{Origin: id, Counter: s.released}) {
				return
			}
		}
		for len(heads) > 0 {
			op := heads[len(heads)-1]
			if heads = heads[:len(heads)-1]; !yield(op, op.loadValues(tree)) || !advance(op.label) {
				return
			}
		}
	}
}

// release drops the operations that are in the view, and that every member has.
func (e *Edge) release(ctx context.Context, stable causal.Clock) error {
	for id, n := range stable {
		for s := e.state.Load().outbox[id]; s.released < min(n, s.made); s = e.state.Load().outbox[id] {
			if err := e.update(ctx, func() error { return e.releaseSome(ctx, id, n) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// releaseSome drops one batch of a stream's operations, up to a number. It needs the write lock.
func (e *Edge) releaseSome(ctx context.Context, id causal.Origin, stable uint64) error {
	b, next, keys := new(db.Batch), *e.state.Load(), map[string]bool{}
	s := next.outbox[id]
	for s.released < min(stable, s.made) && b.Len() < batchKeysMax {
		s.released++
		op, err := readOperation(e.db.Tree, causal.Dot{Origin: id, Counter: s.released})
		if err != nil {
			return err
		}
		b.Delete(opTable.label(op.label))
		b.Delete(receiptTable.label(op.label))
		b.Delete(pushClockTable.label(op.label))
		for _, w := range op.Writes {
			b.Delete(valueKey(op.label, w.Key))
			keys[w.Key] = true
		}
	}
	if next.outbox = next.outbox.with(b, id, s); s.released == s.last {
		b.Delete(tokenTable.origin(id))
	}
	for key := range keys {
		if err := e.dropIdleOverlay(b, key, next.outbox); err != nil {
			return err
		}
	}
	return e.commit(ctx, b, next)
}

// dropIdleOverlay has b delete a key's overlay, unless an outbox has one of its operations.
func (e *Edge) dropIdleOverlay(b *db.Batch, key string, outbox streams) error {
	o, err := readOverlay(e.db.Tree, key)
	if err == nil && !slices.ContainsFunc(o.last.Dots(), outbox.holds) {
		b.Delete(overlayTable.key(key))
	}
	return err
}

func isHole(err error) bool { return errors.As(err, new(*lsm.HoleError)) }

// rebuildOverlays works every overlay out again from the outbox, if the state asks for that. It needs the write lock.
// The flag is durable and is cleared last, so a crash only makes it begin again.
func (e *Edge) rebuildOverlays() error {
	if !e.state.Load().Rebuilding {
		return nil
	} else if err := e.finishForks(); err != nil {
		return err
	} else if err := e.clearTable(overlayTable); err != nil {
		return err
	}
	for op, err := range operations(e.db.Tree, e.state.Load().unsettled()) {
		if err == nil {
			err = e.layOver(op)
		}
		if err != nil {
			return err
		}
	}
	b, next := &db.Batch{Reset: true}, *e.state.Load()
	next.Rebuilding, next.floor = false, next.position+1
	next.meta.save(b)
	return e.commit(e.ctx, b, next)
}

// layOver adds an operation to the overlays of its keys.
func (e *Edge) layOver(op operation) error {
	b, st := new(db.Batch), e.state.Load()
	for _, w := range op.Writes {
		l, err := readLayers(e.db.Tree, st.outbox, w.Key)
		shown := l.shown
		if err == nil && st.outbox.pending(op.label) {
			shown, err = w.Over(l.shown, op.byline(e.opts.Name), op.time)
		}
		if isHole(err) && !e.db.KeptDamaged() { // the key is refused until the view is repaired, and that rebuilds the overlays again
			continue
		} else if err != nil {
			return err
		}
		b.Put(overlayTable.key(w.Key), l.then(op.label, w, shown, st.outbox).encode())
	}
	return e.commit(e.ctx, b, *st)
}

// clearTable deletes a table's keys, and ends its holes. It needs the write lock.
func (e *Edge) clearTable(t table) error {
	walk := e.db.Tree.Walk()
	defer walk.Close()
	walk.Lenient = true
	for walk.Seek(t.all().From, t.all().To); walk.Valid(); {
		b := new(db.Batch)
		for ; walk.Valid() && b.Len() < batchKeysMax; walk.Next() {
			b.Delete(slices.Clone(walk.Key()))
		}
		if err := e.commit(e.ctx, b, *e.state.Load()); err != nil {
			return err
		}
	}
	if err := walk.Err(); err != nil {
		return err
	}
	return e.db.EndHoles(t.all(), t.holes(e.db.Tree))
}
