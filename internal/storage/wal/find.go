package wal

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// Find returns the entries that hold some of the wanted dots, which are of different origins.
// It looks in memory, and then reads up to segmentsMax segments, for the first dots first.
func (l *Log) Find(wanted []causal.Dot, segmentsMax int) (found []Entry, err error) {
	sought := causal.Clock{}
	for _, d := range wanted {
		sought.Raise(d)
	}
	look := func(e *Entry) {
		if counter, ok := sought[e.First.Origin]; ok && e.First.Counter <= counter && counter <= e.Last().Counter {
			delete(sought, e.First.Origin)
			found = append(found, Entry{First: e.First, Edits: e.Edits, Prior: e.Prior})
		}
	}
	l.mu.Lock()
	chunks := slices.Clone(l.tail.chunks)
	l.mu.Unlock()
	for e := range newestFirst(chunks) {
		if len(sought) == 0 {
			break
		}
		look(e)
	}
	for _, d := range wanted {
		for _, s := range []*stream{l.window, l.kept} {
			if segmentsMax == 0 || sought[d.Origin] == 0 {
				break
			}
			if first, held := s.locate(d, 0); held {
				if err := s.each(first, look); err != nil && err != ErrDropped {
					return nil, err
				}
				segmentsMax--
			}
		}
	}
	return found, nil
}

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

// each visits the entries of the segment that begins at first.
func (s *stream) each(first uint64, visit func(*Entry)) error {
	seg, err := s.containing(first)
	for r := (reader{stream: s, position: first}); err == nil && r.position < seg.next; {
		var entries []Entry
		entries, err = r.read(r.position)
		for i := range entries {
			visit(&entries[i])
		}
	}
	return err
}
