package local

import (
	"crypto/sha256"
	"fmt"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
)

// MaintainEvery is how often the background tasks are done, and so the step in which running time is counted.
const MaintainEvery = time.Second

// Idempotency records are kept by era, as at a member. An era is counted in running time, so
// a retry gets the first answer for at least eraLength, whatever restarts or jumps of the clock there are.
const (
	eraLength = 10 * time.Minute
	erasKept  = 2
	// eraStepMax bounds the running time that a restart leaves uncounted.
	eraStepMax = 8 * MaintainEvery
)

// ErrRecordLost answers an idempotency key that is not known while some may have been forgotten.
var ErrRecordLost = fmt.Errorf("%w: the record of an earlier attempt may have been lost", engine.ErrOutcomeUnknown)

func retryKey(era uint64, idempotencyKey string) []byte {
	id := sha256.Sum256([]byte(idempotencyKey))
	return append(codec.AppendFixed([]byte{byte(retryTable)}, era), id[:16]...)
}

// retryExpired lets a compaction drop the records of old eras.
func (s *Store) retryExpired(key []byte) bool {
	return len(key) > 8 && Table(key[0]) == retryTable && codec.NewReader(key[1:]).Fixed()+erasKept <= s.State().Era
}

// AgeEra adds to the era's stored age once the process has run for some time, and begins the next era when that is due.
// The steps double up to eraStepMax, so that short runs count too.
func (s *Store) AgeEra(ran time.Duration) error {
	step := MaintainEvery
	for 2*step < ran && step < eraStepMax {
		step *= 2
	}
	if ran == 0 || ran%step != 0 {
		return nil
	}
	return s.Change(s.ctx, func(tx *Tx) error {
		stored, err := s.DB.Tree.Get(eraAgeKey)
		if err != nil {
			return err
		}
		age := time.Duration(codec.NewReader(stored).Int()) + step
		if age >= eraLength {
			tx.Meta().Era, age = tx.next.Era+1, 0
		}
		tx.Put(eraAgeKey, codec.AppendInt(nil, int64(age)))
		return nil
	})
}

// DoubtRetries notes that the idempotency records of some recent writes may be missing.
func (m *Meta) DoubtRetries() { m.DoubtUntil = m.Era + erasKept }

// RetriesInDoubt reports whether an unknown idempotency key may still be that of a lost record.
func (m *Meta) RetriesInDoubt() bool { return m.Era < m.DoubtUntil }

// MayBeRetry reports whether an earlier run may have been sent the same request.
func (m *Meta) MayBeRetry(req kv.Request) bool {
	return req.IdempotencyKey != "" && !req.FirstAttempt && req.DrawnAfter.Origin != m.Run
}

// RememberAnswer puts a request's idempotency record in the batch of its operation, so the two are durable together.
func (tx *Tx) RememberAnswer(req kv.Request, results []kv.Result) {
	if req.IdempotencyKey != "" {
		tx.Put(retryKey(tx.next.Era, req.IdempotencyKey),
			codec.AppendList(req.StoredFingerprint(), results, func(r kv.Result, b []byte) []byte {
				return codec.AppendUint(r.Context.Append(r.Dot.Append(b)), r.Siblings)
			}))
	}
}

// FirstAnswer returns the results of the write that req is a retry of, or nil if it is surely none.
func (s *Store) FirstAnswer(st *State, req kv.Request) ([]kv.Result, error) {
	if req.IdempotencyKey == "" {
		return nil, nil
	}
	for age := range min(st.Era+1, erasKept) {
		record, err := s.DB.Tree.Get(retryKey(st.Era-age, req.IdempotencyKey))
		if err != nil {
			return nil, s.Explain(err)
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
		} else if err := s.checkNotAside(st, results[0].Dot); err != nil {
			return nil, err
		}
		return results, nil
	}
	if st.MayBeRetry(req) && st.RetriesInDoubt() {
		return nil, ErrRecordLost
	}
	return nil, nil
}
