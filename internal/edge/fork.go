package edge

import (
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// A machine that is resumed from a snapshot of its memory, with every clock frozen, goes on with the streams that its other
// life went on with too. Each operation therefore has a hash of its stream so far, which the home keeps in the receipt.
// The home adds nothing to a stream whose hash differs. The edge asks its parent for the stream's earlier hashes, which show
// where the two lives parted, and moves the operations after that to a new stream.

// A fork is a stream whose pending operations are being moved.
type fork struct {
	From causal.Origin `json:"from"`
	To   causal.Origin `json:"to"`
	// Shared is the last operation that both lives had. It stays, as do those before it.
	Shared uint64 `json:"shared,omitempty"`
}

// chained returns a stream's hash after one more operation. It is never zero.
func chained(before uint64, op operation, idempotencyKey string) uint64 {
	return xxhash.Sum64(op.Append(codec.AppendBytes(codec.AppendInt(codec.AppendFixed(nil, before), op.time), idempotencyKey))) | 1
}

// A parting is what a stream's hashes show of the edge's pending operations in it.
type parting struct {
	shared uint64 // the last that is surely the members' too
	parted bool   // a later one surely is not
}

// contradicts reports whether a receipt would cover some pending operations, and is not of this life's stream as it stands.
func (e *Edge) contradicts(receipt causal.Dot, hash uint64) bool {
	if s := e.state.Load().outbox[receipt.Origin]; s.made == s.last || receipt.Counter <= s.made {
		return false
	} else if receipt.Counter > s.last {
		return true
	}
	op, err := readOperation(e.db.Tree, receipt)
	return err == nil && len(op.Writes) > 0 && op.hash != hash // a lost one's hash may be unknown
}

// findParting compares the pending operations that a receipt covers with the parent's trail, the latest first.
func (p *pull) findParting(receipt causal.Dot) (found parting, _ error) {
	s := p.e.state.Load().outbox[receipt.Origin]
	for last := min(s.last, receipt.Counter); last > s.made && receipt.Counter-last <= wire.TrailLength; {
		count := min(last-s.made, wire.TrailAtOnce)
		span := wire.Span{Stream: receipt.Origin, First: last - count + 1, Count: count}
		said, err := p.e.askPolicy(p.ctx, p.address, wire.Known{Trail: &span})
		if err != nil && refusalOf(err).Status != http.StatusNotFound {
			return found, fmt.Errorf("ask for the hashes of stream %s: %w", receipt.Origin, err)
		}
		for i, short := range slices.Backward(said.Trail) {
			op, err := readOperation(p.e.db.Tree, causal.Dot{Origin: span.Stream, Counter: span.First + uint64(i)})
			if err != nil {
				return found, err
			} else if short == 0 || op.hash == 0 {
				continue
			} else if short == uint32(op.hash) {
				return parting{op.label.Counter, found.parted}, nil
			}
			found.parted = true
		}
		last -= count
	}
	return found, nil
}

// leaveForks moves the pending operations that a commit's receipts would cover, though those are of another life.
func (p *pull) leaveForks(c wire.Commit) (err error) {
	e, partings := p.e, map[causal.Origin]parting{}
	for _, receipt := range c.Receipts.Dots() {
		if !e.contradicts(receipt, c.Hashes[receipt.Origin]) {
			continue
		} else if partings[receipt.Origin], err = p.findParting(receipt); err != nil {
			return err
		}
	}
	return e.update(p.ctx, func() error {
		b, next := new(db.Batch), *e.state.Load()
		for id, made := range c.Receipts {
			if e.hasForked(causal.Dot{Origin: id, Counter: made}, c.Hashes[id], partings[id]) {
				to := wire.NewStream(e.opts.Name, e.opts.Random()^next.outbox[id].hash)
				next.Forks = append(slices.Clip(next.Forks), fork{id, to, partings[id].shared})
			}
		}
		// A write may come before the commit is applied, and must not take a label that its receipts cover.
		maps.DeleteFunc(e.open, func(_ lane, last causal.Dot) bool { return c.Receipts[last.Origin] > last.Counter })
		if len(next.Forks) == 0 {
			return nil
		}
		e.opts.Logger.Error("this process was resumed from a snapshot of its memory, or has a clone, so its later writes are sent under new labels",
			"action", "stop any clone")
		next.Rebuilding, next.LostBefore, next.MovedAt = true, next.position+1, next.position+1
		if err := e.beginRun(p.ctx, b, next); err != nil {
			return err
		}
		return e.rebuildOverlays()
	})
}

// hasForked needs the write lock.
func (e *Edge) hasForked(receipt causal.Dot, hash uint64, found parting) bool {
	s := e.state.Load().outbox[receipt.Origin]
	if found.shared == s.last || !e.contradicts(receipt, hash) {
		return false
	}
	open := slices.ContainsFunc(slices.Collect(maps.Values(e.open)), func(last causal.Dot) bool { return last.Origin == receipt.Origin })
	return found.parted || receipt.Counter <= s.last || open
}

// finishForks is the first part of rebuildOverlays. A crash only makes it begin the fork in hand again.
func (e *Edge) finishForks() error {
	for st := e.state.Load(); len(st.Forks) > 0; st = e.state.Load() {
		m := mover{fork: st.Forks[0], old: st.outbox[st.Forks[0].From], sums: map[string]causal.Counts{}, amounts: map[countOf]causal.Amount{}}
		left := m.old
		m.old.made = max(m.old.made, m.Shared)
		for op, err := range operations(e.db.Tree, st.unsettled()) {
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
		b, next := new(db.Batch), *e.state.Load()
		b.Put(tokenTable.origin(m.To), token)
		for ; left.last > m.old.made; left.last-- {
			op, _ := readOperation(e.db.Tree, causal.Dot{Origin: m.From, Counter: left.last}) // damage leaves only garbage
			for _, w := range op.Writes {
				b.Delete(valueKey(op.label, w.Key))
			}
			b.Delete(opTable.label(op.label))
		}
		next.outbox = next.outbox.with(b, m.From, left).with(b, m.To, stream{home: left.home, disk: left.disk, last: m.old.last - m.old.made})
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
