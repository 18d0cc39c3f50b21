package store

import (
	"maps"

	"depotledger.example/depot/internal/causal"
)

// frontier shares p's memory. The retirements must all be covered by p's clock.
func (p *Progress) frontier(retirements *causal.Retirements) *causal.Frontier {
	return &causal.Frontier{
		Cover: causal.Cover{Clock: p.Clock, Retired: retirements}, Watermark: p.Watermark, Retirements: retirements, Lives: p.Lives,
	}
}

// Frontier returns how far the store has come. It knows nothing of baselines.
func (s *Store) Frontier() *causal.Frontier {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.frontier()
}

// frontier needs the store's mu.
func (s *Store) frontier() *causal.Frontier {
	s.heads.drain()
	p := Progress{Clock: s.progress.Clock.Clone(), Watermark: s.Watermark(), Lives: maps.Clone(s.progress.Lives)}
	return p.frontier(s.Retirements())
}

// BorrowFrontier is Frontier without the copying, for the one caller that may commit. It lasts until the next commit or ingest.
func (s *Store) BorrowFrontier() *causal.Frontier {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heads.drain()
	return s.progress.frontier(s.Retirements())
}

// ReadAtFrontier is Read and Frontier at one moment. Commits wait for it, so it is for a record that has just been read.
func (s *Store) ReadAtFrontier(key string) (Record, *causal.Frontier, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	record, err := s.Read(key)
	return record, s.frontier(), err
}

// RecordsAtFrontier is Records and Frontier at one moment.
func (s *Store) RecordsAtFrontier(from string) (*Records, *causal.Frontier) {
	s.mu.Lock()
	walk, frontier, position := s.tree.Walk(), s.frontier(), s.progress.Position
	s.mu.Unlock()
	records := s.walk(walk, from)
	records.Position = position
	return records, frontier
}

// Watermark returns the one by which reads settle records. It must not be changed.
func (s *Store) Watermark() causal.Clock { return *s.watermark.Load() }

// publishWatermark lets reads go by the progress's watermark. It needs the store's mu.
func (s *Store) publishWatermark() { s.watermark.Store(new(s.progress.Watermark.Clone())) }

// witnesses are those of one watermark.
type witnesses struct {
	of   *causal.Clock
	dots []causal.Dot
}

// Witnesses returns those of the present frontier. They must not be changed.
func (s *Store) Witnesses() []causal.Dot {
	known := s.witnesses.Load()
	if known == nil || known.of != s.watermark.Load() {
		known = &witnesses{s.watermark.Load(), s.Frontier().Witnesses()}
		s.witnesses.Store(known)
	}
	return known.dots
}
