package store

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/merge"
)

// A Moment reads records as they were when it was made. It must be closed.
type Moment struct {
	// Position is that of the last entry of the log that the records reflect.
	Position uint64

	store *Store
	tree  *lsm.Snapshot

	// sound says that the store had no hole. Only then does the moment have the dead ranges, and may it report any.
	sound       bool
	dead        []deadRange
	deadReports uint64
}

// Moment returns the present moment.
func (s *Store) Moment() *Moment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.moment()
}

// MomentAtFrontier returns the present moment, and its frontier.
func (s *Store) MomentAtFrontier() (*Moment, *causal.Frontier) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.moment(), s.frontier()
}

// moment needs the store's mu.
func (s *Store) moment() *Moment {
	m := &Moment{Position: s.progress.Position, store: s, tree: s.tree.Snapshot()}
	if m.sound = len(s.tree.Holes()) == 0; m.sound {
		m.dead, m.deadReports = s.dead.all, s.dead.reports
	}
	return m
}

// Read is as Store.Read.
func (m *Moment) Read(key string) (Record, error) {
	s, stored := m.store, appendRecordKey(make([]byte, 0, 1+len(key)), key)
	reading, err := m.tree.Get(stored)
	if err != nil {
		return Record{}, err
	} else if reading.Long != nil {
		return Record{long: reading.Long, fail: s.spoiler(key)}, nil
	}
	read, err := result{}.then(reading, merge.Operator(s.readOperator()))
	if err != nil {
		return Record{}, s.tree.Spoil(stored, err)
	}
	return Record{narrow: read.record.Settle(s.stable)}, nil
}

// Records returns a walk that stands at the first record of a range, or at its last to go backward. It then cannot SkipTo.
func (m *Moment) Records(keys Range, backward bool) *Records {
	return m.recordsBy(m.tree.Walk(), keys, backward)
}

func (m *Moment) recordsBy(walk *lsm.Walk, keys Range, backward bool) *Records {
	if stored := keys.inTree(); backward {
		walk.SeekBack(stored.From, stored.To)
	} else {
		walk.Seek(stored.From, stored.To)
	}
	return &Records{store: m.store, it: walk}
}

// Bytes returns about how much disk the flushed records of a range take.
func (m *Moment) Bytes(keys Range) int64 { return m.tree.Bytes(keys.inTree()) }

// Landmarks returns up to so many keys of a range, in order, which part its flushed records about evenly.
func (m *Moment) Landmarks(keys Range, most int) (chosen []string) {
	for _, key := range m.tree.Landmarks(keys.inTree(), most) {
		chosen = append(chosen, string(key[1:]))
	}
	return chosen
}

// Close lets go of the moment, and never fails. The records and walks that it has given last until they are closed.
func (m *Moment) Close() error {
	m.tree.Close()
	return nil
}
