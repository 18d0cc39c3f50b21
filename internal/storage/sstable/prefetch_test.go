package sstable

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

// A coldFile counts the reads that would wait for a disk, since nobody has asked for their bytes ahead.
type coldFile struct {
	vfs.File
	asked []extent
	waits int
}

func (f *coldFile) StopReadingAhead() {}

func (f *coldFile) Prefetch(offset, length int64) { f.asked = append(f.asked, extent{offset, length}) }

func (f *coldFile) ReadAt(p []byte, offset int64) (int, error) {
	if !slices.ContainsFunc(f.asked, func(x extent) bool { return x.offset <= offset && offset < x.offset+x.length }) {
		f.waits++
	}
	return f.File.ReadAt(p, offset)
}

func TestACursorReadsAheadWhileItSeeksInShortHops(t *testing.T) {
	const entries = 100_000 // of which a block has about fifty
	files, key := vfstest.NewMem(), func(n int) []byte { return fmt.Appendf(nil, "%08d", n) }
	w, err := Create(files, "table", Style{BlockBytes: 4 << 10})
	for n := 0; n < entries && err == nil; n++ {
		err = w.Add(Entry{Key: key(n), Value: make([]byte, 75)})
	}
	if err != nil || w.Close() != nil {
		t.Fatal("the table could not be written", err)
	}
	table, err := Open(files, "table")
	if err != nil {
		t.Fatal(err)
	}
	defer table.Close()
	file := table.file
	for hop, ahead := range map[int]bool{1: true, 40: true, 150: true, 2000: false} {
		cold, random := &coldFile{File: file}, rand.New(rand.NewPCG(1, 0))
		table.file = cold
		var c Cursor
		c.Reset(table)
		for n := 0; n < entries; n += hop + random.IntN(hop) {
			if !c.Seek(key(n)) {
				t.Fatal("an entry is missing", n, c.Err())
			}
		}
		if ahead && cold.waits > 3 || !ahead && len(cold.asked) > 0 {
			t.Errorf("in hops of %d entries it waited %d times, and asked ahead %d", hop, cold.waits, len(cold.asked))
		}
	}
}
