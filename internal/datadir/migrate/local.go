package migrate

import (
	"errors"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/store"
)

// copyLocalTables carries over what no peer has: the answers that retries are owed, the moments that sessions name, and the copy of the roster.
func (s *source) copyLocalTables(out *output) error {
	roster, err := s.value(oldRoster)
	if isDamage(err) { // the records have it too
		err = nil
	} else if roster != nil {
		err = errors.Join(err, out.commit(func(b *store.Batch) { b.SaveRoster(roster) }))
	}
	return errors.Join(err, s.copyRetries(out), s.copyIncarnations(out.store))
}

// copyRetries keeps the era, and the records of that and the one before. If any are lost, retries are in doubt.
func (s *source) copyRetries(out *output) error {
	era, eraErr := s.number(oldEra)
	doubtEnds, doubtErr := s.number(oldDoubt)
	out.store.Idempotency.BeginEra(era)
	var unsaved error
	save := func(era uint64, note []byte) {
		if id, fingerprint, head, answers, ok := parseOldRetry(note); ok && unsaved == nil {
			unsaved = out.commit(func(b *store.Batch) {
				b.SaveIdempotencyRecord(era, id, kv.EarlierRecord(id, fingerprint, head, answers))
			})
		}
	}
	err := errors.Join(eraErr, doubtErr, s.each(oldRetries, func(key, note []byte) {
		if of := codec.NewReader(key).Fixed(); of+1 >= era {
			save(of, note)
		}
	}))
	for _, note := range s.tail.notes {
		save(era, note)
	}
	if isDamage(err) || doubtEnds > era {
		out.store.Idempotency.Doubt()
		err = nil
	}
	return errors.Join(err, unsaved)
}

// unknownCounts is a summary that matches no record, so a write that would replace a counter is told to read again.
const unknownCounts = "migrated"

// parseOldRetry reads the record of a write that had an idempotency key. Each answer's context begins with the op's own edit.
func parseOldRetry(note []byte) (id, fingerprint []byte, head causal.Head, answers []kv.EarlierAnswer, ok bool) {
	r := codec.NewReader(note)
	id, fingerprint = r.Bytes(), r.Bytes()
	answers = codec.ReadList(r, 1, func(r *codec.Reader) (a kv.EarlierAnswer) {
		var seen []causal.Range
		see := func(d causal.Dot) { seen = append(seen, causal.Only(d)) }
		for i := range r.Count(1) {
			m, _ := readMarked(r)
			if see(m.dot); i == 0 {
				head.Dot = m.dot
			}
			if _, counts := readFlags(r); counts != "" {
				a.Context.Summary = unknownCounts
			}
			readLine(r, see)
		}
		a.Context.Seen, a.Siblings = causal.NewDotSet(seen...), int(r.Uint())
		return a
	})
	return id, fingerprint, head, answers, len(id) > 0 && r.Done() == nil
}

// FingerprintedContext changes an encoded context of release 1.x into what a request's fingerprint covered of it.
// That left out one flag, which release 1.0 does not know.
func FingerprintedContext(context []byte) []byte {
	r := codec.NewReader(context)
	for range r.Count(1) {
		if readMarked(r); r.More() {
			r.Rest()[0] &^= oldTruncated
		}
		readFlags(r)
		readLine(r, func(causal.Dot) {})
	}
	return context
}

// copyIncarnations keeps the position at which each of the member's runs ended, and which was the last. If damage has taken some,
// a session that names one makes the member check its disk against the others'.
func (s *source) copyIncarnations(to *store.Store) error {
	var ended uint64 // by the one before
	var unsaved error
	begin := func(o causal.Origin, end uint64) {
		_, err := to.BeginIncarnation(o, ended)
		ended, unsaved = end, errors.Join(unsaved, err)
	}
	last, err := s.number(oldOrigin)
	if err == nil {
		err = s.each(oldIncarnations, func(key, value []byte) {
			begin(causal.Origin(codec.NewReader(key).Fixed()), codec.NewReader(value).Uint())
		})
	}
	if last != 0 {
		begin(causal.Origin(last), s.position)
	}
	if isDamage(err) {
		err = nil
	}
	return errors.Join(err, unsaved)
}
