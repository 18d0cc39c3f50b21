package kv

import (
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/engine"
)

// A lookahead holds records, or idempotency records, that were read before taking the write lock, so that a
// slow disk read holds up nobody else.
type lookahead[R any] struct {
	at      engine.Moment
	read    func(key string) (R, error)
	keys    []string
	records []R
}

func lookAhead[R any](eng *engine.Engine, pace *budget.Pace, keys []string, read func(string) (R, error)) (l lookahead[R], err error) {
	l = lookahead[R]{at: eng.Moment(), read: read, keys: keys, records: make([]R, len(keys))}
	for i, key := range keys {
		if i > 0 {
			pace.Yield()
		}
		if l.records[i], err = read(key); err != nil {
			break
		}
	}
	return l, err
}

// refresh reads again the records that may have changed. It needs the write lock.
func (l lookahead[R]) refresh(eng *engine.Engine) (err error) {
	for i, key := range l.keys {
		if !eng.UnchangedSince(key, l.at) {
			if l.records[i], err = l.read(key); err != nil {
				break
			}
		}
	}
	return err
}
