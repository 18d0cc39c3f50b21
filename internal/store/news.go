package store

import (
	"bytes"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/tree"
)

// TablesCoveredBy returns tables that are known to hold no version which clock lacks.
func (s *Store) TablesCoveredBy(clock causal.Clock) tree.Tables {
	return s.tree.TablesNoted(func(note []byte) bool {
		p, err := parseProgress(note)
		return err == nil && len(note) > 0 && clock.CoversAll(p.Clock)
	})
}

// Ignore lets SkipOld pass the records that lie wholly in old tables. The store must be read-only.
func (w *Records) Ignore(old tree.Tables) {
	if !w.Valid() {
		return
	}
	if w.news = w.store.tree.KeysOutside(old); w.news != nil {
		w.news.Seek(w.it.Key(), afterRecords)
	}
}

// SkipOld moves forward past records that are ignored, but not past any of the sorted keys in stops.
func (w *Records) SkipOld(stops []string) {
	if w.news == nil || !w.Valid() {
		return
	}
	if w.news.Valid() && bytes.Compare(w.news.Key(), w.it.Key()) < 0 {
		w.news.Seek(w.it.Key(), afterRecords)
	}
	if w.err = w.news.Err(); w.err != nil {
		return
	}
	next := afterRecords
	if w.news.Valid() {
		next = w.news.Key()
	}
	if len(stops) > 0 {
		if w.key = appendRecordKey(w.key[:0], stops[0]); bytes.Compare(w.key, next) < 0 {
			next = w.key
		}
	}
	if bytes.Compare(w.it.Key(), next) < 0 {
		w.it.Seek(next, afterRecords)
	}
}
