package store

import (
	"bytes"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
)

// This file reads the Tables that have been closed, whether or not they have been ingested.

// TableSpan returns how many records a closed Table changes, and the least range that has them all.
func TableSpan(files vfs.FS, path string) (Range, uint64, error) {
	table, err := sstable.Open(files, path)
	if err != nil {
		return Range{}, 0, err
	}
	defer table.Close()
	if table.Count() == 0 {
		return Range{}, 0, nil
	}
	from, to := table.Bounds()
	return Range{string(from[1:]), string(to[1:])}, table.Count(), nil
}

// A TableEntry is what a Table does to one record.
type TableEntry struct {
	Key    string
	change []byte // nil if it is wide, or was not asked for
}

// TableEntries returns the first entries that a closed Table has in a range, up to a limit. Unless changes is set,
// they have only their keys.
func TableEntries(files vfs.FS, path string, within Range, limit int, changes bool) (entries []TableEntry, _ error) {
	const changeBytesMax = 1 << 20
	table, err := sstable.Open(files, path)
	if err != nil {
		return nil, err
	}
	defer table.Close()
	var cursor sstable.Cursor
	cursor.Reset(table)
	stored, room := within.inTree(), changeBytesMax
	for ok := cursor.Seek(stored.From); ok && len(entries) < limit && room > 0; ok = cursor.Next() {
		e := cursor.Entry()
		if bytes.Compare(e.Key, stored.To) >= 0 {
			break
		}
		entry := TableEntry{Key: string(e.Key[1:])}
		if changes && !e.Long {
			entry.change, room = bytes.Clone(e.Value), room-len(e.Value)
		}
		entries = append(entries, entry)
	}
	return entries, cursor.Err()
}

// After returns the record that an entry will make of r. It reports false if either is wide, or cannot be read.
func (r Record) After(e TableEntry) (_ Record, known bool) {
	change, err := new(causal.Parser).Change(e.change)
	if e.change == nil || r.long != nil || err != nil {
		return Record{}, false
	}
	return Joined(r.narrow, &change), true
}

// Joined returns the record that a change makes of another. It shares the values of both.
func Joined(held causal.Record, c *causal.Change) Record {
	joined := held.Change().Clone()
	joined.Merge(c)
	return Record{narrow: joined.Record()}
}
