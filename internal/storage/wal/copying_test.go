package wal

import (
	"bytes"
	"slices"
	"testing"

	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

// packerFrom returns one whose codebook lists an origin, counted from an edit.
func packerFrom(t *testing.T, counter uint64) *packed.Packer {
	p := packed.NewPacker(new(packed.Codebook))
	for range 8 {
		_, _, err := p.Pack(nil, entry(other, counter).Batch)
		must(t, err)
	}
	p.Extend()
	return p
}

func TestTheLogTakesTheCodebookThatMostBatchesComeWith(t *testing.T) {
	const edits, syncEvery = 6000, 50
	files, first, second := disktest.New(), packerFrom(t, 7), packerFrom(t, 5000)
	l := open(t, options(files, 4<<20)) // in several files
	for counter := uint64(1); counter <= edits; counter++ {
		e, p := entry(other, counter), first
		if counter > edits/2 != (counter%7 == 0) { // a minority lags, or is ahead
			p = second
		}
		if counter%10 != 0 {
			var err error
			e.Packed, e.Follows, err = p.Pack(nil, e.Batch)
			e.Book = p.Codebook()
			must(t, err)
		}
		if l.Append(e); counter%syncEvery == 0 {
			must(t, l.Sync(t.Context(), l.Head()))
		}
	}

	l = open(t, options(files.Crash(0, 0), 4<<20))
	if got := counters(t, l.From(1))[other]; !slices.Equal(got, span1(edits)) {
		t.Fatalf("it reads back %d edits", len(got))
	}
	s, read := l.Select(hadNothing), 0
	s.Want(other, 0, Endless)
	for more := true; more; {
		entries, again, err := s.Next(1 << 20)
		must(t, err)
		more, read = again, read+len(entries)
		for _, e := range entries {
			if plain, err := e.Book.Unpack(nil, e.Packed, e.Follows); err != nil || !bytes.Equal(plain, e.Batch) {
				t.Fatalf("the packed form of %s is of another batch: %v", e.First, err)
			}
			want := first
			if e.First.Counter > edits/2 {
				want = second
			}
			if settled := (e.First.Counter-1)%(edits/2) > 500; settled && e.Book.ID() != want.Codebook().ID() {
				t.Fatalf("%s is stored with another codebook than most came with", e.First)
			}
		}
	}
	if read != edits {
		t.Errorf("a selection gave %d edits of %d", read, edits)
	}
}
