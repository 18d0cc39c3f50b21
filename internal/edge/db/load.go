package db

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
)

// loadTableBytes lets a compaction give back a load's space a piece at a time.
const loadTableBytes = 8 << 20

// A Load is changes that are too many for the log. They are written to tables, which Ingest lays over the tree. There is one at a time.
type Load struct {
	db     *DB
	tables []string
	table  *sstable.Writer // the last, while it is being written
}

// NewLoad returns an empty load, which must be closed.
func (d *DB) NewLoad() (*Load, error) {
	return &Load{db: d}, errors.Join(disk.RemoveAll(d.Volume, d.path(loadDir)), disk.MakeDir(d.Volume, d.path(loadDir)))
}

// Put is as a Batch's, but keys must come in rising order, and an empty value deletes. It keeps neither.
func (l *Load) Put(key, value []byte) (err error) {
	if l.table == nil {
		files, style := disk.Impatient(l.db.Volume), lsm.BaseStyle
		style.Filtered = true
		l.tables = append(l.tables, files.PathJoin(l.db.path(loadDir), fmt.Sprint(len(l.tables), disk.TableSuffix)))
		if l.table, err = sstable.Create(files, l.tables[len(l.tables)-1], style); err != nil {
			return err
		}
	}
	if err := l.table.Add(sstable.Entry{Key: key, Value: value, Whole: true}); err != nil || l.table.Size() < loadTableBytes {
		return err
	}
	return l.endTable()
}

func (l *Load) endTable() error {
	table := l.table
	if l.table = nil; table == nil {
		return nil
	}
	return table.Close()
}

// addBatch lays a batch that has no merge operand over the load, as one more table.
func (l *Load) addBatch(b *Batch) error {
	entries, err := slices.Clone(b.entries), l.endTable()
	slices.Reverse(entries) // so that the last entry of a key is the one that stays
	slices.SortStableFunc(entries, func(a, b sstable.Entry) int { return bytes.Compare(a.Key, b.Key) })
	for _, e := range slices.CompactFunc(entries, func(a, b sstable.Entry) bool { return bytes.Equal(a.Key, b.Key) }) {
		if err == nil {
			err = l.Put(e.Key, e.Value)
		}
	}
	return errors.Join(err, l.endTable())
}

// Close removes the load's own links to its tables. The next load removes any that this cannot.
func (l *Load) Close() {
	if l.table != nil {
		l.table.Abandon()
	}
	_ = disk.RemoveAll(l.db.Volume, l.db.path(loadDir))
}

// Ingest is Commit for a load and a batch together. The batch must have no merge operand.
func (d *DB) Ingest(ctx context.Context, l *Load, b *Batch, publish func(position uint64)) error {
	notice, empty := &Batch{Changed: b.Changed, Reset: b.Reset}, new(Batch)
	note := notice.encode()
	if err := errors.Join(l.addBatch(b), d.Flush(ctx), d.reserve(ctx, len(note))); err != nil { // readers need not wait for this flush
		return err
	}
	return d.exclusively(ctx, func() error {
		// The notice is durable before the tables, so no watch misses them. The empty batch comes
		// after them, so only a disk that has the tables has been through the position that is published.
		d.append(notice, note)
		err := d.Flush(d.ctx)
		if err == nil {
			err = d.Tree.Ingest(l.tables, d.Tree.Metadata())
		}
		if err != nil {
			d.stop(err) // nobody knows which the disk holds
			return err
		}
		publish(d.append(empty, empty.encode()))
		return nil
	})
}
