package store

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/wide"
)

// A Table is a file of changes being staged outside the store, for Ingest.
type Table struct {
	writer     *sstable.Writer
	key, value []byte
	wide       *wide.Writer // of key, while more of its change may come
	whole      bool         // each change is all of its record, and hides what the store has
}

// NewTable starts a table at path, which must be on the store's file system.
func (s *Store) NewTable(path string) (*Table, error) { return NewTableOn(s.opts.FS, path) }

// NewTableOn is Store.NewTable through another handle on that file system, such as one that does not wait for room.
func NewTableOn(files vfs.FS, path string) (*Table, error) {
	style := lsm.BaseStyle
	style.Words = new(sstable.Vocabulary)
	writer, err := sstable.Create(files, path, style)
	if err != nil {
		return nil, err
	}
	return &Table{writer: writer}, nil
}

// Change stages a change to a record. Keys must come in increasing order.
func (t *Table) Change(key string, c causal.Change) error { return t.ChangeSome(key, &c, false) }

// ChangeSome is Change for some of a record's dots. If more is set, the next call is for higher ones.
func (t *Table) ChangeSome(key string, c *causal.Change, more bool) error {
	if t.wide == nil {
		if c.Empty() && t.whole {
			return t.writer.Add(sstable.Entry{Key: appendRecordKey(t.key[:0], key), Whole: true})
		} else if c.Empty() {
			return nil
		}
		t.key, t.value = appendRecordKey(t.key[:0], key), c.Append(t.value[:0])
		if !more && len(t.value) <= wide.NarrowBytesMax {
			return t.writer.Add(sstable.Entry{Key: t.key, Value: t.value, Whole: t.whole})
		}
		t.wide = &wide.Writer{Out: t.writer.Long(t.key)}
	} else {
		c = &causal.Change{Adds: c.Adds, Removes: c.Removes, Cuts: c.Cuts} // a later piece only repeats some of the first's header
	}
	if err := t.wide.Add(*c); err != nil || more {
		return err
	}
	return t.endWide()
}

func (t *Table) endWide() error {
	if t.wide == nil {
		return nil
	}
	narrow, err := t.wide.Close()
	if t.wide = nil; err != nil {
		return err
	}
	return t.writer.Add(sstable.Entry{Key: t.key, Value: narrow, Long: narrow == nil, Whole: t.whole})
}

// Close finishes and syncs the table.
func (t *Table) Close() error { return errors.Join(t.endWide(), t.writer.Close()) }

// ErrUnwritten says that an Ingest has changed nothing, because one of its tables was damaged.
var ErrUnwritten = lsm.ErrUnwritten

// Ingest links tables into the store, raises its progress to p,
// and adds holes, all in one durable step (R9). The tables are in the order of
// their keys, and scratch begins the names of free paths beside them. No batch may be committed
// meanwhile. p.Retiring has the retirements that the store comes to cover.
// Their origins stay out of the clock, unless they are in one of the two clocks.
func (s *Store) Ingest(ctx context.Context, tables []string, scratch string, p Progress, holes ...Range) error {
	var entries []sstable.Entry
	for _, r := range p.Retiring {
		entries = append(entries, retirementEntry(r))
	}
	slices.SortFunc(entries, func(a, b sstable.Entry) int { return bytes.Compare(a.Key, b.Key) })
	if err := s.mirrored.stage(scratch, entries); err != nil {
		return err
	}
	tables = slices.Concat(tables, Sides(scratch))
	for _, h := range holes {
		s.tree.AddHole(h.inTree(), errStagedUnread)
	}
	link := func(metadata []byte) error { return s.tree.Ingest(tables, metadata) }
	return s.ingest(ctx, link, p.Retiring, func(raised *Progress) {
		for o := range p.Clock.Beyond(raised.Clock) {
			raised.Hashes[o] = p.Hashes[o]
			raised.Lives.Extend(o, p.Lives[o])
		}
		raised.Clock.Join(p.Clock)
		raised.raise(p.Position, p.Watermark.Entries())
	})
}

// ingest changes the progress in the one durable step that link makes.
func (s *Store) ingest(ctx context.Context, link func(metadata []byte) error, retirements []causal.Retirement, change func(*Progress)) error {
	s.ingesting.Lock()
	defer s.ingesting.Unlock()
	defer s.beginUnbatched()()
	// A flush that began meanwhile would be installed later, with the clock as it was before.
	_, err := s.beginFlush(ctx, func(earlier lsm.Flush) error {
		// An ingest could otherwise outlive, in a crash, writes that came before it.
		if err := s.tree.Await(ctx, earlier); err != nil {
			return err
		}
		raised := s.Progress()
		raised.RosterDigest = 0 // the tables may change the roster
		change(&raised)
		raised.retire(retirements)
		if err := link(raised.append(nil)); err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.heads.drain()
		s.progress = raised
		s.publishWatermark()
		s.retirements.Store(s.Retirements().With(retirements...))
		return nil
	})
	return err
}
