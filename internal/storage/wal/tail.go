package wal

import (
	"iter"
	"slices"
	"sort"
)

// tailChunkBytes bounds what is copied as the tail grows, and what is held after it has been dropped.
const tailChunkBytes = 256 << 10

// A tail is the latest entries, in memory. It is in chunks, because one slice of
// a hundred thousand would stop every edit for milliseconds whenever it grew.
type tail struct {
	chunks           [][]Entry // none is empty
	bytes, lastBytes int64     // of all the entries, and of those added to the last chunk
}

func (t *tail) add(e Entry) {
	if last := len(t.chunks) - 1; last < 0 {
		t.chunks, t.lastBytes = append(t.chunks, nil), 0
	} else if t.lastBytes >= tailChunkBytes {
		t.chunks, t.lastBytes = append(t.chunks, make([]Entry, 0, len(t.chunks[last])*9/8)), 0
	}
	last := &t.chunks[len(t.chunks)-1]
	*last = append(*last, e)
	t.bytes, t.lastBytes = t.bytes+e.size(), t.lastBytes+e.size()
}

// from returns some entries from position on, or none if it does not hold that one.
func (t *tail) from(position uint64) []Entry {
	i := sort.Search(len(t.chunks), func(i int) bool { return t.chunks[i][0].Position > position }) - 1
	if i < 0 {
		return nil
	}
	chunk := t.chunks[i]
	return slices.Clip(chunk[min(position-chunk[0].Position, uint64(len(chunk))):])
}

// allFrom is from, with every later entry.
func (t *tail) allFrom(position uint64) []Entry {
	parts := make([][]Entry, 0, 16)
	for part := t.from(position); len(part) > 0; part = t.from(position) {
		parts, position = append(parts, part), position+uint64(len(part))
	}
	if len(parts) == 1 {
		return parts[0]
	}
	return slices.Concat(parts...)
}

func newestFirst(chunks [][]Entry) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, chunk := range slices.Backward(chunks) {
			for i := len(chunk) - 1; i >= 0; i-- {
				if !yield(&chunk[i]) {
					return
				}
			}
		}
	}
}

// shrink drops entries, but none after position, until it takes at most limit.
func (t *tail) shrink(limit int64, position uint64) {
	for len(t.chunks) > 0 && t.bytes > limit && t.chunks[0][0].Position <= position {
		t.bytes -= t.chunks[0][0].size()
		if t.chunks[0] = t.chunks[0][1:]; len(t.chunks[0]) == 0 {
			t.chunks[0], t.chunks = nil, t.chunks[1:]
		}
	}
}
