package edge

import (
	"context"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// A machine that is resumed from a snapshot of its memory, with every clock frozen, goes on with the streams that its other
// life went on with too. Each operation therefore has a hash of its stream so far, which the home keeps in the receipt.
// The home adds nothing to a stream whose hash differs, and the edge moves that stream's pending operations to a new one.
//
// One hash cannot show where the two lives parted. So an operation that was pending in the snapshot itself is made twice.

// A fork is a stream whose pending operations are being moved.
type fork struct {
	From causal.Origin `json:"from"`
	To   causal.Origin `json:"to"`
}

// chained returns a stream's hash after one more operation. It is never zero.
func chained(before uint64, op operation, idempotencyKey string) uint64 {
	return xxhash.Sum64(op.Append(codec.AppendBytes(codec.AppendInt(codec.AppendFixed(nil, before), op.time), idempotencyKey))) | 1
}

// leaveForks moves the pending operations that a commit's receipts would cover, though they are of another life. It needs the write lock.
func (e *Edge) leaveForks(ctx context.Context, c wire.Commit) error {
	b, next := new(db.Batch), *e.state.Load()
	for id, made := range c.Receipts {
		if e.hasForked(next.outbox, causal.Dot{Origin: id, Counter: made}, c.Hashes[id]) {
			next.Forks = append(slices.Clip(next.Forks), fork{id, wire.NewStream(e.opts.Name, e.opts.Random()^next.outbox[id].hash)})
		}
	}
	if len(next.Forks) == 0 {
		return nil
	}
	e.opts.Logger.Error("this process was resumed from a snapshot of its memory, or has a clone, so its pending writes are sent under new labels",
		"action", "stop any clone, and check any write that was unsent when the snapshot was taken: it may be made twice")
	next.Rebuilding, next.LostBefore, next.MovedAt = true, next.position+1, next.position+1
	if err := e.beginRun(ctx, b, next); err != nil {
		return err
	}
	return e.rebuildOverlays()
}

func (e *Edge) hasForked(outbox streams, receipt causal.Dot, hash uint64) bool {
	if s := outbox[receipt.Origin]; s.made == s.last || receipt.Counter <= s.made {
		return false
	} else if receipt.Counter > s.last { // after a start or a gap in time, this life has added nothing to the stream
		return slices.ContainsFunc(slices.Collect(maps.Values(e.open)), func(last causal.Dot) bool { return last.Origin == receipt.Origin })
	}
	op, err := readOperation(e.db.Tree, receipt)
	return err == nil && len(op.Writes) > 0 && op.hash != hash // a lost one's hash may be unknown
}

// finishForks is the first part of rebuildOverlays. A crash only makes it begin the fork in hand again.
func (e *Edge) finishForks() error {
	for st := e.state.Load(); len(st.Forks) > 0; st = e.state.Load() {
		m := mover{fork: st.Forks[0], old: st.outbox[st.Forks[0].From], sums: map[string]causal.Counts{}, amounts: map[countOf]causal.Amount{}}
		for op, err := range operations(e.db.Tree, st.outbox) {
			if b := new(db.Batch); err == nil && st.outbox.pending(op.label) {
				m.moved(op).save(b)
				err = e.commit(e.ctx, b, *e.state.Load())
			}
			if err != nil {
				return err
			}
		}
		token, err := e.db.Tree.Get(tokenTable.origin(m.From))
		if err != nil {
			return err
		}
		b, next, left := new(db.Batch), *e.state.Load(), m.old
		b.Put(tokenTable.origin(m.To), token)
		for ; left.last > left.made; left.last-- {
			op, _ := readOperation(e.db.Tree, causal.Dot{Origin: m.From, Counter: left.last}) // damage leaves only garbage
			for _, w := range op.Writes {
				b.Delete(valueKey(op.label, w.Key))
			}
			b.Delete(opTable.label(op.label))
		}
		next.outbox = next.outbox.with(b, m.From, left).with(b, m.To, stream{home: left.home, disk: left.disk, last: m.old.last - left.made})
		next.Forks = next.Forks[1:]
		next.meta.save(b)
		if err := e.commit(e.ctx, b, next); err != nil {
			return err
		} else if err := e.db.Sync(e.ctx, e.state.Load().position); err != nil { // before any is pushed
			return err
		}
	}
	return nil
}

// A mover rewrites the pending operations for one fork, in the order in which they were written.
type mover struct {
	fork
	old     stream
	sums    map[string]causal.Counts  // of the new stream, by key
	amounts map[countOf]causal.Amount // every value that those have had
}

type countOf struct {
	key, path string
	label     causal.Dot
}

func (m mover) rename(name causal.Dot) causal.Dot {
	if name.Origin != m.From || name.Counter <= m.old.made {
		return name
	}
	return causal.Dot{Origin: m.To, Counter: name.Counter - m.old.made}
}

func (m mover) renameAll(ancestors causal.Ancestors) (renamed causal.Ancestors) {
	for _, r := range ancestors {
		if made := m.old.made; r.Origin == m.From && r.Through > made {
			renamed = renamed.With(causal.Range{Origin: m.To, After: max(r.After, made) - made, Through: r.Through - made})
			r.Through = made
		}
		if r.After < r.Through {
			renamed = renamed.With(r)
		}
	}
	return renamed
}

func (m mover) moved(op operation) operation {
	op.label = m.rename(op.label)
	for i := range op.After {
		op.After[i] = m.rename(op.After[i])
	}
	if op.label == (causal.Dot{Origin: m.To, Counter: 1}) && m.old.made > 0 {
		op.After = append(op.After, causal.Dot{Origin: m.From, Counter: m.old.made})
	}
	for i, w := range op.Writes {
		for j := range w.Replaces {
			w.Replaces[j] = m.rename(w.Replaces[j])
		}
		for j := range w.Thins {
			w.Thins[j].Dot = m.rename(w.Thins[j].Dot)
		}
		op.Writes[i].Ancestry = causal.Ancestry{Known: m.renameAll(w.Ancestry.Known), Hearsay: m.renameAll(w.Ancestry.Hearsay)}
		op.Writes[i].Offsets = m.split(w.Key, w.Offsets)
		if effect, err := w.Effect(); err == nil && op.label.Origin == m.To { // it was parsed when it was written
			sums, _ := effect.Counts(&causal.Header{Sums: m.sums[w.Key]}, causal.Byline{Label: op.label}, 0)
			m.sums[w.Key] = m.sums[w.Key].Join(sums)
			for _, sum := range sums {
				m.amounts[countOf{w.Key, sum.Path, op.label}] = sum.Amount
			}
		}
	}
	return op
}

// split divides each offset of a moved increment between the two streams.
func (m mover) split(key string, offsets causal.Counts) (split causal.Counts) {
	for _, c := range offsets {
		if label := m.rename(c.Dot); label != c.Dot {
			moved := m.amounts[countOf{key, c.Path, label}]
			split = append(split, causal.Count{Path: c.Path, Dot: label, Amount: moved})
			c.Dot.Counter, c.Amount = m.old.made, c.Amount.Plus(^moved.Low).Plus(1)
			c.Amount.Wraps -= moved.Wraps
		}
		if c.Dot.Counter > 0 {
			split = append(split, c)
		}
	}
	slices.SortFunc(split, causal.Count.Compare)
	return split
}
