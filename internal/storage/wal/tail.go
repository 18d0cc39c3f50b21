package wal

import (
	"iter"
	"math"
	"slices"
	"sort"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/prefetch"
)

// tailChunkBytes bounds what is copied as the tail grows, and what is held after it has been dropped.
const tailChunkBytes = 256 << 10

// A tail of wholeChunksFrom bytes drops a chunk at a time, and so need not read the entries that it drops.
const wholeChunksFrom = 16 * tailChunkBytes

// A tail is the latest entries, in memory. It is in chunks, because one slice of
// a hundred thousand would stop every edit for milliseconds whenever it grew.
type tail struct {
	chunks           []chunk // none is empty
	bytes, lastBytes int64   // of all the entries, and of those added to the last chunk
}

// A chunk is consecutive entries, and the origin of each as a page has it.
type chunk struct {
	entries []Entry
	origins []causal.Origin
	bytes   int64 // of its entries, while it is in the tail
}

func (c chunk) first() uint64 { return c.entries[0].Position }

func (c chunk) from(i int) chunk {
	return chunk{entries: slices.Clip(c.entries[i:]), origins: slices.Clip(c.origins[i:])}
}

// prefetchRoom fetches the places of the next few entries, which were cleared too long ago to be in the processor's cache.
func (t *tail) prefetchRoom(entries int) {
	if len(t.chunks) > 0 {
		used := t.chunks[len(t.chunks)-1].entries
		prefetch.All(used[len(used):min(len(used)+entries, cap(used))])
	}
}

func (t *tail) add(e *Entry) {
	if last := len(t.chunks) - 1; last < 0 {
		t.chunks, t.lastBytes = append(t.chunks, chunk{}), 0
	} else if t.lastBytes >= tailChunkBytes {
		room := len(t.chunks[last].entries) * 9 / 8
		t.chunks, t.lastBytes = append(t.chunks, chunk{make([]Entry, 0, room), make([]causal.Origin, 0, room), 0}), 0
	}
	last := &t.chunks[len(t.chunks)-1]
	last.entries, last.origins = append(last.entries, *e), append(last.origins, e.First.Origin)
	t.bytes, t.lastBytes, last.bytes = t.bytes+e.memory(), t.lastBytes+e.memory(), last.bytes+e.memory()
}

// first returns the position of the oldest entry, which is above all others if there is none.
func (t *tail) first() uint64 {
	if len(t.chunks) == 0 {
		return math.MaxUint64
	}
	return t.chunks[0].first()
}

// chunkFrom returns some entries from position on, or none if it does not hold that one.
func (t *tail) chunkFrom(position uint64) chunk {
	i := len(t.chunks) - 1
	if i >= 0 && t.chunks[i].first() > position { // nearly every reader is in the last
		i = sort.Search(i, func(i int) bool { return t.chunks[i].first() > position }) - 1
	}
	if i < 0 {
		return chunk{}
	}
	c := t.chunks[i]
	return c.from(int(min(position-c.first(), uint64(len(c.entries)))))
}

func (t *tail) from(position uint64) []Entry { return t.chunkFrom(position).entries }

// allFrom is from, with every later entry. If those lie in several chunks it appends them to joined, which is empty.
func (t *tail) allFrom(position uint64, joined *[]Entry) []Entry {
	parts := make([][]Entry, 0, 16)
	for part := t.from(position); len(part) > 0; part = t.from(position) {
		parts, position = append(parts, part), position+uint64(len(part))
	}
	if len(parts) == 1 {
		return parts[0]
	}
	for _, part := range parts {
		*joined = append(*joined, part...)
	}
	return *joined
}

// locate returns the position of the entry that has a dot. It searches back from one position to about another.
func (t *tail) locate(d causal.Dot, from, to uint64) (position uint64, found bool) {
	for _, c := range slices.Backward(t.chunks) {
		if c.first() > to {
			continue
		}
		for i := int(min(uint64(len(c.origins)-1), to-c.first())); i >= 0; i-- {
			if c.origins[i] == d.Origin && c.entries[i].First.Counter <= d.Counter {
				return c.entries[i].Position, d.Counter <= c.entries[i].Last().Counter
			}
		}
		if c.first() <= from {
			break
		}
	}
	return 0, false
}

func newestFirst(chunks []chunk) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, c := range slices.Backward(chunks) {
			for i := len(c.entries) - 1; i >= 0; i-- {
				if !yield(&c.entries[i]) {
					return
				}
			}
		}
	}
}

// shrink drops entries, but none after position, until it takes at most limit.
func (t *tail) shrink(limit int64, position uint64) {
	for len(t.chunks) > 0 && t.bytes > limit && t.chunks[0].first() <= position {
		oldest := &t.chunks[0]
		n, bytes := 1, oldest.entries[0].memory()
		if all := len(oldest.entries); limit >= wholeChunksFrom && oldest.first()+uint64(all)-1 <= position {
			n, bytes = all, oldest.bytes
		}
		t.bytes, oldest.bytes = t.bytes-bytes, oldest.bytes-bytes
		if oldest.entries, oldest.origins = oldest.entries[n:], oldest.origins[n:]; len(oldest.entries) == 0 {
			*oldest, t.chunks = chunk{}, t.chunks[1:]
		}
	}
}
