package sstable

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"depotledger.example/depot/internal/storage/dict"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

// These make values that a book suits, that it enlarges, and that repeat only themselves.
func wordy(r *rand.Rand) (value []byte) {
	for range 20 {
		value = fmt.Appendf(value, "%x ", uint32(r.IntN(300))*0x9e3779b9)
	}
	return value
}

func noisy(r *rand.Rand) (value []byte) {
	for range 200 {
		value = append(value, byte(r.Uint32()))
	}
	return value
}

func echoing(r *rand.Rand) []byte { return bytes.Repeat(wordy(r)[:18], 30) }

func large(r *rand.Rand) []byte { return bytes.Repeat(wordy(r), phrasedBytesMax/100) }

func appendMade(entries []Entry, n int, value func(*rand.Rand) []byte) []Entry {
	r := rand.New(rand.NewPCG(uint64(len(entries)), 0))
	for range n {
		entries = append(entries, Entry{Key: fmt.Appendf(nil, "%07d", len(entries)), Value: value(r)})
	}
	return entries
}

var wordyLearner = sync.OnceValue(newWordyLearner)

func newWordyLearner() *dict.Learner {
	l, r := new(dict.Learner), rand.New(rand.NewPCG(1, 1))
	for l.Best() == nil {
		l.Show(wordy(r))
	}
	return l
}

// sizeOf writes entries, checks that they read back, and returns the bytes in their blocks.
func sizeOf(t *testing.T, style Style, entries []Entry) float64 {
	table, err := Open(write(t, style, entries), path)
	must(t, err)
	defer table.Close()
	var c Cursor
	c.Reset(table)
	for ok := c.Seek(nil); ok && len(entries) > 0 && same(c.Entry(), entries[0]); ok = c.Next() {
		entries = entries[1:]
	}
	if must(t, c.Err()); len(entries) > 0 {
		t.Fatalf("entry %s did not come back", entries[0].Key)
	}
	return float64(table.dataBytes)
}

func TestABookPacksOnlyWhatItSuits(t *testing.T) {
	var mixed []Entry
	for range 3 {
		mixed = appendMade(appendMade(appendMade(appendMade(mixed, 3000, wordy), 500, noisy), 1, large), 500, echoing)
	}
	for name, c := range map[string]struct {
		entries  []Entry
		ratioMax float64
	}{
		"wordy": {appendMade(nil, 5000, wordy), 0.8}, "noisy": {appendMade(nil, 5000, noisy), 1},
		"echoing": {appendMade(nil, 5000, echoing), 1}, "mixed": {mixed, 0.95},
	} {
		for _, packing := range []Packing{Quick, Dense} {
			style := Style{Packing: packing, BlockBytes: blockBytes}
			without := sizeOf(t, style, c.entries)
			style.Learner = wordyLearner()
			if with := sizeOf(t, style, c.entries); with > without*c.ratioMax {
				t.Errorf("%s values take %v bytes with a book, and %v with packing %c alone", name, with, without, packing)
			}
		}
	}
}

func TestDamageToABookOrItsVersionIsNoticed(t *testing.T) {
	files := write(t, Style{Packing: Quick, BlockBytes: blockBytes, Learner: wordyLearner()}, appendMade(nil, 200, wordy))
	sound, err := disk.ReadFile(files, path)
	if must(t, errors.Join(err, readThrough(files))); !bytes.HasSuffix(sound, []byte(magic)) {
		t.Fatal("the table has no book")
	}
	if disktest.Flip(t, files, path, len(sound)-1000); !errors.Is(readThrough(files), disk.ErrDamaged) {
		t.Errorf("a flip in the book gave %v", readThrough(files))
	}
	must(t, disk.WriteFile(files, path, slices.Concat(sound[:len(sound)-len(magic)], []byte(booklessMagic))))
	if !errors.Is(readThrough(files), disk.ErrDamaged) {
		t.Errorf("the older version gave %v", readThrough(files))
	}
}

// A book packs both kinds at one ratio, so only the other packing shows that half of them deserve better.
func TestValuesThatAlternateInKindDoNotFoolTheTrials(t *testing.T) {
	for _, runBlocks := range []int{1, 4, 16, 50} {
		var entries []Entry
		for range 2000 / runBlocks {
			entries = appendMade(appendMade(entries, runBlocks*blockBytes/190, wordy), runBlocks*blockBytes/550, echoing)
		}
		for _, packing := range []Packing{Quick, Dense} {
			style := Style{Packing: packing, BlockBytes: blockBytes}
			without := sizeOf(t, style, entries)
			style.Learner = newWordyLearner() // that is not yet wary
			if with := sizeOf(t, style, entries); with > without {
				t.Errorf("runs of %d blocks take %v bytes with a book, and %v with packing %c alone", runBlocks, with, without, packing)
			}
		}
	}
}
