package edge

import (
	"crypto/sha256"
	"fmt"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
)

// Idempotency records are kept by era, as at a member. An era is counted in running time, so
// a retry gets the first answer for at least eraLength, whatever restarts or jumps of the clock there are.
const (
	eraLength = 10 * time.Minute
	erasKept  = 2
	// eraStepMax bounds the running time that a restart leaves uncounted.
	eraStepMax = 8 * maintainEvery
)

// errRecordLost answers an idempotency key that is not known while some may have been forgotten.
var errRecordLost = fmt.Errorf("%w: the record of an earlier attempt may have been lost", engine.ErrOutcomeUnknown)

func retryKey(era uint64, idempotencyKey string) []byte {
	id := sha256.Sum256([]byte(idempotencyKey))
	return append(codec.AppendFixed([]byte{byte(retryTable)}, era), id[:16]...)
}

// retryExpired lets a compaction drop the records of old eras.
func (e *Edge) retryExpired(key []byte) bool {
	return len(key) > 8 && table(key[0]) == retryTable && codec.NewReader(key[1:]).Fixed()+erasKept <= e.state.Load().Era
}

// ageEra adds to the era's stored age once the process has run for some time, and begins the next era when that is due.
// The steps double up to eraStepMax, so that short runs count too.
func (e *Edge) ageEra(ran time.Duration) error {
	step := maintainEvery
	for 2*step < ran && step < eraStepMax {
		step *= 2
	}
	if ran == 0 || ran%step != 0 {
		return nil
	}
	return e.update(e.ctx, func() error {
		stored, err := e.db.Tree.Get(eraAgeKey)
		if err != nil {
			return err
		}
		b, next, age := new(db.Batch), *e.state.Load(), time.Duration(codec.NewReader(stored).Int())+step
		if age >= eraLength {
			next.Era, age = next.Era+1, 0
			next.meta.save(b)
		}
		b.Put(eraAgeKey, codec.AppendInt(nil, int64(age)))
		return e.commit(e.ctx, b, next)
	})
}

func (m *meta) doubtRetries() { m.DoubtUntil = m.Era + erasKept }

func (m *meta) retriesInDoubt() bool { return m.Era < m.DoubtUntil }

// mayBeRetry reports whether an earlier run may have been sent the same request.
func (m *meta) mayBeRetry(req kv.Request) bool {
	return req.IdempotencyKey != "" && !req.FirstAttempt && req.DrawnAfter.Origin != m.Run
}

// rememberAnswer puts a request's idempotency record in the batch of its operation, so the two are durable together.
func rememberAnswer(b *db.Batch, st *state, req kv.Request, results []kv.Result) {
	if req.IdempotencyKey != "" {
		b.Put(retryKey(st.Era, req.IdempotencyKey), codec.AppendList(req.StoredFingerprint(), results, func(r kv.Result, b []byte) []byte {
			return codec.AppendUint(r.Context.Append(r.Dot.Append(b)), r.Siblings)
		}))
	}
}

// firstAnswer returns the results of the write that req is a retry of, or nil if it is surely none.
func (e *Edge) firstAnswer(st *state, req kv.Request) ([]kv.Result, error) {
	if req.IdempotencyKey == "" {
		return nil, nil
	}
	for age := range min(st.Era+1, erasKept) {
		record, err := e.db.Tree.Get(retryKey(st.Era-age, req.IdempotencyKey))
		if err != nil {
			return nil, e.explain(err)
		} else if record == nil {
			continue
		}
		r := codec.NewReader(record)
		if err := req.CheckRepeats(r.Take(uint64(len(req.Fingerprint)))); err != nil {
			return nil, err
		}
		results := codec.ReadList(r, 1, func(r *codec.Reader) kv.Result {
			return kv.Result{Dot: causal.ReadDot(r), Context: causal.ReadContext(r), Siblings: int(r.Uint())}
		})
		if err := r.Done(); err != nil {
			return nil, err
		} else if err := e.checkNotAside(st, results[0].Dot); err != nil {
			return nil, err
		}
		return results, nil
	}
	if st.mayBeRetry(req) && st.retriesInDoubt() {
		return nil, errRecordLost
	}
	return nil, nil
}
