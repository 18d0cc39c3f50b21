package engine

import (
	"cmp"
	"context"
	"iter"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/timegap"
)

// A Write is a batch that this member is to make. Its functions are called between two edits, so that
// what they read cannot change before the batch is applied. Every other writer waits for them.
type Write struct {
	// Key is its first. Reserved keys may be written while the member is leaving, and may use the disk's reserve.
	Key string
	// Arrived is what Gaps returned when the request came. If time has jumped since, the write is not made.
	Arrived timegap.Gaps
	// Seen, if set, yields what its contexts have seen. A dot that this origin has yet to make ends the origin.
	Seen iter.Seq[causal.DotSet]
	// Retried, if set, reports whether the write has been made already. It is asked before anything is refused.
	Retried func() (bool, error)
	// Draft returns the batch, given its first dot and the frontier before that, or nil to write nothing.
	// The engine sets the batch's dot, time and hashes. The frontier lasts only until Draft returns.
	Draft func(first causal.Dot, f *causal.Frontier) (*causal.Batch, error)
	// Note, if set, returns the write's idempotency record, which shares the batch's log entry so that the two are
	// durable together. It begins with its ID, as codec.AppendBytes writes that.
	Note func(causal.Head) []byte

	rotates bool // it ends the origin, and yet is not this incarnation's last
}

// A writer is the state of this member's own writes. The write lock guards it.
type writer struct {
	eng            *Engine
	leaving        bool         // takes no more writes from clients
	ended          bool         // has made its origin's last edit, and is about to close
	gaps           timegap.Gaps // in time, before the batch that is being made
	uncheckedBytes int          // have come since the disk was last found to have room
	lastWrite      uint64       // the log position of the last local write
	laggards       *causal.Laggards
	laggardsFound  time.Time
}

// Write logs and applies a batch. It may be acknowledged once the log is synced up to the position,
// which is zero if Draft declined. After an error, this call has written nothing.
func (eng *Engine) Write(ctx context.Context, write Write) (position uint64, err error) {
	if err := eng.lock.LockToWrite(ctx); err != nil {
		return 0, err
	}
	defer eng.lock.Unlock()
	if write.Retried != nil {
		if made, err := write.Retried(); made || err != nil {
			return eng.applied.Load(), err
		}
	}
	w := &eng.writer
	if err := cmp.Or(w.refusal(write.Key), w.checkGaps(write.Arrived)); err != nil {
		return 0, err
	}
	if write.Seen != nil {
		for seen := range write.Seen {
			eng.marks.heedDots(seen)
		}
	}
	first, frontier := w.nextDot(), eng.lockedFrontier()
	b, err := write.Draft(first, frontier)
	if b == nil || err != nil {
		return 0, err
	} else if err := checkLengths(b); err != nil { // as every peer will
		return 0, err
	} else if err := eng.admit(b); err != nil {
		return 0, eng.Explain(err)
	}
	b.First, b.Follows = first, eng.heads.link(first)
	b.Time = max(eng.opts.EditTime(), frontier.LastStamp(first.Origin)) // an origin's stamps never fall
	if position, err = w.commitOwn(ctx, *b, write.Note); err == nil && write.rotates {
		eng.Renew()
		w.ended = false
	}
	return position, err
}

// WriteUnasked makes an edit about origins as the present origin's next, unless draft declines. No feed or watch shows such an edit.
// It waits for the disk, since a gap in time that finds an edit unwritten has the replica opened again.
func (eng *Engine) WriteUnasked(ctx context.Context, draft func(causal.Dot, *causal.Frontier) (_ causal.Edit, wanted bool)) error {
	position, err := eng.Write(ctx, Write{ // with no Key, so that it is refused whenever a client's would be
		Arrived: eng.Gaps(),
		Draft: func(first causal.Dot, f *causal.Frontier) (*causal.Batch, error) {
			if err := eng.origins.Check(); err != nil {
				return nil, err
			} else if e, wanted := draft(first, f); wanted {
				return &causal.Batch{Edits: []causal.Edit{e}}, nil
			}
			return nil, nil
		},
	})
	if err != nil || position == 0 {
		return err
	}
	return eng.log.Sync(ctx, position)
}

// Rotate ends an origin with an edit, if that is still the present one, and goes on under a new one.
func (eng *Engine) Rotate(ctx context.Context, origin causal.Origin) error {
	_, err := eng.Write(ctx, Write{
		Arrived: eng.Gaps(), rotates: true,
		Draft: func(first causal.Dot, _ *causal.Frontier) (*causal.Batch, error) {
			if err := eng.origins.Check(); err != nil || first.Origin != origin {
				return nil, err
			}
			return &causal.Batch{Edits: []causal.Edit{{Key: causal.EndKey, Versionless: true}}}, nil
		},
	})
	if err != nil {
		return err
	}
	return eng.log.Sync(ctx, eng.log.Head())
}

// refusal returns why a write of key cannot be made now, if it cannot.
func (w *writer) refusal(key string) error {
	switch {
	case w.ended:
		return ErrClosed
	case w.leaving && !roster.Reserved(key):
		return ErrLeaving
	case w.eng.frozen() && !roster.Reserved(key):
		return ErrDiskFull
	// The roster may use the reserve, so that whoever filled the disk can be shut out.
	case w.fullForWrite() && (!roster.Reserved(key) || w.eng.volume.Spent()):
		return ErrDiskFull
	}
	return nil
}

// commitOwn logs and applies a drafted batch.
func (w *writer) commitOwn(ctx context.Context, batch causal.Batch, makeNote func(causal.Head) []byte) (position uint64, err error) {
	eng := w.eng
	encoded := batch.Append(make([]byte, 0, sizeHint(batch)))
	batch.Hash = causal.HashOf(encoded)
	note := noteWithoutID
	if makeNote != nil {
		note = makeNote(causal.Head{Dot: batch.Last(), Digest: batch.Hash})
	}
	if err := eng.lock.reserveOwn(ctx, len(encoded)+len(note)); err != nil {
		return 0, eng.Explain(err)
	}
	if err := w.checkSealed(); err != nil {
		return 0, err
	}
	if eng.opts.OnReserved != nil && roster.Reserved(batch.Edits[0].Key) {
		eng.opts.OnReserved(&batch)
	}
	g := eng.newGroup()
	g.add(&batch, &packed.Batch{Plain: encoded}, note)
	position = g.commit()
	if eng.opts.OnWrite != nil && !roster.Reserved(batch.Edits[0].Key) {
		eng.opts.OnWrite(len(batch.Edits))
	}
	eng.othersWrote.Store(false)
	w.ended = batch.Edits[0].Key == causal.EndKey
	w.lastWrite, w.uncheckedBytes = position, w.uncheckedBytes+len(encoded)
	return position, nil
}

// fullForWrite reports whether the disk is full. Small writes that will share a
// sync share one question to the kernel too.
func (w *writer) fullForWrite() bool {
	eng := w.eng
	if w.lastWrite > eng.log.Synced() && w.uncheckedBytes < groupBytesMax && !eng.volume.WasFull() {
		return false
	}
	w.uncheckedBytes = 0
	return eng.volume.Full()
}

// sizeHint returns about how long a batch's encoding is.
func sizeHint(b causal.Batch) int {
	size := 48 + len(b.Author)
	for _, e := range b.Edits {
		size += len(e.Key) + len(e.Value) + 8 + 20*len(e.Awaits)
	}
	return size
}

// StopWrites refuses clients' writes from now on. The clock then covers all that it took.
func (eng *Engine) StopWrites(ctx context.Context) error {
	if err := eng.lock.Lock(ctx); err != nil {
		return err
	}
	defer eng.lock.Unlock()
	eng.writer.leaving = true
	return nil
}
