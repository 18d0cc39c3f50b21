package store

import (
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

// A TableReader goes through a closed Table in the order of its keys. It must be closed.
type TableReader struct {
	table  *sstable.Table
	cursor sstable.Cursor
	valid  bool
}

// OpenTable returns a reader that stands at the first key at or after from.
func OpenTable(files vfs.FS, path, from string) (*TableReader, error) {
	table, err := sstable.Open(files, path)
	if err != nil {
		return nil, err
	}
	r := &TableReader{table: table}
	r.cursor.Reset(table)
	r.valid = r.cursor.Seek(appendRecordKey(nil, from))
	return r, nil
}

// Within reports whether the reader stands at a key of a range, which must not begin after that key.
func (r *TableReader) Within(keys Range) bool {
	return r.valid && (keys.To == "" || string(r.cursor.Entry().Key[1:]) < keys.To)
}

// Key returns the current key.
func (r *TableReader) Key() string { return string(r.cursor.Entry().Key[1:]) }

// Change returns what the table does to the current record, encoded, or nil if that is wide.
// It lasts until the reader moves.
func (r *TableReader) Change() []byte {
	if e := r.cursor.Entry(); !e.Long && len(e.Value) > 0 {
		return e.Value
	}
	return nil
}

// Next moves to the next key.
func (r *TableReader) Next() { r.valid = r.cursor.Next() }

// Err returns the error that ended the reader early, if one did.
func (r *TableReader) Err() error { return r.cursor.Err() }

// Close releases the file.
func (r *TableReader) Close() { _ = r.table.Close() } // it was only read

// TableKeys returns the first keys that a closed Table has in a range, up to a limit.
func TableKeys(files vfs.FS, path string, within Range, limit int) (keys []string, _ error) {
	r, err := OpenTable(files, path, within.From)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	for ; r.Within(within) && len(keys) < limit; r.Next() {
		keys = append(keys, r.Key())
	}
	return keys, r.Err()
}

// Joined returns the record that a change makes of another. It shares the values of both.
func Joined(held causal.Record, c *causal.Change) Record {
	joined := held.Change().Clone()
	joined.Merge(c)
	return Record{narrow: joined.Record()}
}
