package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"depotledger.example/depot/internal/causal"
)

func parseRecord(value []byte) (causal.Record, error) {
	change, err := causal.ParseChange(value)
	return causal.Record{Versions: change.Adds}, damaged("record", err)
}

// Get returns a key's record, which is empty if there is none.
func (s *Store) Get(key string) (causal.Record, error) {
	value, err := s.get(appendRecordKey(make([]byte, 0, 1+len(key)), key))
	if value == nil {
		return causal.Record{}, err
	}
	r, err := parseRecord(value)
	return r, s.checked(err)
}

// Records walks the records in key order, as they were when it was made.
type Records struct {
	store *Store
	it    *pebble.Iterator
	key   []byte
	valid bool
	err   error
}

// Records returns a walk that stands at the first key at or after from. It
// must be closed, and only then says whether it met an error.
func (s *Store) Records(from string) (*Records, error) {
	it, err := s.db.NewIter(wholeTable(tableRecords))
	if err != nil {
		return nil, s.checked(err)
	}
	w := &Records{store: s, it: it}
	w.valid = it.SeekGE(appendRecordKey(nil, from))
	return w, nil
}

// Valid reports whether the walk stands at a record.
func (w *Records) Valid() bool { return w.valid && w.err == nil }

// Err returns the error that ended the walk early, if one did.
func (w *Records) Err() error {
	if w.err != nil {
		return w.err
	}
	return w.it.Error()
}

// Next moves to the next record.
func (w *Records) Next() { w.valid = w.it.Next() }

// SkipTo moves forward to the first key at or after key.
func (w *Records) SkipTo(key string) {
	// A seek must reposition every level, so a near key is cheaper to step to.
	const stepsMax = 8
	w.key = appendRecordKey(w.key[:0], key)
	for steps := 0; w.Valid() && bytes.Compare(w.it.Key(), w.key) < 0; steps++ {
		if steps < stepsMax {
			w.Next()
		} else {
			w.valid = w.it.SeekGE(w.key)
		}
	}
}

// Key returns the current key.
func (w *Records) Key() string { return string(w.it.Key()[1:]) }

// Peek returns the current record, whose values last only until the walk moves.
func (w *Records) Peek() causal.Record { return w.parse(w.it.Value()) }

// Record returns a copy of the current record.
func (w *Records) Record() causal.Record { return w.parse(bytes.Clone(w.it.Value())) }

func (w *Records) parse(value []byte) causal.Record {
	r, err := parseRecord(value)
	if err != nil {
		w.err = err
		return causal.Record{}
	}
	return r
}

// Close ends the walk.
func (w *Records) Close() error {
	if err := w.it.Close(); w.err == nil {
		w.err = err
	}
	return w.store.checked(w.err)
}

// A Queued record is trimmed once its dot is stable.
type Queued struct {
	Dot causal.Dot
	Key string
}

// Queue returns up to limit entries whose dots are covered by upTo and not by
// after, in dot order.
func (s *Store) Queue(after, upTo causal.Clock, limit int) ([]Queued, error) {
	it, err := s.db.NewIter(wholeTable(tableQueue))
	if err != nil {
		return nil, s.checked(err)
	}
	var queued []Queued
	var next causal.Origin // those before it have nothing more in the queue
	for _, last := range upTo.Beyond(after).Dots() {
		first, end := last, last
		first.Counter, end.Counter = after[last.Origin]+1, last.Counter+1
		// After a start or a transfer this is every origin that there has ever been.
		// Few have entries, and one seek passes all the others.
		if first.Counter == 1 && last.Origin >= next {
			if it.SetBounds(dotKey(tableQueue, first), []byte{tableQueue + 1}); !it.First() {
				break
			}
			next = parseDotKey(it.Key()).Origin
		}
		if last.Origin < next {
			continue
		}
		it.SetBounds(dotKey(tableQueue, first), dotKey(tableQueue, end))
		for ok := it.First(); ok && len(queued) < limit; ok = it.Next() {
			queued = append(queued, Queued{parseDotKey(it.Key()), string(it.Value())})
		}
		if len(queued) == limit || it.Error() != nil {
			break
		}
	}
	return queued, s.checked(it.Close())
}

// QueueLength counts the queue by reading it.
func (s *Store) QueueLength() (n int, err error) {
	err = s.each(wholeTable(tableQueue), func(_, _ []byte) bool { n++; return true })
	return n, err
}
