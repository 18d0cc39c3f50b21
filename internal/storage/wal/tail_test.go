package wal

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestATailInChunksHoldsWhatOneSliceWould(t *testing.T) {
	batch := make([]byte, tailChunkBytes)
	positions := func(entries []Entry) (p []uint64) {
		for _, e := range entries {
			p = append(p, e.Position)
		}
		return p
	}
	rapid.Check(t, func(t *rapid.T) {
		var got tail
		var want []Entry
		var head uint64
		var bytes int64
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				head++
				e := Entry{Position: head, Batch: batch[:rapid.IntRange(0, 4).Draw(t, "quarters")*len(batch)/4]}
				got.add(&e)
				want, bytes = append(want, e), bytes+e.size()
			},
			"shrink": func(t *rapid.T) {
				limit, written := rapid.Int64Range(0, 8).Draw(t, "chunks")*tailChunkBytes, rapid.Uint64Range(0, head).Draw(t, "written")
				for got.shrink(limit, written); bytes > limit && want[0].Position <= written; {
					want, bytes = want[1:], bytes-want[0].size()
				}
			},
			"": func(t *rapid.T) {
				var backward []Entry
				for e := range newestFirst(got.chunks) {
					backward = append(backward, *e)
				}
				slices.Reverse(backward)
				if !slices.Equal(positions(backward), positions(want)) || len(got.from(head-uint64(len(want)))) > 0 {
					t.Fatalf("it holds %v, want %v", positions(backward), positions(want))
				}
				for i, e := range want {
					if later := positions(got.allFrom(e.Position, new([]Entry))); !slices.Equal(later, positions(want[i:])) {
						t.Fatalf("from %d it gives %v", e.Position, later)
					}
				}
			},
		})
	})
}

func TestALargeTailDropsWholeChunksButNoUnwrittenEntry(t *testing.T) {
	const entries, written = 20_000, 3_000
	var got tail
	e := Entry{Batch: make([]byte, 400), Packed: make([]byte, 200)}
	for e.Position = 1; e.Position <= entries; e.Position++ {
		got.add(&e)
	}
	if got.shrink(wholeChunksFrom, written); got.first() != written+1 {
		t.Errorf("with %d written, it begins at %d", written, got.first())
	}
	got.shrink(wholeChunksFrom, entries)
	held := int64(len(got.allFrom(got.first(), new([]Entry)))) * e.memory()
	if held != got.bytes || held > wholeChunksFrom || held < wholeChunksFrom-2*tailChunkBytes {
		t.Errorf("it holds %d bytes, and counts %d", held, got.bytes)
	}
}
