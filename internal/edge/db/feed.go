package db

import (
	"errors"

	"depotledger.example/depot/internal/storage/wal"
)

// A Feed reads what batches have said to watches. It is a cursor into the log, so a slow one costs no memory.
type Feed struct {
	db     *DB
	cursor *wal.Cursor
}

// FeedAfter returns a feed of the batches after a position.
func (d *DB) FeedAfter(position uint64) *Feed { return &Feed{d, d.log.From(position + 1)} }

// Position returns that of the last batch that has been read.
func (f *Feed) Position() uint64 { return f.cursor.Position() - 1 }

// Next reads a few batches, within View. If the log no longer has them, it reports a reset and skips to the end.
func (f *Feed) Next() (changed []string, reset bool, err error) {
	entries, err := f.cursor.Next()
	if errors.Is(err, wal.ErrDropped) {
		f.cursor = f.db.log.From(f.db.log.Head() + 1)
		return nil, true, nil
	}
	for _, entry := range entries {
		if b, lost := parseBatch(entry.Note); lost != nil || b.Reset {
			reset = true
		} else {
			changed = append(changed, b.Changed...)
		}
	}
	return changed, reset, err
}
