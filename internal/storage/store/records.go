package store

import (
	"bytes"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/merge"
)

func parseRecord(parser *causal.Parser, value []byte) (causal.Record, error) {
	change, err := parser.Change(value)
	return change.Record(), damaged("record", err)
}

// Get is Read and Whole.
func (s *Store) Get(key string) (causal.Record, error) {
	record, err := s.Read(key)
	if err != nil {
		return causal.Record{}, err
	}
	defer record.Close()
	return record.Whole()
}

// Read returns a key's record, which is empty if there is none. Other callers may
// be given the same memory, so it must not be changed.
func (s *Store) Read(key string) (Record, error) { return s.readRecord(key, s.opts.OnLongChain) }

// ReadToRewrite is Read for whoever answers Options.OnLongChain. It does not call that again,
// or a record that is too large both to cache and to rewrite would be read for ever.
func (s *Store) ReadToRewrite(key string) (Record, error) { return s.readRecord(key, nil) }

func (s *Store) readRecord(key string, onLongChain func(key string)) (Record, error) {
	last := s.hot.get(key)
	stored := appendRecordKey(make([]byte, 0, 1+len(key)), key)
	reading, err := s.tree.GetSince(stored, last.at)
	if err != nil {
		return Record{}, err
	} else if reading.Long != nil {
		return Record{long: reading.Long, fail: s.spoiler(key)}, nil
	}
	now, err := last.then(reading, merge.Operator(s.readOperator()))
	if err != nil {
		return Record{}, s.tree.Spoil(stored, err)
	}
	if (reading.Whole || reading.Value != nil) && max(now.entries, last.entries) >= hotEntries {
		s.hot.put(key, now)
	}
	if now.entries/chainMax > (now.entries-reading.Entries)/chainMax && onLongChain != nil {
		onLongChain(key)
	}
	return Record{narrow: now.record.Settle(s.stable)}, nil
}

// spoiler makes a hole of a wide record that is malformed.
func (s *Store) spoiler(key string) func(error) error {
	return func(err error) error {
		if errors.Is(err, disk.ErrDamaged) {
			return s.tree.Spoil(appendRecordKey(nil, key), err)
		}
		return err
	}
}

// Records walks the records in key order, as they were when it was made. A wide one may be empty.
type Records struct {
	// Position is how far the store had come in the edit log. Only RecordsAtFrontier sets it.
	Position uint64

	store  *Store
	it     *lsm.Walk
	since  uint64    // the sequence number at which recent begins
	recent *lsm.Walk // what was flushed after known was reached, if anything is ignored
	known  causal.Clock
	key    []byte
	parser causal.Parser
	change causal.Change // the memory of narrow
	narrow causal.Record // the last that was peeked at
	err    error
}

// Records returns a walk that stands at the first key at or after from. It
// must be closed, and only then says whether it met an error.
func (s *Store) Records(from string) *Records { return s.walk(s.tree.Walk(), from) }

// SoundRecords is Records, but skips the holes.
func (s *Store) SoundRecords(from string) *Records { return s.walk(lenientWalk(s.tree), from) }

func (s *Store) walk(it *lsm.Walk, from string) *Records {
	w := &Records{store: s, it: it}
	w.it.Seek(appendRecordKey(nil, from), afterRecords)
	return w
}

var afterRecords = []byte{tableRecords + 1}

// Valid reports whether the walk stands at a record.
func (w *Records) Valid() bool { return w.it.Valid() && w.err == nil }

// Err returns the error that ended the walk early, if one did.
func (w *Records) Err() error {
	if w.err != nil {
		return w.err
	}
	return w.it.Err()
}

// Holes returns those that the store had when the walk was made, and those that it has met since.
func (w *Records) Holes() Holes {
	if w.recent == nil {
		return w.it.Holes()
	}
	return slices.Concat(w.it.Holes(), w.recent.Holes())
}

// Next moves to the next record.
func (w *Records) Next() { w.it.Next() }

// SkipTo moves forward to the first key at or after key, and reports whether it is that one.
func (w *Records) SkipTo(key string) (found bool) {
	if w.Valid() && string(w.it.Key()[1:]) < key {
		w.key = appendRecordKey(w.key[:0], key)
		w.it.Seek(w.key, w.it.End())
	}
	return w.Valid() && string(w.it.Key()[1:]) == key
}

// Key returns the current key.
func (w *Records) Key() string { return string(w.it.Key()[1:]) }

// PeekKey is Key without a copy. It lasts until the walk moves.
func (w *Records) PeekKey() []byte { return w.it.Key()[1:] }

// Peek returns the current record, which lasts only until the walk moves and needs no closing.
// If it cannot be read, that is the walk's error or hole.
func (w *Records) Peek() Record { return w.PeekAfter(w.PeekNarrow()) }

// PeekAfter is Peek for a caller that has just had this from PeekNarrow.
func (w *Records) PeekAfter(narrow *causal.Record) Record {
	if narrow != nil {
		return Record{narrow: *narrow}
	}
	long := w.it.Long()
	long.Close() // the walk has its files
	return Record{long: long, fail: w.fail}
}

// PeekNarrow is Peek without its copies, and returns nil if the record is wide.
func (w *Records) PeekNarrow() *causal.Record {
	if long := w.it.Long(); long != nil {
		long.Close()
		return nil
	}
	c := &w.change
	if err := c.Parse(w.it.Value()); err != nil {
		w.it.Spoil(damaged("record", err))
		c.Reset()
	}
	w.narrow.Header, w.narrow.Versions = c.Header, c.Adds
	w.narrow.SettleInPlace(w.store.stable)
	return &w.narrow
}

func (w *Records) fail(err error) error {
	if IsHole(err) || errors.Is(err, disk.ErrDamaged) {
		w.it.Spoil(err)
	} else {
		w.err = err
	}
	return w.Err()
}

// Record returns the current record, as Read would have when the walk was made.
func (w *Records) Record() Record {
	if long := w.it.Long(); long != nil {
		return Record{long: long, fail: w.store.spoiler(w.Key())}
	}
	return Record{narrow: parseAt(w.it, new(causal.Parser), bytes.Clone(w.it.Value())).Settle(w.store.stable)}
}

// parseAt parses the value at which a walk stands.
func parseAt(it *lsm.Walk, parser *causal.Parser, value []byte) causal.Record {
	parser.Reset()
	r, err := parseRecord(parser, value)
	if err != nil {
		it.Spoil(err)
		return causal.Record{}
	}
	return r
}

// Close ends the walk.
func (w *Records) Close() error {
	if w.recent != nil {
		_ = w.recent.Close() // SkipOld has seen any error that mattered
	}
	if err := w.it.Close(); w.err == nil {
		w.err = err
	}
	return w.err
}

// A Queued tombstone is trimmed once its dot is stable.
type Queued struct {
	Dot causal.Dot
	Key string
}

// Queue returns up to limit entries whose dots are covered by upTo and not by
// after, in dot order.
func (s *Store) Queue(after, upTo causal.Clock, limit int) ([]Queued, error) {
	it := lenientWalk(s.tree)
	var queued []Queued
	for _, last := range upTo.Beyond(after).Dots() {
		first, end := last, last
		first.Counter, end.Counter = after[last.Origin]+1, last.Counter+1
		for ok := it.Seek(dotKey(tableQueue, first), dotKey(tableQueue, end)); ok && len(queued) < limit; ok = it.Next() {
			queued = append(queued, Queued{parseDotKey(it.Key()), string(it.Value())})
		}
		if len(queued) == limit || it.Err() != nil {
			break
		}
	}
	return queued, it.Close()
}

// QueuedBeyond visits the queued dots that clock does not cover, and seeks past the rest. It may visit one twice.
func (s *Store) QueuedBeyond(clock causal.Clock, visit func(causal.Dot) error) error {
	return Rewalk(func() error { return s.queuedBeyond(clock, visit) })
}

func (s *Store) queuedBeyond(clock causal.Clock, visit func(causal.Dot) error) error {
	it, end := lenientWalk(s.tree), []byte{tableQueue + 1}
	for ok := it.Seek([]byte{tableQueue}, end); ok; {
		if d := parseDotKey(it.Key()); clock.Covers(d) {
			d.Counter = clock[d.Origin] + 1
			ok = it.Seek(dotKey(tableQueue, d), end)
		} else if err := visit(d); err != nil {
			_ = it.Close() // the first error is the one that explains
			return err
		} else {
			ok = it.Next()
		}
	}
	return it.Close()
}

// CountQueue counts entries of the queue, which a long outage can fill with millions. It reads up to limit, those that
// have been dequeued and not yet compacted away included, and calls yield now and then.
// It begins at a place that an earlier call has returned, or at "". The next place is "" at the queue's end.
func (s *Store) CountQueue(from string, limit int, yield func()) (n, read int, next string, err error) {
	const yieldEvery = 256
	it := lenientWalk(s.tree)
	it.Deleted = true
	for it.Seek(append([]byte{tableQueue}, from...), []byte{tableQueue + 1}); it.Valid() && read < limit; it.Next() {
		if len(it.Value()) > 0 {
			n++
		}
		if read++; read%yieldEvery == 0 {
			yield()
		}
	}
	if it.Valid() {
		next = string(it.Key()[1:])
	}
	return n, read, next, it.Close()
}
