package replica

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// idempotencyLife is the least time for which a retry gets the first answer.
// Idempotency records are kept by era, and an era is counted in running time (eras.go), so no
// restart, pause or jump of the wall clock cuts that short.
const idempotencyLife = 10 * time.Minute

const idempotencyIDBytes = 16

// A record can be many MiB, and the smallest request can name it. So they are read in turns,
// and one of over smallRecordBytes keeps its turn for as long as it waits for the write lock.
const smallRecordBytes = 64 << 10

// errRecordLost answers a key that is not known while some may have been forgotten.
var errRecordLost = fmt.Errorf("%w: the record of an earlier attempt may have been lost", ErrOutcomeUnknown)

// RetriesInDoubt reports whether damage or an old disk may have taken idempotency records that are still owed. Until they
// would have expired, a write whose key is not known is made only if its client says that it is no retry.
func (r *Replica) RetriesInDoubt() bool { return r.store.Idempotency.InDoubt() }

// forgot reports whether an edit that is arriving with no idempotency record was made by this member on a disk that has
// since lost it. The logs that were set aside have been judged already. It needs the write lock.
func (w *writer) forgot(d causal.Dot) bool {
	r := w.r
	return d.Origin.Member() == r.opts.Member && !r.history.Covers(d) && !r.quarantined.Own.Covers(d)
}

// doubtForgotten puts retries in doubt if a state delta brings such edits. It needs the write lock.
func (w *writer) doubtForgotten(offered causal.Clock) {
	r := w.r
	if slices.ContainsFunc(offered.OfMember(r.opts.Member).Dots(), w.forgot) {
		b := r.store.NewBatch()
		b.DoubtIdempotency()
		b.Commit(0)
	}
}

// An idempotencyRecord keeps the answer to a local write, for a retry. It is in the write's own log entry,
// so the two are durable together.
type idempotencyRecord struct {
	id          []byte // a hash of the idempotency key, if there was one
	fingerprint []byte
	results     []Result // one for each op, whose context starts with its edit
	note        []byte   // all of that, encoded
}

func newIdempotencyRecord(req Request) *idempotencyRecord {
	if req.IdempotencyKey == "" {
		return &idempotencyRecord{}
	}
	both := sha256.Sum256([]byte(req.IdempotencyKey))
	copy(both[idempotencyIDBytes:], req.Fingerprint[:])
	return &idempotencyRecord{id: both[:idempotencyIDBytes], fingerprint: both[idempotencyIDBytes:]}
}

func (c *idempotencyRecord) encode() []byte {
	b := codec.AppendBytes(codec.AppendBytes(make([]byte, 0, 128), c.id), c.fingerprint)
	return codec.AppendList(b, c.results, func(r Result, b []byte) []byte { return codec.AppendUint(r.Context.Append(b), r.Siblings) })
}

func parseIdempotencyRecord(data []byte) (*idempotencyRecord, error) {
	r := codec.NewReader(data)
	c := &idempotencyRecord{id: r.Bytes(), fingerprint: r.Bytes(), note: data}
	if len(c.id) != 0 && len(c.id) != idempotencyIDBytes {
		r.Fail()
	}
	c.results = codec.ReadList(r, 2, func(r *codec.Reader) Result {
		written, siblings := causal.ReadContext(r), r.Uint()
		if len(written) == 0 {
			r.Fail()
			return Result{}
		}
		return Result{Dot: written[0].Dot, Context: written, Siblings: int(siblings)}
	})
	return c, r.Done()
}

// first returns the idempotency record of the write that c's is a retry of, if any, given what lookForRetry found.
func (c *idempotencyRecord) first(found []*idempotencyRecord) (*idempotencyRecord, error) {
	if len(found) == 0 || found[0] == nil {
		return nil, nil
	}
	if !bytes.Equal(found[0].fingerprint, c.fingerprint) {
		return nil, ErrIdempotencyMismatch
	}
	return found[0], nil
}

// lookForRetry reads ahead the record, if any, of the write that c's is a retry of. done must be called unless it fails.
func (w *writer) lookForRetry(ctx context.Context, c *idempotencyRecord) (earlier lookahead[*idempotencyRecord], done func(), err error) {
	if len(c.id) == 0 {
		return earlier, func() {}, nil
	}
	if err := w.retryLookups.take(ctx); err != nil {
		return earlier, nil, err
	}
	earlier, err = lookAhead(w.r, []string{string(c.id)}, w.readIdempotencyRecord) // an ID has a slot, as a key does
	if found := earlier.records[0]; err == nil && found != nil && len(found.note) > smallRecordBytes {
		return earlier, w.retryLookups.give, nil
	}
	w.retryLookups.give()
	return earlier, func() {}, err
}

// readIdempotencyRecord returns the idempotency record with that ID, or nil.
func (w *writer) readIdempotencyRecord(key string) (*idempotencyRecord, error) {
	r := w.r
	era := r.store.Idempotency.Era()
	data, err := r.store.Idempotency.Record(era, []byte(key))
	if data == nil && err == nil && era > 0 {
		data, err = r.store.Idempotency.Record(era-1, []byte(key))
	}
	if data == nil || err != nil {
		return nil, err
	}
	return parseIdempotencyRecord(data)
}

// beginEra starts an era of idempotency records, which lets those of the one before last expire.
func (w *writer) beginEra() {
	r := w.r
	if r.lock.Lock(r.ctx) != nil {
		return
	}
	defer r.lock.Unlock()
	r.store.Idempotency.BeginEra(r.store.Idempotency.Era() + 1)
}
