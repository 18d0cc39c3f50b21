package engine

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/store"
)

// idempotencyLife is the least time for which a retry gets the first answer.
// Idempotency records are kept by era, and an era is counted in running time (eras.go), so no
// restart, pause or jump of the wall clock cuts that short.
const idempotencyLife = 10 * time.Minute

// noteWithoutID is the note of a write that can have no retry.
var noteWithoutID = codec.AppendBytes(nil, "")

// noteID returns the ID that begins the note of an own log entry.
func noteID(note []byte) []byte { return codec.NewReader(note).Bytes() }

// RetriesInDoubt reports whether damage or an old disk may have taken idempotency records that are still owed. Until they
// would have expired, a write whose key is not known is made only if its client says that it is no retry.
func (eng *Engine) RetriesInDoubt() bool { return eng.store.Idempotency.InDoubt() }

// RemembersWritesAfter reports whether no write that came after a session can have lost its idempotency record.
func (eng *Engine) RemembersWritesAfter(s Session) bool {
	return s.Origin == eng.incarnation && s.Position >= eng.store.Idempotency.LostAt()
}

// forgot reports whether an edit that is arriving with no idempotency record was made by this member on a disk that has
// since lost it. The logs that were set aside have been judged already. It needs the write lock.
func (w *writer) forgot(d causal.Dot) bool {
	eng := w.eng
	return d.Origin.Member() == eng.opts.Member && !eng.history.Covers(d) && !eng.quarantined.Own.Covers(d)
}

// doubtForgotten puts retries in doubt if a state delta brings such edits. It needs the write lock.
func (w *writer) doubtForgotten(offered causal.Clock) {
	eng := w.eng
	if slices.ContainsFunc(offered.OfMember(eng.opts.Member).Dots(), w.forgot) {
		eng.commitUnlogged((*store.Batch).DoubtIdempotency)
	}
}

// IdempotencyRecord returns the note of the write with that ID, or nil. An ID counts as a key for UnchangedSince.
func (eng *Engine) IdempotencyRecord(id string) ([]byte, error) {
	era := eng.store.Idempotency.Era()
	note, err := eng.store.Idempotency.Record(era, []byte(id))
	if note == nil && err == nil && era > 0 {
		return eng.store.Idempotency.Record(era-1, []byte(id))
	}
	return note, err
}

// beginEra starts an era of idempotency records, which lets those of the one before last expire.
func (w *writer) beginEra() {
	eng := w.eng
	if eng.lock.Lock(eng.ctx) != nil {
		return
	}
	defer eng.lock.Unlock()
	eng.store.Idempotency.BeginEra(eng.store.Idempotency.Era() + 1)
}
