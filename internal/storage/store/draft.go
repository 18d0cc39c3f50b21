package store

import (
	"context"
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
)

// A Draft is the new records of some damaged ranges, as they are put together outside the store.
// It must be closed. One goroutine at a time may use it.
type Draft struct {
	store  *Store
	dir    string
	ranges []Range
	tables *lsm.Draft
	joins  int
	// at is the store's frontier, which covers every copy.
	at *causal.Frontier
}

// NewDraft returns a draft in which some ranges, which are in order, have no records.
// It writes in dir, an empty folder on the store's file system that the caller removes.
func (s *Store) NewDraft(dir string, ranges []Range) *Draft {
	return &Draft{store: s, dir: dir, ranges: ranges, tables: s.tree.NewDraft(dir), at: s.Frontier()}
}

// HasEnded is that of the store's frontier, when the draft was begun.
func (d *Draft) HasEnded(o causal.Origin) bool { return d.at.HasEnded(o) }

// Close lets go of the draft's files.
func (d *Draft) Close() { d.tables.Close() }

// Change applies c to a record of the draft's ranges.
func (d *Draft) Change(key string, c causal.Change) error {
	var b Batch
	b.Change(key, c)
	return d.tables.Apply(b.entries)
}

// Join joins the draft, whose records are at one clock, with a Table of every
// record of its ranges at another. That table's other records are ignored.
func (d *Draft) Join(have causal.Clock, path string, copied causal.Clock) error {
	source := d.store.tree.NewDraft(d.dir)
	defer source.Close()
	if err := source.AddTable(path); err != nil {
		return err
	}
	d.joins++
	path = d.store.opts.FS.PathJoin(d.dir, fmt.Sprint("join-", d.joins, disk.TableSuffix))
	out, err := d.store.NewTable(path)
	if err != nil {
		return err
	}
	j := join{have: have, copied: copied, ended: d.HasEnded, out: out}
	mine, theirs := d.store.walk(d.tables.Walk(), ""), d.store.walk(source.Walk(), "")
	for i := 0; i < len(d.ranges) && err == nil; i++ {
		err = j.joinRange(d.ranges[i], mine, theirs)
	}
	if err := errors.Join(err, mine.Close(), theirs.Close(), out.Close()); err != nil {
		return err
	}
	return d.tables.AddTable(path)
}

// A join writes the changes that bring records at one clock up to their join with those of a copy.
type join struct {
	have, copied causal.Clock
	ended        func(causal.Origin) bool
	out          *Table
}

func (j join) joinRange(keys Range, mine, theirs *Records) error {
	mine.SkipTo(keys.From)
	theirs.SkipTo(keys.From)
	for {
		inMine, inTheirs := mine.Valid() && keys.Holds(mine.Key()), theirs.Valid() && keys.Holds(theirs.Key())
		if inMine && inTheirs {
			inMine, inTheirs = mine.Key() <= theirs.Key(), theirs.Key() <= mine.Key()
		} else if !inMine && !inTheirs {
			return nil
		}
		var key string
		var held, sent Record
		if inMine {
			key, held = mine.Key(), mine.Peek()
		}
		if inTheirs {
			key, sent = theirs.Key(), theirs.Peek()
		}
		if err := j.joinRecord(key, held.Cursor(), sent.Cursor()); err != nil {
			return err
		}
		if inMine {
			mine.Next()
		}
		if inTheirs {
			theirs.Next()
		}
	}
}

// joinRecord holds only a page of each record at a time.
func (j join) joinRecord(key string, held, sent Cursor) error {
	have, copied := causal.Cover{Clock: j.have}, causal.Cover{Clock: j.copied}
	sent.Header = sent.Header.Reconciled(held.Header.Sums, have, copied, j.ended)
	for more := true; more; sent.Header = sent.Header.ForLaterPiece() {
		page := sent.Page(Limit{Bytes: pieceBytes, Values: func(d causal.Dot) bool { return !j.have.Covers(d) }})
		rest := causal.NewDelta(key, page, have)
		if more = sent.Valid(); more {
			rest.Through = page.Last()
		}
		for split := true; split; {
			page, piece := held.Page(Limit{Through: rest.Through, Bytes: pieceBytes}), rest
			if split = held.Before(rest.Last()); split {
				piece, rest = rest.SplitAfter(page.Last())
			}
			if err := j.out.ChangeSome(key, new(piece.Join(page, have, copied)), split || more); err != nil {
				return err
			}
		}
	}
	return nil
}

// Replace gives a draft's ranges its records, ends their holes and raises the watermark, all in one durable step.
// The draft must be at the store's clock, or else be meant to lose what it lacks. No batch may be committed meanwhile.
func (d *Draft) Replace(ctx context.Context, watermark causal.Clock) error {
	if err := d.tables.Spill(); err != nil {
		return err
	}
	var ranges []lsm.Range
	for _, r := range d.ranges {
		ranges = append(ranges, r.inTree())
	}
	s := d.store
	link := func(metadata []byte) error { return s.tree.Replace(ranges, d.tables.Paths(), metadata) }
	return s.ingest(ctx, link, nil, func(p *Progress) { p.raise(0, watermark.Entries()) })
}

// Ranges returns the keys that the draft is of.
func (d *Draft) Ranges() []Range { return d.ranges }
