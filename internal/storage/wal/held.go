package wal

import (
	"cmp"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A Run is consecutive edits of one origin: those after one counter, up to and including another.
type Run struct{ After, Last uint64 }

// An originLog is what the log has of one origin, in both streams and in memory.
// Its newest run has no memory of its own, since every edit extends that.
type originLog struct {
	// last is its highest counter so far, and position is at or after that entry's. Both outlast a drop.
	last, position uint64
	newest         uint64 // how many edits the run that ends at last has; zero if there are no runs
	earlier        []Run  // in order, with a hole after each
}

func (o *originLog) add(r Run, position uint64) {
	switch {
	case r.Last <= o.last:
	case o.newest > 0 && r.After <= o.last:
		o.newest += r.Last - o.last
	default:
		o.earlier, o.newest = o.appendNewest(o.earlier), r.Last-r.After
	}
	o.last, o.position = max(o.last, r.Last), max(o.position, position)
}

// appendNewest appends the newest run, if there is one.
func (o originLog) appendNewest(runs []Run) []Run {
	if o.newest == 0 {
		return runs
	}
	return append(runs, Run{o.last - o.newest, o.last})
}

func (o originLog) holds(counter uint64) bool {
	return counter <= o.last && o.last-counter < o.newest ||
		slices.ContainsFunc(o.earlier, func(r Run) bool { return r.After < counter && counter <= r.Last })
}

// dropThrough forgets the edits up to and including a counter.
func (o *originLog) dropThrough(counter uint64) {
	o.newest = min(o.newest, o.last-min(counter, o.last))
	if o.earlier = slices.DeleteFunc(o.earlier, func(r Run) bool { return r.Last <= counter }); len(o.earlier) > 0 {
		o.earlier[0].After = max(o.earlier[0].After, counter)
	}
}

// Held returns the runs of each origin that has edits in the log. The first run says where the origin's log
// begins, and a state delta has left a hole before each later one. Edits that the disk has damaged still count
// as held: only a Selection that comes to them can tell.
func (l *Log) Held() map[causal.Origin][]Run {
	l.mu.Lock()
	defer l.mu.Unlock()
	origins := 0
	for range l.origins.All {
		origins++
	}
	held, runs := make(map[causal.Origin][]Run, origins), make([]Run, 0, origins)
	for origin, o := range l.origins.All {
		if first := len(runs); o.newest > 0 {
			runs = o.appendNewest(append(runs, o.earlier...))
			held[origin] = slices.Clip(runs[first:])
		}
	}
	return held
}

// Holds reports whether Held has a dot.
func (l *Log) Holds(d causal.Dot) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.origins.Get(d.Origin).holds(d.Counter)
}

// surveyOrigins sets l.origins from the segments. Every entry must have been written.
func (l *Log) surveyOrigins() {
	type placedSpan struct {
		span
		position uint64
	}
	var spans []placedSpan
	for _, s := range []*stream{l.own, l.window} {
		s.mu.Lock()
		for _, seg := range s.segments {
			last := seg.next - 1
			if s == l.own {
				last = seg.lastTwin
			}
			for _, span := range seg.spans {
				spans = append(spans, placedSpan{span, last})
			}
		}
		s.mu.Unlock()
	}
	slices.SortFunc(spans, func(a, b placedSpan) int { return cmp.Compare(a.low, b.low) })
	l.mu.Lock()
	defer l.mu.Unlock()
	l.origins.Clear()
	for _, s := range spans {
		l.origins.At(s.origin).add(Run{s.low - 1, s.high}, s.position)
	}
}

// noteDropped takes a segment that has left a stream out of l.origins, but for what the other stream still has.
func (l *Log) noteDropped(s *stream, spans []span) {
	for _, span := range spans {
		through := span.high
		if span.origin.Member() == l.opts.Member {
			through = min(through, s.other.lowest(span.origin)-1)
		}
		l.mu.Lock()
		l.origins.At(span.origin).dropThrough(through)
		l.mu.Unlock()
	}
}

// lowest returns an origin's first counter in the stream, or unknown if it has none.
func (s *stream) lowest(o causal.Origin) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		if i, found := seg.find(o); found {
			return seg.spans[i].low
		}
	}
	return unknown
}

// searchedMax bounds the entries in memory that are searched for one origin's dot. Beyond that it is cheaper to
// begin at the start of its segment, since one scan from there serves every origin.
const searchedMax = 16 << 10

// locate returns a spot that is at or before the entry of a dot, and after every earlier segment's.
// For a dot that has yet to come, that is the end of the log.
func (l *Log) locate(d causal.Dot) (_ spot, held bool) {
	l.mu.Lock()
	o, end := l.origins.Get(d.Origin), spot(l.head+1)
	var recent tail
	if held = o.holds(d.Counter); held {
		recent.chunks = slices.Clone(l.tail.chunks)
	}
	l.mu.Unlock()
	if !held {
		return end, d.Counter > o.last
	}
	// Memory has every entry that no segment had when its chunks were copied.
	first, next, inWindow := l.window.locate(d, 0)
	from, to := uint64(0), o.position
	if inWindow {
		to = min(to, next-1)
		from = max(first, to-min(to, searchedMax))
	}
	if position, found := recent.locate(d, from, to); found {
		return spot(position), true
	} else if inWindow {
		return spot(first), true
	}
	first, _, held = l.own.locate(d, 0)
	return ownSpot(first), held
}
