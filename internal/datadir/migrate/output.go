package migrate

import (
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/transfer"
)

const (
	// storeMemory is for the small tables alone: records go straight to files.
	storeMemory = 32 << 20
	// tableBytes is about what a compaction would write to one file.
	tableBytes = 32 << 20
	// stagingDir is in the new store's folder until its tables have been linked.
	stagingDir = "staging"
)

// An output is the new store. It is a sink.
type output struct {
	ctx   context.Context
	files vfs.FS
	dir   string
	store *store.Store
	// The settled records are dated by the watermark, so that no state delta has to read them.
	settled, unsettled tableRun
}

// A tableRun is staged tables whose keys rise.
type tableRun struct {
	paths []string
	open  *store.Table
	bytes int // in that
}

// build writes the source as a store in a folder that does not exist yet, and returns how many records that has.
func (s *source) build(ctx context.Context, dir string, report func(records int64)) (records int64, err error) {
	out := &output{ctx: ctx, files: s.files, dir: dir}
	if out.store, err = store.Open(store.Options{FS: s.files, Dir: dir, Memory: storeMemory, Format: format.At(format.Previous)}); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, out.settled.close(), out.unsettled.close(), out.store.Close()) }()
	if err := disk.MakeDir(s.files, out.staged()); err != nil {
		return 0, err
	}
	if s.only != nil {
		records, err = s.convert(ctx, rangeSink{out, s.only}, report)
	} else if records, err = s.convert(ctx, out, report); err == nil {
		err = s.copyLocalTables(out)
	}
	if err != nil {
		return 0, err
	}
	return records, out.finish(s)
}

func (o *output) staged(name ...string) string {
	return o.files.PathJoin(append([]string{o.dir, stagingDir}, name...)...)
}

func (o *output) put(key string, c causal.Change, settled, more bool) (err error) {
	run := &o.unsettled
	if settled {
		run = &o.settled
	}
	if run.open == nil {
		path := o.staged(fmt.Sprint(len(o.settled.paths)+len(o.unsettled.paths), disk.TableSuffix))
		if run.open, err = o.store.NewTable(path); err != nil {
			return err
		}
		run.paths = append(run.paths, path)
	}
	if err := run.open.ChangeSome(key, &c, more); err != nil {
		return err
	}
	if run.bytes += storedBytes(key, c); run.bytes >= tableBytes && !more {
		return run.close()
	}
	return nil
}

func (run *tableRun) close() (err error) {
	if run.open != nil {
		err = run.open.Close()
	}
	run.open, run.bytes = nil, 0
	return err
}

// storedBytes is a little more than a record takes in a table.
func storedBytes(key string, c causal.Change) int {
	const entryBytes, versionBytes, countBytes = 4, 24, 32
	n := entryBytes + len(key) + c.Bans.Size() + countBytes*(len(c.Sums)+len(c.Offsets))
	for i := range c.Adds {
		n += versionBytes + len(c.Adds[i].Author) + len(c.Adds[i].Cut) + len(c.Adds[i].Value)
	}
	return n
}

func (o *output) enqueue(d causal.Dot, key string) error {
	return o.commit(func(b *store.Batch) { b.Enqueue(d, key) })
}

func (o *output) recheck(key string, awaited causal.DotSet) error {
	return o.commit(func(b *store.Batch) { b.Change(transfer.Recheck(key, awaited)) })
}

// commit applies a batch, once the store has room for it.
func (o *output) commit(fill func(*store.Batch)) error {
	if _, stalled := o.store.WriteStall(); stalled {
		if err := o.store.Flush(o.ctx); err != nil {
			return err
		}
	}
	b := o.store.NewBatch()
	fill(b)
	b.Commit(0)
	return nil
}

// finish links the tables, and gives the store the source's clock.
func (o *output) finish(s *source) error {
	if err := errors.Join(o.settled.close(), o.unsettled.close()); err != nil {
		return err
	}
	if s.salvaging { // which compares whole clocks, and must find no edit that the old program did not make
		s.clock.Join(s.retired)
	}
	stable := s.watermark.Clone()
	stable.Join(s.retired)
	stable.Meet(s.clock)
	// The origins have no lives, and so stamp zero: release 1.x let an origin's times fall.
	first, second := store.Progress{Clock: stable, Watermark: stable, Hashes: store.Hashes{}},
		store.Progress{Position: s.position, Clock: s.clock.Clone(), Hashes: s.hashes}
	for origin, n := range stable {
		if n == s.clock[origin] {
			first.Hashes[origin] = s.hashes[origin]
		}
	}
	if !s.salvaging {
		if err := errors.Join(o.retireAgain(s.retired, &second), o.beginGeneration(s.events.generation(), &second)); err != nil {
			return err
		}
	}
	if err := o.store.Ingest(o.ctx, o.settled.paths, o.staged("first"), first); err != nil {
		return err
	}
	if err := o.store.Ingest(o.ctx, o.unsettled.paths, o.staged("second"), second); err != nil {
		return err
	}
	return disk.RemoveAll(o.files, o.staged())
}

// retireAgain keeps the retired origins out of the clock by one retirement, and out of contexts by a baseline that covers that.
func (o *output) retireAgain(retired causal.Clock, p *store.Progress) error {
	if len(retired) == 0 {
		return nil
	}
	origin := causal.NewOrigin(replica.Migrator, xxhash.Sum64(retired.Append(nil)))
	retirement := causal.Retirement{By: causal.Dot{Origin: origin, Counter: 1}}
	for _, end := range retired.Dots() {
		retirement.Ends = append(retirement.Ends, causal.Dropped{Dot: end})
	}
	// A member that was migrated with fewer retired origins makes a baseline with a lower number, which the others pass over.
	name := causal.BaselineName{Dot: causal.Dot{Origin: origin, Counter: 2}, Number: uint32(len(retired))}
	edit := (&causal.Baseline{Name: name, Clock: causal.Clock{origin: 1}}).Edit()
	p.Retiring, p.Clock[origin] = []causal.Retirement{retirement}, name.Counter
	return o.putReserved(edit.Key, name.Dot, edit.Value)
}

// beginGeneration declares the first, by an edit that all members which can link have made alike, and which is therefore stable.
func (o *output) beginGeneration(generation uint64, p *store.Progress) error {
	if generation == 0 {
		return nil
	}
	key, value := roster.Fact{Salvaged: &roster.Salvage{Epoch: causal.Epoch{Generation: generation}}}.Record()
	dot := causal.Dot{Origin: causal.NewOrigin(replica.Migrator, xxhash.Sum64(value)), Counter: 1}
	p.Clock[dot.Origin], p.Watermark = dot.Counter, causal.Clock{dot.Origin: dot.Counter}
	return o.putReserved(key, dot, value)
}

// putReserved gives a record a table of its own, since its key is out of order.
func (o *output) putReserved(key string, dot causal.Dot, value []byte) error {
	err := o.put(key, causal.Change{Adds: []causal.Version{{Dot: dot, Value: value}}}, false, false)
	return errors.Join(err, o.unsettled.close())
}

// A tally is a sink that only counts bytes.
type tally struct {
	bytes int64
	begun bool // the next piece is of the same record, whose header is stored once
}

func (t *tally) put(key string, c causal.Change, _, more bool) error {
	if t.begun {
		key, c.Header = "", causal.Header{}
	}
	t.begun = more
	t.bytes += int64(storedBytes(key, c))
	return nil
}

func (t *tally) enqueue(_ causal.Dot, key string) error {
	return t.put(key, causal.Change{}, false, false)
}

func (t *tally) recheck(key string, _ causal.DotSet) error {
	return t.put(key, causal.Change{}, false, false)
}
