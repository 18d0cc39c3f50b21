package store

import (
	"context"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
)

// A Table is a file of changes being staged outside the store, for Ingest.
type Table struct {
	writer     *sstable.Writer
	key, value []byte
}

// NewTable starts a table at path, which must be on the store's file system.
func (s *Store) NewTable(path string) (*Table, error) {
	writer, err := sstable.Create(s.opts.FS, path, lsm.BaseStyle)
	if err != nil {
		return nil, err
	}
	return &Table{writer: writer}, nil
}

// Change stages a change to a record. Keys must come in increasing order.
func (t *Table) Change(key string, c causal.Change) error {
	t.key, t.value = appendRecordKey(t.key[:0], key), c.Append(t.value[:0])
	return t.writer.Add(sstable.Entry{Key: t.key, Value: t.value})
}

// Close finishes and syncs the table.
func (t *Table) Close() error { return t.writer.Close() }

// Ingest links tables into the store, raises its progress to p,
// and adds pending removals, all in one durable step (R9). The tables must not
// overlap, and scratch is a free path beside them. No batch may be committed
// meanwhile.
func (s *Store) Ingest(ctx context.Context, tables []string, scratch string, p Progress, pending map[causal.Dot]causal.Pending) error {
	t, err := s.NewTable(scratch)
	if err != nil {
		return err
	}
	// The writer remembers its first error, and Close returns it.
	for _, d := range slices.SortedFunc(maps.Keys(pending), causal.Dot.Compare) {
		_ = t.writer.Add(sstable.Entry{Key: dotKey(tablePending, d), Value: pendingValue(pending[d]), Whole: true})
	}
	if err := t.Close(); err != nil {
		return err
	}
	// A flush that began meanwhile would land later, with the clock as it was before.
	_, err = s.beginFlush(ctx, func(earlier lsm.Flush) error {
		// An ingest could otherwise outlive, in a crash, writes that came before it.
		if err := s.tree.Await(ctx, earlier); err != nil {
			return err
		}
		raised := s.Progress()
		raised.raise(p.Position, p.Clock.Entries(), p.Watermark.Entries(), p.Copies)
		if err := s.tree.Ingest(append(slices.Clip(tables), scratch), raised.append(nil)); err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.progress = raised
		return nil
	})
	return err
}
