package migrate

import (
	"bytes"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
)

// Reserved keys of release 1.x, whose records mean nothing now.
const oldRetireKey, oldLossKey = "\x00~retire", "\x00~loss"

// A tail is the edits of the log that the store had not flushed. The old program held them all in its memtables,
// so they are bounded by its memory budget, and not by the size of the store.
type tail struct {
	store *oldStore // whose clock the tail advances
	edits []tailEdit
	notes [][]byte // of the writes that may be retried
	// stranded has the first dots of the batches that follow a gap, and so are beyond the clock.
	stranded map[causal.Dot]bool
	// beyond has all the dots that are: those, and copies that are not stable.
	beyond []causal.Range
}

// A tailEdit is parsed again when its key's turn comes.
type tailEdit struct {
	key, encoded []byte
	batch        *oldBatch
	index        int
}

// replay takes the entry that follows the store's position.
func (t *tail) replay(e oldEntry) error {
	s := t.store
	if len(e.batch) > 0 {
		b, edits, err := parseOldBatch(e.batch)
		if err != nil {
			return err
		} else if b.first.Counter != s.last(b.first.Origin)+1 {
			return fmt.Errorf("the log's entry %d does not follow from the store: %w", e.position, disk.ErrDamaged)
		}
		t.add(b, edits, true)
		if b.first != b.original && b.first.Counter == 1 {
			s.copies = append(s.copies, stretch{b.first.Origin, b.original})
		}
		s.clock[b.first.Origin], s.hashes[b.first.Origin] = b.first.Counter+uint64(len(edits))-1, b.hash
	}
	if s.position = e.position; len(e.note) > 0 {
		t.notes = append(t.notes, bytes.Clone(e.note))
	}
	return nil
}

// strand takes the edits of any entry that the store lacks, and leaves the clock as it is.
func (t *tail) strand(e oldEntry) {
	if b, edits, err := parseOldBatch(e.batch); err == nil && !t.stranded[b.original] {
		if t.add(b, edits, false) > 0 {
			t.stranded[b.original] = true
			t.beyond = append(t.beyond, causal.Range{Origin: b.original.Origin, After: b.original.Counter - 1, Through: b.original.Counter - 1 + uint64(len(edits))})
		}
	}
}

// add returns how many of the edits are new. One may have come already, as itself or as a copy.
func (t *tail) add(b *oldBatch, edits [][]byte, delivered bool) (added int) {
	s := t.store
	for i, encoded := range edits {
		dot := causal.Dot{Origin: b.original.Origin, Counter: b.original.Counter + uint64(i)}
		if s.covers(dot) {
			continue
		}
		e := readOldEdit(codec.NewReader(encoded))
		t.edits, added = append(t.edits, tailEdit{e.key, encoded, b, i}), added+1
		switch {
		case delivered && string(e.key) == oldLossKey && !e.tombstone:
			s.losses = append(s.losses, loss{accepted: dot}) // of any keys, for all that is known here
		case delivered && string(e.key) == oldRetireKey:
			for _, m := range e.replaces {
				if s.clock.Covers(m.dot) {
					s.retired.Raise(m.dot)
				}
			}
		}
	}
	return added
}

func (t *tail) sort() {
	slices.SortFunc(t.edits, func(a, b tailEdit) int { return bytes.Compare(a.key, b.key) })
}

// applyTo adds the edit's version to its record, and returns what it removes.
func (te tailEdit) applyTo(record oldRecord) []removal {
	e, b := readOldEdit(codec.NewReader(te.encoded)), te.batch
	dot := causal.Dot{Origin: b.original.Origin, Counter: b.original.Counter + uint64(te.index)}
	record[dot] = oldVersion{
		Version: causal.Version{Dot: dot, Time: b.time, Author: b.author, Tombstone: e.tombstone, Value: e.value},
		mark:    markOf(b.hash, b.time),
	}
	return e.replaces
}

func (t *tail) bytes() (n int64) {
	for _, e := range t.edits {
		n += int64(len(e.encoded))
	}
	return n
}
