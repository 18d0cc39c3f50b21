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

// Close removes the load's own links to its tables. The next load removes any that this cannot.
func (l *Load) Close() {
	if l.table != nil {
		l.table.Abandon()
	}
	_ = disk.RemoveAll(l.db.Volume, l.db.path(loadDir))
}

// ingestKey makes an ingest's tables and its batch one step. The log first gives it the value ingestBegun,
// the tables then give it the encoded batch, and the batch deletes it.
var ingestKey, ingestBegun = []byte("\x00ingest"), []byte("?")

// Ingest is Commit for a load and a batch together. The load must have no kept key, and the batch no merge operand.
func (d *DB) Ingest(ctx context.Context, l *Load, b *Batch, publish func(position uint64)) error {
	notice, rest := &Batch{Changed: b.Changed, Reset: b.Reset, entries: slices.Clip(d.unlogged)}, &Batch{entries: slices.Clip(b.entries)}
	notice.Put(ingestKey, ingestBegun)
	rest.Delete(ingestKey)
	note, restNote := notice.encode(), rest.encode()
	err := errors.Join(l.endTable(), l.Put(ingestKey, restNote), l.endTable())
	if err := errors.Join(err, d.Flush(ctx), d.reserve(ctx, len(note)+len(restNote))); err != nil { // readers need not wait for this flush
		return err
	}
	return d.exclusively(ctx, func() error {
		// The notice is durable before the tables, so no watch misses them. The rest comes
		// after them, so only a disk that has the tables has been through the position that is published.
		d.unlogged = nil
		d.append(notice, note)
		err := d.Flush(d.ctx)
		if err == nil {
			err = d.Tree.Ingest(l.tables, d.Tree.Metadata())
		}
		if err != nil {
			d.stop(err) // nobody knows which the disk holds
			return err
		}
		publish(d.append(rest, restNote))
		return nil
	})
}

// finishIngest applies the batch of an ingest whose tables are all that a crash has left of it.
// If the kept keys have just been mended from the log, nothing shows whether the tables are there.
func (d *DB) finishIngest(mended bool) error {
	note, err := d.Tree.Get(ingestKey)
	if note == nil || err != nil {
		return err
	}
	b := new(Batch)
	if !bytes.Equal(note, ingestBegun) {
		if b, err = parseBatch(note); err != nil {
			return err
		}
	} else if b.Delete(ingestKey); mended {
		d.noteLoss(OthersLost)
	}
	d.unlogged = b.entries
	return d.reapply(d.unloggedChanges(), d.Position())
}

// unloggedChanges leaves out the deletion of ingestKey, which must outlast any flush that comes before they are logged.
func (d *DB) unloggedChanges() []sstable.Entry { return d.unlogged[:max(len(d.unlogged), 1)-1] }
