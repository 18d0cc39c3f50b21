package store

import "depotledger.example/depot/internal/causal"

// A Moment reads records by key as they were when it was made. That is several times as slow as Store.Read.
type Moment struct{ records Records }

// MomentAtFrontier returns the present moment, which must be closed, and its frontier.
func (s *Store) MomentAtFrontier() (*Moment, *causal.Frontier) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &Moment{Records{store: s, it: s.tree.Walk()}}, s.frontier()
}

// Read is as Store.Read. No key may be less than the one before it.
func (m *Moment) Read(key string) (Record, error) {
	w := &m.records
	if !w.Valid() || w.Key() != key {
		w.it.Seek(appendRecordKey(nil, key), appendRecordKey(nil, key+"\x00")) // so that no other key's damage is met
	}
	if !w.Valid() {
		return Record{}, w.Err()
	}
	return w.Record(), w.Err()
}

// Close lets go of the moment. The records that it has given last until they are closed.
func (m *Moment) Close() error { return m.records.Close() }
