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
// and leaves out any making that follows another at its member. If the other has left the log, its receipt shows that: the store has
// that still, or else the log has the receipt which replaced it.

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
	since     uint64 // the position from which it has read every entry, and met no hole
	streams   map[causal.Origin]made
	positions []uint64 // of the repeats, in order
}

// made is the labels of one stream that the log has had, with the position of the last.
type made struct {
	labels causal.DotSet
	latest uint64
	// firsts has each origin's first counter among the stream's receipts that have been read.
	firsts map[causal.Origin]uint64
	// before is the highest number in the receipts that were not read. Those all came before the position beforeAt.
	before, beforeAt uint64
}

// noteEarlier takes some receipts that the member had at the last position read.
func (r *repeats) noteEarlier(m *made, steps []remaking.Step) {
	for _, s := range steps {
		if first, read := m.firsts[s.Dot.Origin]; (!read || s.Dot.Counter < first) && s.Made > m.before {
			m.before, m.beforeAt = s.Made, r.since
		}
	}
}

// isRepeat reports whether the batch at a position makes a write that an earlier one has made.
func (p *pager) isRepeat(ctx context.Context, b *causal.Batch, position uint64) (bool, error) {
	label, ofEdge := labelIn(b.Author)
	if !ofEdge {
		return false, nil
	}
	receipt, _ := p.eng.Store().Get(remaking.ReceiptKey(label.Origin)) // one that is damaged says nothing
	m, log := remaking.MakingsIn(receipt.Versions), p.eng.Log()
	head := log.Head() // after the receipt is read, so that the scan passes it
	if !m.Rivals && !(m.Remade && label.Counter <= m.Firsts) {
		return false, nil
	} else if err := log.Sync(ctx, head); err != nil {
		return false, err
	} else if err := p.repeats.mu.LockContext(ctx); err != nil {
		return false, err
	}
	defer p.repeats.mu.Unlock()
	if err := p.repeats.scan(ctx, log, head); err != nil {
		return false, err
	}
	_, found := slices.BinarySearch(p.repeats.positions, position)
	stream, read := p.repeats.streams[label.Origin]
	if read && p.repeats.scanned >= head {
		p.repeats.noteEarlier(&stream, remaking.Steps(receipt.Versions))
	}
	return found || m.Void < label.Counter && label.Counter <= stream.before && stream.beforeAt <= position, nil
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
	if e.Hole() || e.Position != r.scanned+1 {
		r.since = e.Position
	}
	stream, receipt, replaced := remaking.StepIn(&b)
	if r.scanned = e.Position; stream == 0 {
		return
	}
	m, known := r.streams[stream]
	if !known {
		m.firsts = map[causal.Origin]uint64{}
	}
	r.noteEarlier(&m, replaced)
	m.firsts[receipt.Dot.Origin] = cmp.Or(m.firsts[receipt.Dot.Origin], receipt.Dot.Counter)
	if ofEdge && m.labels.Has(label) {
		r.positions = append(r.positions, e.Position)
	} else if ofEdge {
		m.labels = m.labels.Union(causal.DotSet{causal.Only(label)})
	}
	m.latest = e.Position
	r.streams[stream] = m
}
