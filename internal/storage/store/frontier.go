package store

import "depotledger.example/depot/internal/causal"

// frontier shares p's memory, and knows nothing of retired origins.
func (p *Progress) frontier() *causal.Frontier {
	return &causal.Frontier{Cover: causal.Cover{Clock: p.Clock}, Watermark: p.Watermark}
}

// Frontier returns how far the store has come. It knows nothing of retired origins.
func (s *Store) Frontier() *causal.Frontier {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.frontier()
}

// frontier needs the store's mu.
func (s *Store) frontier() *causal.Frontier {
	s.heads.drain()
	p := Progress{Clock: s.progress.Clock.Clone(), Watermark: *s.watermark.Load()}
	return p.frontier()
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
	walk, frontier := s.tree.Walk(), s.frontier()
	s.mu.Unlock()
	return s.walk(walk, from), frontier
}

// publishWatermark lets reads go by the progress's watermark. It needs the store's mu.
func (s *Store) publishWatermark() { s.watermark.Store(new(s.progress.Watermark.Clone())) }
