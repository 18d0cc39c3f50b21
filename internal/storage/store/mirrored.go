package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
)

// No peer has this member's small tables, so they are kept twice: once below the
// records and once above, and therefore never in the same file.
var sides = [2]byte{'a', 'z'}

func onSide(side byte, key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), side), key...)
}

// set gives a value to a key of a table that is kept twice.
func (b *Batch) set(key, value []byte) {
	for _, side := range sides {
		b.setOnce(onSide(side, key), value)
	}
}

// mirrored reads and repairs the tables that are kept twice.
type mirrored struct{ s *Store }

// get returns a copy of a key's value, or nil. It reads the other side if one has a hole there, and mends them if both have.
// So it never fails for a hole, and a damaged store can always be opened.
func (m *mirrored) get(key []byte) ([]byte, error) {
	for {
		for _, side := range sides {
			if value, err := m.s.tree.Get(onSide(side, key)); !IsHole(err) {
				return value, err
			}
		}
		if m.s.opts.ReadOnly { // it reads as it will once it is mended, as far as a store that only sends needs
			if key[0] == tableRosterLost {
				return codec.AppendUint(nil, uint64(1)), nil
			}
			return nil, nil
		}
		if _, err := m.mend(); err != nil {
			return nil, err
		}
	}
}

// Sides returns the files in which what is kept twice is staged, for an Ingest.
func Sides(path string) []string {
	return []string{path + "-" + string(sides[0]) + disk.TableSuffix, path + "-" + string(sides[1]) + disk.TableSuffix}
}

// stage writes entries, which are in order, to both of Sides(path).
func (m *mirrored) stage(path string, entries []sstable.Entry) error {
	group := disk.NewGroup(m.s.opts.FS)
	defer group.Abandon()
	for i, path := range Sides(path) {
		t, err := NewTableOn(group, path)
		if err != nil {
			return err
		}
		for _, e := range entries { // the writer remembers its first error, and Close returns it
			_ = t.writer.Add(sstable.Entry{Key: onSide(sides[i], e.Key), Value: e.Value, Whole: true})
		}
		if err := t.Close(); err != nil {
			return err
		}
	}
	return group.Commit()
}

// MendTables fills the holes on each side from the other, and reports whether there were any.
func (s *Store) MendTables() (mended bool, err error) { return s.mirrored.mend() }

func (m *mirrored) mend() (mended bool, err error) {
	for {
		var side byte
		var from, to []byte
		if !slices.ContainsFunc(m.s.tree.Holes(), func(h lsm.Hole) bool {
			for _, side = range sides {
				if from, to = within(h, side); from != nil {
					return true
				}
			}
			return false
		}) {
			return mended, nil
		}
		if err := m.mendSide(side, from, to); err != nil && !errors.Is(err, lsm.ErrMoreDamage) {
			return mended, err
		}
		mended = true
	}
}

// mendSide rewrites the keys between two on one side. Where the other side has a hole too,
// it keeps what is left of both.
func (m *mirrored) mendSide(side byte, from, to []byte) error {
	s := m.s
	s.ingesting.Lock() // what is written here would otherwise lie above a newer value that is being ingested
	defer s.ingesting.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	other, known := sides[0]+sides[1]-side, s.tree.Holes()
	mirror := func(key []byte) []byte { return onSide(key[0]-side+other, key[1:]) }
	left, _, err := m.leftOf(from, to)
	if err != nil {
		return err
	}
	copies, holes, err := m.leftOf(mirror(from), mirror(to))
	if err != nil {
		return err
	}
	for key := range left {
		if !overlap(holes, onSide(other, []byte(key)), onSide(other, []byte(key+"\x00"))) {
			left[key] = nil
		}
	}
	maps.Copy(left, copies)
	for _, e := range s.retirementsBetween(side, from, to) {
		left[string(e.Key)] = e.Value
	}
	var entries []sstable.Entry
	for key, value := range left {
		entries = append(entries, sstable.Entry{Key: onSide(side, []byte(key)), Value: value, Whole: true})
	}
	lostTwice := func(table byte) bool {
		first, end := later(mirror(from), []byte{other, table}), earlier(mirror(to), []byte{other, table + 1})
		return bytes.Compare(first, end) < 0 && overlap(holes, first, end)
	}
	if lostTwice(tableForgotten) || lostTwice(tableOrigin) || lostTwice(tableIncarnations) {
		for _, side := range sides {
			entries = append(entries, sstable.Entry{Key: []byte{side, tableForgotten}, Value: codec.AppendUint(nil, untilNextIncarnation), Whole: true})
		}
	}
	if lostTwice(tableEra) || lostTwice(tableDoubt) || lostTwice(tableIdempotency) {
		s.Idempotency.lostAt.Store(s.progress.Position)
		s.Idempotency.doubtEnds.Store(untilEraAfterNext)
		for _, side := range sides {
			entries = append(entries, sstable.Entry{Key: []byte{side, tableDoubt}, Value: codec.AppendUint(nil, untilEraAfterNext), Whole: true})
		}
	}
	if lostTwice(tableRosterLost) || lostTwice(tableRoster) {
		for _, side := range sides {
			entries = append(entries, sstable.Entry{Key: []byte{side, tableRosterLost}, Value: codec.AppendUint(nil, uint64(1)), Whole: true})
		}
	}
	return s.tree.Mend(lsm.Range{From: from, To: to}, entries, known)
}

// leftOf returns what can be read of the keys between two, without their side, and the tree's holes.
func (m *mirrored) leftOf(from, to []byte) (map[string][]byte, []lsm.Hole, error) {
	left, w := map[string][]byte{}, lenientWalk(m.s.tree)
	for w.Seek(from, to); w.Valid(); w.Next() {
		left[string(w.Key()[1:])] = bytes.Clone(w.Value())
	}
	return left, w.Holes(), w.Close()
}
