package outbox

import (
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// A machine that is resumed from a snapshot of its memory, with every clock frozen, goes on with the streams that its
// other life went on with too. Each operation therefore has a hash of its stream so far, which the home keeps in the
// receipt. The home adds nothing to a stream whose hash differs. The edge asks its parent for the stream's earlier
// hashes, which show where the two lives parted, and moves the operations after that to a new stream.

// A Fork is a stream whose pending operations are being moved.
type Fork struct {
	From causal.Origin `json:"from"`
	To   causal.Origin `json:"to"`
	// Shared is the last operation that both lives had. It stays, as do those before it.
	Shared uint64 `json:"shared,omitempty"`
}

// Contradicts reports whether a receipt would cover some pending operations, and is not of this life's stream as
// that stands.
func (all Streams) Contradicts(from Source, receipt causal.Dot, hash uint64) bool {
	if s := all[receipt.Origin]; s.Made == s.Last || receipt.Counter <= s.Made {
		return false
	} else if receipt.Counter > s.Last {
		return true
	}
	op, err := from.Head(receipt)
	return err == nil && len(op.Writes) > 0 && op.Hash != hash // a lost one's hash may be unknown
}

// A Parting is what a stream's hashes show of the edge's pending operations in it.
type Parting struct {
	Shared uint64 // the last that is surely the members' too
	Parted bool   // a later one surely is not
}

// Trails yields the spans of a stream whose hashes can show where it parted from a receipt, the latest first.
func (all Streams) Trails(receipt causal.Dot) iter.Seq[wire.Span] {
	return func(yield func(wire.Span) bool) {
		s := all[receipt.Origin]
		for last := min(s.Last, receipt.Counter); last > s.Made && receipt.Counter-last <= wire.TrailLength; {
			count := min(last-s.Made, wire.TrailAtOnce)
			if last -= count; !yield(wire.Span{Stream: receipt.Origin, First: last + 1, Count: count}) {
				return
			}
		}
	}
}

// With returns the parting after the parent's hashes of one more span. Once it has a Shared, no earlier span matters.
func (p Parting) With(from Source, span wire.Span, trail []uint32) (Parting, error) {
	for i, short := range slices.Backward(trail) {
		op, err := from.Head(causal.Dot{Origin: span.Stream, Counter: span.First + uint64(i)})
		if err != nil {
			return p, err
		} else if short == 0 || op.Hash == 0 {
			continue
		} else if short == uint32(op.Hash) {
			return Parting{op.Label.Counter, p.Parted}, nil
		}
		p.Parted = true
	}
	return p, nil
}

// A Suspect is a receipt that [Streams.Contradicts].
type Suspect struct {
	Receipt causal.Dot
	Parting
	// To is a new stream, for the operations that have to move.
	To causal.Origin
}

func (e Checked) apply(s *step) {
	for _, suspect := range e.Suspects {
		id, stream := suspect.Receipt.Origin, s.Streams[suspect.Receipt.Origin]
		// If the hashes show nothing, a closed stream that is shorter than its receipt is taken for an old disk's.
		forked := suspect.Parted || suspect.Receipt.Counter <= stream.Last || s.IsOpen(id)
		if forked && suspect.Shared != stream.Last {
			s.Forks = append(slices.Clip(s.Forks), Fork{id, suspect.To, suspect.Shared})
			s.emit(StoreDoubts{})
		}
	}
	// A write may come before the commit is applied, and must not take a label that its receipts cover.
	s.close(func(last causal.Dot) bool { return e.Receipts[last.Origin] > last.Counter })
}

func (ForkMoved) apply(s *step) {
	m := s.Mover()
	left := s.Streams[m.From]
	moved := Stream{Home: left.Home, Disk: left.Disk, Last: left.Last - m.Stays}
	left.Last = m.Stays
	s.put(m.From, left)
	s.put(m.To, moved)
	s.Forks = s.Forks[1:]
	s.emit(StoreDoubts{})
}

// A Mover rewrites the pending operations for one fork. It must be given them all, in the order of writing.
type Mover struct {
	Fork
	// Stays is the last operation that keeps its label.
	Stays uint64

	sums    map[string]causal.Counts  // of the new stream, by key
	amounts map[countOf]causal.Amount // every value that those have had
}

// Mover returns one for the first fork, which there must be.
func (o Outbox) Mover() Mover {
	fork := o.Forks[0]
	stays := max(o.Streams[fork.From].Made, fork.Shared)
	return Mover{fork, stays, map[string]causal.Counts{}, map[countOf]causal.Amount{}}
}

type countOf struct {
	key, path string
	label     causal.Dot
}

func (m Mover) rename(name causal.Dot) causal.Dot {
	if name.Origin != m.From || name.Counter <= m.Stays {
		return name
	}
	return causal.Dot{Origin: m.To, Counter: name.Counter - m.Stays}
}

func (m Mover) renameAll(ancestors causal.Ancestors) (renamed causal.Ancestors) {
	for _, r := range ancestors {
		if made := m.Stays; r.Origin == m.From && r.Through > made {
			renamed = renamed.With(
				causal.Range{Origin: m.To, After: max(r.After, made) - made, Through: r.Through - made})
			r.Through = made
		}
		if r.After < r.Through {
			renamed = renamed.With(r)
		}
	}
	return renamed
}

// Moved returns a pending operation under the new labels. It reuses the operation's memory.
func (m Mover) Moved(op Operation) Operation {
	op.Label = m.rename(op.Label)
	for i := range op.After {
		op.After[i] = m.rename(op.After[i])
	}
	if op.Label == (causal.Dot{Origin: m.To, Counter: 1}) && m.Stays > 0 {
		op.After = append(op.After, causal.Dot{Origin: m.From, Counter: m.Stays})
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
		if effect, err := w.Effect(); err == nil && op.Label.Origin == m.To { // it was parsed when it was written
			sums, _ := effect.Counts(&causal.Header{Sums: m.sums[w.Key]}, causal.Byline{Label: op.Label}, 0)
			m.sums[w.Key] = m.sums[w.Key].Join(sums)
			for _, sum := range sums {
				m.amounts[countOf{w.Key, sum.Path, op.Label}] = sum.Amount
			}
		}
	}
	return op
}

// split divides each offset of a moved increment between the two streams.
func (m Mover) split(key string, offsets causal.Counts) (split causal.Counts) {
	for _, c := range offsets {
		if label := m.rename(c.Dot); label != c.Dot {
			moved := m.amounts[countOf{key, c.Path, label}]
			split = append(split, causal.Count{Path: c.Path, Dot: label, Amount: moved})
			c.Dot.Counter, c.Amount = m.Stays, c.Amount.Plus(^moved.Low).Plus(1)
			c.Amount.Wraps -= moved.Wraps
		}
		if c.Dot.Counter > 0 {
			split = append(split, c)
		}
	}
	slices.SortFunc(split, causal.Count.Compare)
	return split
}
