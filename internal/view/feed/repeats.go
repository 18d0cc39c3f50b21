package feed

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/wal"
)

// An edge's write may be made more than once, under different dots. The feed names it by its label, which all its makings share,
// and leaves out any making that follows another in the log.

// labelIn returns the label in an author, if that is of an edge's write.
func labelIn(author []byte) (_ causal.Dot, ofEdge bool) {
	label := (&causal.Version{Author: author}).Name()
	return label, label.Counter > 0 && !label.IsCopyLabel()
}

// AppendID appends what names the edit at every member.
func (e *Edit) AppendID(b []byte) []byte {
	if label, ofEdge := labelIn(e.Author); ofEdge && !e.keepsDot {
		return strconv.AppendUint(append(label.AppendString(b), '-'), e.Dot.Counter-e.Batch.Counter, 10)
	}
	return e.Dot.AppendString(b)
}

// AppendBatchID appends what names its batch at every member.
func (e *Edit) AppendBatchID(b []byte) []byte {
	if label, ofEdge := labelIn(e.Author); ofEdge && !e.keepsDot {
		return label.AppendString(b)
	}
	return e.Batch.AppendString(b)
}

// repeats finds the makings that follow another. It reads the log only when a receipt shows that there are some, and no part twice.
type repeats struct {
	mu        signal.Mutex
	scanned   uint64
	streams   map[causal.Origin]made
	positions []uint64 // of the repeats, in order
}

// made is the labels of one stream that the log has had, with the position of the last.
type made struct {
	labels causal.DotSet
	latest uint64
}

// isRepeat reports whether the batch at a position makes a write that an earlier one has made.
func (p *pager) isRepeat(ctx context.Context, b *causal.Batch, position uint64) (bool, error) {
	label, ofEdge := labelIn(b.Author)
	if !ofEdge {
		return false, nil
	}
	receipt, _ := p.eng.Store().Get(remaking.ReceiptKey(label.Origin)) // one that is damaged says nothing
	if m := remaking.MakingsIn(receipt.Versions); !m.Rivals && !(m.Remade && label.Counter <= m.Firsts) {
		return false, nil
	} else if err := p.repeats.mu.LockContext(ctx); err != nil {
		return false, err
	}
	defer p.repeats.mu.Unlock()
	err := p.repeats.scan(ctx, p.eng.Log(), position)
	_, found := slices.BinarySearch(p.repeats.positions, position)
	return found, err
}

// scan reads the log up to a position, and forgets what that has dropped. An error loses no work.
func (r *repeats) scan(ctx context.Context, log *wal.Log, until uint64) error {
	if r.scanned >= until {
		return nil
	}
	oldest := log.Oldest().Position()
	maps.DeleteFunc(r.streams, func(_ causal.Origin, m made) bool { return m.latest < oldest })
	dropped, _ := slices.BinarySearch(r.positions, oldest)
	r.positions = r.positions[dropped:]
	for cursor := log.From(max(r.scanned+1, oldest)); r.scanned < until; {
		entries, err := cursor.Next()
		if errors.Is(err, wal.ErrDropped) && log.Oldest().Position() > cursor.Position() {
			cursor = log.Oldest()
			continue
		} else if err = cmp.Or(err, ctx.Err()); err != nil || len(entries) == 0 {
			return err
		}
		for i := range entries {
			r.note(&entries[i])
		}
	}
	return nil
}

func (r *repeats) note(e *wal.Entry) {
	b, _ := causal.ParseBatch(e.Batch) // a hole has no author
	label, ofEdge := labelIn(b.Author)
	if r.scanned = e.Position; !ofEdge {
		return
	}
	labels := r.streams[label.Origin].labels
	if labels.Has(label) {
		r.positions = append(r.positions, e.Position)
	}
	r.streams[label.Origin] = made{labels.Union(causal.DotSet{causal.Only(label)}), e.Position}
}
