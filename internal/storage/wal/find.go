package wal

import "depotledger.example/depot/internal/causal"

// Of returns a cursor at or before the first entry of an origin.
func (l *Log) Of(origin causal.Origin) *Cursor {
	c := l.Oldest()
	if _, held := l.kept.clock()[origin]; !held {
		c.kept, c.position = nil, l.window.firstWith(origin)
	}
	return c
}

// firstWith returns the first position of the oldest segment that has an origin's edits, or else of the last.
func (s *stream) firstWith(origin causal.Origin) (first uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		first = seg.first
		if _, held := seg.find(origin); held {
			break
		}
	}
	return first
}
