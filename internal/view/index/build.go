package index

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
)

// A build goes in steps, each of one moment. A step begins with a seek, which costs as much as a hundred documents,
// and no edit is followed until it ends. So it is as long as buildStepTime allows, unless a call is waiting.
const (
	buildStepMin, buildStepMax = 128, 4096
	buildStepTime              = 20 * time.Millisecond
	// buildLookKeys are checked between two looks at the clock, and take under a slice.
	buildLookKeys = 16
	// usualRecordBytes turns a range's bytes into an estimate of its keys.
	usualRecordBytes = 128
)

// build checks some keys against their documents, and reports whether there were any that it could try. The indexes must have
// reached the moment. Those that have been built go first, since queries count on them. Those that need the same keys next share one pass.
func (s *Set) build(now *kv.Moment) (worked bool) {
	p := s.nextPass(s.all(), true)
	if len(p.builders) == 0 {
		p = s.nextPass(s.all(), false)
	}
	return s.runPass(&p, now)
}

// runPass reports whether the pass had any keys that it could try.
func (s *Set) runPass(p *pass, now *kv.Moment) (worked bool) {
	if len(p.builders) == 0 || s.eng.Volume().Full() {
		return false
	}
	p.set, p.now, p.pace = s, now, s.db.Pace()
	if !s.eng.Options().Budget.Shared() {
		p.ahead = bundlesAhead
	}
	if p.previews() {
		p.pace = s.eng.Options().Budget.Scheduler().Copy()
	} else {
		s.unsynced.noteAll(now.Position)
	}
	p.run()
	return true
}

// nextPass chooses one among the indexes that have been built, or among those that have not.
func (s *Set) nextPass(indexes []*index, built bool) (p pass) {
	for _, ix := range indexes {
		switch table, keys, ok := ix.nextToCheck(s.round); {
		case !ok || ix.Built != built || len(p.builders) > 0 && table != p.table:
		case len(p.builders) == 0 || keys.From < p.keys.From:
			if len(p.builders) > 0 {
				keys.To = min(keys.To, p.keys.From) // where the others will join it
			}
			p = pass{table: table, keys: keys, builders: []builder{{ix: ix}}}
		case keys.From == p.keys.From:
			p.keys.To, p.builders = min(p.keys.To, keys.To), append(p.builders, builder{ix: ix})
		default:
			p.keys.To = min(p.keys.To, keys.From)
		}
	}
	return p
}

// nextToCheck returns the first range of keys that a build should try. If it returns a table too, only that table's keys need it.
func (ix *index) nextToCheck(retry time.Duration) (deltaTable, store.Range, bool) {
	if len(ix.Stale) > 0 {
		return ix.Stale[0].Table, ix.Stale[0].Keys[0], !ix.failed()
	}
	ranges := []store.Range(ix.Unchecked)
	if len(ix.unreadable) > 0 && time.Since(ix.triedAt) < retry {
		ranges = store.Subtract(ranges, ix.unreadable)
	}
	if len(ranges) == 0 {
		return deltaTable{}, store.Range{}, false
	}
	return deltaTable{}, ranges[0], !ix.failed()
}

// A pass is one step of a build. It walks the documents and each index's rows side by side, and writes only where they differ.
type pass struct {
	set      *Set
	now      *kv.Moment
	keys     store.Range
	builders []builder
	pace     budget.Pace
	// Unless table is zero, the pass checks only the keys that it lists. Those that are left are in listed.
	table  deltaTable
	listed []string
	count  uint64 // of the keys that it has checked

	// ahead is how many bundles may be parsed on other cores while the pass goes on.
	ahead int
	// The records that have been read, and are not yet in the indexes, are in sent and then in open. Both are empty after walk.
	sent []*bundle
	open *bundle
}

func (p *pass) sparse() bool { return p.table != deltaTable{} }

// previews reports whether the table has only been staged, so that the records lack its changes (staged.go).
func (p *pass) previews() bool { return p.table.Position == stagedPosition }

func (p *pass) run() {
	if p.sparse() && !p.previews() && !p.list() {
		return
	}
	for i := range p.builders {
		b := &p.builders[i]
		b.rows, b.end = new(lsm.Walk), appendRowKey(nil, p.keys.To)
		if from := appendRowKey(nil, p.keys.From); bytes.Compare(from, b.ix.lastRow) <= 0 { // a real walk sorts the memtable
			b.rows = b.ix.tree.Walk()
			b.rows.Seek(from, b.end)
			p.pace.Yield()
		}
	}
	checked, unreadable, cause := p.walk()
	for i := range p.builders {
		b := &p.builders[i]
		if !p.sparse() {
			b.dropRowsBefore(checked.To)
		}
		b.ix.commit()
		if err := cmp.Or(b.err, b.rows.Close()); err != nil {
			b.ix.fail(err)
			continue
		}
		if cause != nil {
			b.ix.triedAt, b.ix.metDamage = time.Now(), errors.Is(p.set.eng.Explain(cause), engine.ErrDamaged)
		}
		if p.sparse() { // a list is not kept for keys that must wait for a repair
			b.ix.uncheck(unreadable...)
			b.ix.dropStale(p.table, append(unlessEmpty(checked), unreadable...), p.count)
		} else {
			b.ix.Unchecked = store.Subtract(b.ix.Unchecked, unlessEmpty(checked))
		}
		b.ix.noteChecked(unreadable, p.now)
		_ = b.ix.makeRoom(p.set.ctx, p.set.memtableBytes(len(p.set.all()))) // it fails only as the set closes
	}
}

func unlessEmpty(keys store.Range) []store.Range {
	if keys.From >= keys.To {
		return nil
	}
	return []store.Range{keys}
}

// list reads a step's keys from the table, and reports whether it could. If not, all that the table may have are unchecked.
func (p *pass) list() (ok bool) {
	var err error
	p.listed, err = store.TableKeys(p.set.files, p.set.tablePath(p.table), p.keys, buildStepMax)
	if err != nil {
		for _, b := range p.builders {
			b.ix.uncheck(p.keys)
			b.ix.dropStale(p.table, []store.Range{p.keys}, 0)
		}
	} else if len(p.listed) > 0 {
		p.keys.To = only(p.listed[len(p.listed)-1]).To
	}
	return err == nil
}

// walk returns the keys that it has checked, and those after them that cannot be read, if any, with the reason.
func (p *pass) walk() (checked store.Range, unreadable []store.Range, cause error) {
	if p.previews() {
		return p.followStaged()
	}
	checked, unreadable, cause = p.read()
	if failed, err := p.checkWaiting(); err != nil {
		return p.failedAt(failed, err)
	}
	return checked, unreadable, cause
}

func (p *pass) failedAt(key string, cause error) (checked store.Range, unreadable []store.Range, _ error) {
	return store.Range{From: p.keys.From, To: key}, []store.Range{only(key)}, cause
}

// read is walk, but the last few of the keys that it calls checked may still be waiting.
func (p *pass) read() (checked store.Range, unreadable []store.Range, _ error) {
	records, began := p.now.Records(p.keys, false), time.Now()
	defer records.Close()
	checked = store.Range{From: p.keys.From, To: p.keys.From}
	for key, ok := p.next(records); ok; key, ok = p.next(records) {
		if failed, err := p.take(key, records); err != nil {
			return p.failedAt(failed, err)
		}
		if checked.To, p.count = only(key).To, p.count+1; p.count%buildLookKeys == 0 {
			if p.pace.Yield(); p.hasDoneEnough(began) {
				return checked, nil, nil
			}
		}
		if p.full() {
			return checked, nil, nil
		}
	}
	if records.Err() == nil || p.sparse() && len(p.listed) == 0 {
		return p.keys, nil, nil
	} else if p.sparse() {
		checked.To = p.listed[0]
	}
	rest := store.Range{From: checked.To, To: p.keys.To}
	if hole, met := store.HoleMet(records.Err()); met {
		if within, overlaps := hole.Within(rest); overlaps {
			rest = within
		} else if p.sparse() && hole.From < rest.From && checked.From < checked.To { // it has no listed key, and the next pass begins beyond it
			return checked, nil, nil
		}
	}
	return checked, []store.Range{rest}, records.Err()
}

// hasDoneEnough reports whether a step that began at some time should end.
func (p *pass) hasDoneEnough(began time.Time) bool {
	return p.count >= buildStepMin &&
		(p.count >= buildStepMax || p.set.awaited.Load() > 0 || time.Since(began) > buildStepTime)
}

// next returns the next key to check. The walk then stands at its record or, if it is a listed key that has none, beyond it.
func (p *pass) next(records *store.Records) (key string, ok bool) {
	if !p.sparse() {
		if p.count > 0 {
			records.Next()
		}
		if !records.Valid() {
			return "", false
		}
		return records.Key(), true
	}
	if p.listed = p.listed[min(p.count, 1):]; len(p.listed) == 0 {
		return "", false
	}
	key = p.listed[0]
	records.SkipTo(key)
	return key, records.Err() == nil
}

// full reports whether some index's memtable should be flushed.
func (p *pass) full() bool {
	limit := p.set.memtableBytes(len(p.set.all()))
	return slices.ContainsFunc(p.builders, func(b builder) bool { return b.ix.memtableBytes >= limit })
}

// take checks the key that next has returned, or leaves it waiting. An error may be that of an earlier key.
func (p *pass) take(key string, records *store.Records) (failed string, _ error) {
	var record store.Record // a listed key may have none
	if !p.sparse() || records.Valid() && string(records.PeekKey()) == key {
		record = records.Record()
	}
	if err := records.Err(); err != nil {
		record.Close()
		return key, err
	}
	if p.filling().add(key, record) {
		return p.send()
	}
	return "", nil
}

// give has the i-th builder take a record's row.
func (p *pass) give(i int, record *bundled, next *row) {
	b, key := &p.builders[i], record.key
	if p.sparse() {
		b.skipTo(key)
	}
	if b.add(key, next); !record.missing {
		b.ix.Documents++
	}
}

// A builder is one index's part of a pass.
type builder struct {
	ix   *index
	rows *lsm.Walk // as they were when the pass began
	end  []byte    // of those
	err  error
	// sought is the memory of a key to seek.
	sought []byte
}

func (b *builder) add(key string, next *row) {
	var old row
	if b.dropRowsBefore(key); b.rows.Valid() && string(b.rows.Key()[1:]) == key[len(document.Prefix):] {
		old = b.takeRow()
	}
	if b.err == nil && b.rows.Err() == nil {
		b.ix.replace(key, &old, next, 0)
	}
}

// skipTo passes over the rows up to a key, and leaves them as they are.
func (b *builder) skipTo(key string) {
	if b.rows.Valid() && string(b.rows.Key()[1:]) < key[len(document.Prefix):] {
		b.sought = appendRowKey(b.sought[:0], key)
		b.rows.Seek(b.sought, b.end)
	}
}

// dropRowsBefore removes the rows up to a key, whose records have gone.
func (b *builder) dropRowsBefore(key string) {
	for b.rows.Valid() && string(b.rows.Key()[1:]) < key[len(document.Prefix):] {
		gone := document.Prefix + string(b.rows.Key()[1:])
		old := b.takeRow()
		b.ix.replace(gone, &old, &row{}, 0)
	}
}

func (b *builder) takeRow() row {
	r, err := parseRow(b.rows.Value(), len(b.ix.Fields))
	b.err = cmp.Or(b.err, err)
	b.rows.Next()
	return r
}

// noteChecked brings the rest of the index up to what a pass has done.
func (ix *index) noteChecked(unreadable []store.Range, now *kv.Moment) {
	ix.unreadable = store.Intersect(store.Union(append(ix.unreadable, unreadable...)), ix.Unchecked)
	if ix.complete() {
		ix.Built = true
		ix.flush()
	} else if time.Since(ix.measuredAt) >= buildStepTime*10 {
		ix.measuredAt = time.Now()
		ix.progress = max(ix.progress, ix.shareChecked(now))
	}
	ix.publish()
}

// shareChecked stays below 1. A first build goes by the bytes of the records that have been flushed.
func (ix *index) shareChecked(now *kv.Moment) float64 {
	const steps = 1000
	all, left := now.Bytes(ix.keys)+1, ix.uncheckedBytes(now)+1
	if ix.Built {
		left = ix.keysToCheck(now) + 1
		all = left + int64(ix.Documents)
	}
	return math.Floor(steps*float64(max(all-left, 0))/float64(all)) / steps
}

func (ix *index) uncheckedBytes(now *kv.Moment) (bytes int64) {
	for _, keys := range ix.Unchecked {
		bytes += now.Bytes(keys)
	}
	return bytes
}

// keysToCheck estimates how many are left.
func (ix *index) keysToCheck(now *kv.Moment) int64 {
	return int64(ix.staleCount()) + ix.uncheckedBytes(now)/usualRecordBytes
}
