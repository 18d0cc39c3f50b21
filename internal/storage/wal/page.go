package wal

import (
	"math"

	"depotledger.example/depot/internal/causal"
)

// A spot is a place in the order of all that the log holds. A position in the window is its own spot.
// The own edits that have left the window are older than all of those, so theirs are below zero. Zero is no spot.
type spot int64

func ownSpot(position uint64) spot { return math.MinInt64 + spot(position) }

func (p spot) ownPosition() uint64 { return uint64(p - math.MinInt64) }

// A page is consecutive entries, with their origins apart, so that passing over one costs about a nanosecond.
type page struct {
	first   spot
	origins []causal.Origin // zero for a hole
	entries []Entry
	// damaged says that some of its holes are Lost.
	damaged bool
}

func (p *page) end() spot { return p.first + spot(len(p.origins)) }

func (p *page) has(at spot) bool { return p.first <= at && at < p.end() }

// span returns the counters of an entry that is no hole, and its position in the window, which an inherited one lacks.
func (p *page) span(i int) (first, last, position uint64) {
	e := &p.entries[i]
	return e.First.Counter, e.Last().Counter, e.Position
}

// pageOf returns the page of entries that have been read from a stream's files.
func pageOf(first spot, entries []Entry) page {
	p := page{first: first, entries: entries, origins: make([]causal.Origin, len(entries))}
	for i := range entries {
		p.origins[i], p.damaged = entries[i].First.Origin, p.damaged || entries[i].Lost
	}
	return p
}

// recentPage returns entries from a position on, if they are still in memory. At the end of the log it is empty.
func (l *Log) recentPage(position uint64) (p page, inMemory bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.first = spot(position); position > l.head {
		return p, true
	}
	c := l.tail.chunkFrom(position)
	p.entries, p.origins = c.entries, c.origins
	return p, len(p.entries) > 0
}
