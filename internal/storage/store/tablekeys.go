package store

import (
	"bytes"

	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
)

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

// TableKeys returns the first keys in a range that a closed Table changes, up to a limit.
func TableKeys(files vfs.FS, path string, within Range, limit int) (keys []string, _ error) {
	table, err := sstable.Open(files, path)
	if err != nil {
		return nil, err
	}
	defer table.Close()
	var cursor sstable.Cursor
	cursor.Reset(table)
	stored := within.inTree()
	for ok := cursor.Seek(stored.From); ok && len(keys) < limit && bytes.Compare(cursor.Entry().Key, stored.To) < 0; ok = cursor.Next() {
		keys = append(keys, string(cursor.Entry().Key[1:]))
	}
	return keys, cursor.Err()
}
