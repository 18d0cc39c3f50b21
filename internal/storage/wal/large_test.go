package wal

import (
	"bytes"
	"sync"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestCursorsShareALargeBlock(t *testing.T) {
	bugtest.ExpectFailure(t, "Stress7b", `8 cursors hold 24 copies`, readLargeBlocksAtOnce)
}

func readLargeBlocksAtOnce(t *testing.T) {
	l := open(t, options(disktest.New(), 1<<30))
	var batches [3][]byte
	for i := range batches {
		first := causal.Dot{Origin: other, Counter: uint64(i + 1)}
		b := causal.Batch{First: first, Edits: []causal.Edit{{Key: "k", Value: bytes.Repeat([]byte{byte(i)}, 8*chunkBytes)}}}
		batches[i] = b.Append(nil)
		must(t, l.Reserve(t.Context(), len(batches[i])))
		must(t, l.Sync(t.Context(), l.Append(Entry{First: first, Edits: 1, Batch: batches[i]})))
	}
	add(t, l, other, 4, 5)

	read := make([][]Entry, 8)
	var links sync.WaitGroup
	for i := range read {
		links.Go(func() {
			for c := l.From(1); len(read[i]) < len(batches); {
				entries, err := c.Next()
				if read[i] = append(read[i], entries...); err != nil || len(entries) == 0 {
					t.Errorf("a cursor stopped at %d: %v", c.Position(), err)
					return
				}
			}
		})
	}
	links.Wait()
	copies := map[*byte]bool{}
	for _, entries := range read {
		for i, want := range batches {
			if copies[&entries[i].Batch[0]] = true; !bytes.Equal(entries[i].Batch, want) {
				t.Fatalf("entry %d reads back changed", i)
			}
		}
	}
	if len(copies) != len(batches) {
		t.Errorf("%d cursors hold %d copies of %d batches", len(read), len(copies), len(batches))
	}
}
