package store

import (
	"bytes"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/sstable"
)

// tapBytesMax holds some hundreds of small changes.
const tapBytesMax = 32 << 10

// A Tap gathers the changes to one record, for a reader who has worked something out from it, and would rather not
// read it all again. It breaks if it misses one. It must be closed.
type Tap struct {
	store *Store
	key   string

	// The store's mu guards these.
	changes [][]byte
	bytes   int
	broken  bool
}

// Tap begins to gather a key's changes. It breaks any earlier tap of that key.
func (s *Store) Tap(key string) *Tap {
	s.mu.Lock()
	defer s.mu.Unlock()
	if earlier := s.taps[key]; earlier != nil {
		earlier.breakOff()
	}
	t := &Tap{store: s, key: key, broken: s.unbatched > 0}
	if !t.broken {
		s.taps[key] = t
	}
	return t
}

// feedTaps needs the store's mu.
func (s *Store) feedTaps(entries []sstable.Entry) {
	for i := 0; i < len(entries) && len(s.taps) > 0; i++ {
		e := &entries[i]
		if e.Key[0] != tableRecords {
			continue
		} else if t := s.taps[string(e.Key[1:])]; t == nil {
			continue
		} else if t.bytes += len(e.Value); e.Whole || e.Long || t.bytes > tapBytesMax {
			t.breakOff()
		} else {
			t.changes = append(t.changes, bytes.Clone(e.Value))
		}
	}
}

// breakOff needs the store's mu.
func (t *Tap) breakOff() {
	if !t.broken {
		t.broken, t.changes = true, nil
		delete(t.store.taps, t.key)
	}
}

// Take returns the changes since the last call, oldest first. It reports false if the tap has broken.
func (t *Tap) Take() (changes []causal.Change, whole bool) {
	t.store.mu.Lock()
	encoded, broken := t.changes, t.broken
	t.changes, t.bytes = nil, 0
	t.store.mu.Unlock()
	for _, value := range encoded {
		c, err := new(causal.Parser).Change(value)
		changes, broken = append(changes, c), broken || err != nil
	}
	return changes, !broken
}

// Close ends the gathering.
func (t *Tap) Close() {
	t.store.mu.Lock()
	defer t.store.mu.Unlock()
	t.breakOff()
}

// beginUnbatched is called by whatever may change records without a batch, which must call end afterwards.
// Until then there are no taps and no dead ranges, since only batches keep those true.
func (s *Store) beginUnbatched() (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dead.all = nil
	for _, t := range s.taps {
		t.breakOff()
	}
	s.unbatched++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.unbatched--
	}
}
