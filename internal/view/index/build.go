package index

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/dictionary"
)

// A build goes in steps, each of one moment. A step begins with a seek, which costs as much as a hundred documents,
// and no edit is followed until it ends. So it is as long as buildStepTime allows, unless a call is waiting.
const (
	buildStepMin, buildStepMax = 128, 4096
	buildStepTime              = 20 * time.Millisecond
)

// build checks some of the unchecked keys against their documents, and reports whether there were any that it could try.
// The indexes must have reached the moment. Those that need the same keys next share one pass.
func (s *Set) build(now *kv.Moment) (worked bool) {
	var p pass
	for _, ix := range s.all() {
		switch keys, ok := ix.nextUnchecked(s.round); {
		case !ok:
		case len(p.builders) == 0 || keys.From < p.keys.From:
			if len(p.builders) > 0 {
				keys.To = min(keys.To, p.keys.From) // where the others will join it
			}
			p = pass{keys: keys, builders: []builder{{ix: ix}}}
		case keys.From == p.keys.From:
			p.keys.To, p.builders = min(p.keys.To, keys.To), append(p.builders, builder{ix: ix})
		default:
			p.keys.To = min(p.keys.To, keys.From)
		}
	}
	if len(p.builders) == 0 || s.eng.Volume().Full() {
		return false
	}
	p.set, p.now = s, now
	p.run(&budget.Task{Budget: s.eng.Options().Budget, Priority: budget.Repair})
	return true
}

// nextUnchecked returns the first range of keys that a build should try.
func (ix *index) nextUnchecked(retry time.Duration) (store.Range, bool) {
	ranges := []store.Range(ix.Unchecked)
	if len(ix.unreadable) > 0 && time.Since(ix.triedAt) < retry {
		ranges = store.Subtract(ranges, ix.unreadable)
	}
	if len(ranges) == 0 || ix.failed() {
		return store.Range{}, false
	}
	return ranges[0], true
}

// A pass is one step of a build. It walks the documents and each index's rows side by side, and writes only where they differ.
type pass struct {
	set      *Set
	now      *kv.Moment
	keys     store.Range
	builders []builder

	// These stand for the version in hand.
	stored causal.Edit
	edit   edit
}

func (p *pass) run(task *budget.Task) {
	for i := range p.builders {
		b := &p.builders[i]
		b.rows = b.ix.tree.Walk()
		b.rows.Seek(appendRowKey(nil, p.keys.From), appendRowKey(nil, p.keys.To))
	}
	checked, unreadable, cause := p.walk(task)
	for i := range p.builders {
		b := &p.builders[i]
		b.dropRowsBefore(checked.To)
		if err := cmp.Or(b.err, b.rows.Close()); err != nil {
			b.ix.fail(err)
			continue
		}
		if cause != nil {
			b.ix.triedAt, b.ix.metDamage = time.Now(), errors.Is(p.set.eng.Explain(cause), engine.ErrDamaged)
		}
		b.ix.noteChecked(checked, unreadable, p.now)
		if len(b.ix.Unchecked) == 0 {
			b.ix.flush()
		}
		_ = b.ix.makeRoom(p.set.ctx, p.set.memtableBytes(len(p.set.all()))) // it fails only as the set closes
	}
}

// walk returns the keys that it has checked, and those after them that cannot be read, if any, with the reason.
func (p *pass) walk(task *budget.Task) (checked store.Range, unreadable []store.Range, _ error) {
	records, began := p.now.Records(p.keys, false), time.Now()
	defer records.Close()
	checked = store.Range{From: p.keys.From, To: p.keys.From}
	for n := 1; records.Valid(); n++ {
		key := records.Key()
		if err := p.check(key, records); err != nil {
			return store.Range{From: p.keys.From, To: key}, []store.Range{only(key)}, err
		}
		if checked.To = only(key).To; n%32 == 0 {
			if task.Yield(p.set.ctx); n >= buildStepMin && (n >= buildStepMax || p.set.awaited.Load() > 0 || time.Since(began) > buildStepTime) {
				return checked, nil, nil
			}
		}
		if p.full() {
			return checked, nil, nil
		}
		records.Next()
	}
	if records.Err() == nil {
		return p.keys, nil, nil
	}
	rest := store.Range{From: checked.To, To: p.keys.To}
	if hole, met := store.HoleMet(records.Err()); met {
		if within, overlaps := hole.Within(rest); overlaps {
			rest = within
		}
	}
	return checked, []store.Range{rest}, records.Err()
}

// full reports whether some index's memtable should be flushed.
func (p *pass) full() bool {
	limit := p.set.memtableBytes(len(p.set.all()))
	return slices.ContainsFunc(p.builders, func(b builder) bool { return b.ix.memtableBytes >= limit })
}

// check gives each index the row of the document at which a walk stands.
func (p *pass) check(key string, records *store.Records) error {
	record := records.Peek()
	if err := records.Err(); err != nil {
		return err
	}
	if whole, narrow := record.Narrow(); narrow && p.followVersions(&whole) {
		for i := range p.builders {
			p.builders[i].add(key)
		}
		return nil
	}
	add := func(doc *document.Document) {
		for i := range p.builders {
			p.builders[i].next = rowOf(doc, p.builders[i].ix.Fields)
			p.builders[i].add(key)
		}
	}
	err := p.now.Merge(p.set.ctx, key, record, add)
	if errors.As(err, new(dictionary.Undecodable)) {
		add(nil)
		return nil
	}
	return err
}

// followVersions works out each index's next row by taking what is left of each of a record's patches as an edit,
// and reports whether it could. That saves merging the document, which takes twice as long as parsing it.
func (p *pass) followVersions(record *causal.Record) bool {
	for i := range p.builders {
		p.builders[i].next = row{}
	}
	e, followed := &p.edit, false
	for _, v := range record.Versions {
		if v.Tombstone {
			continue
		}
		p.stored = causal.Edit{Value: v.Value, Bans: record.Bans, Sums: record.Sums}
		e.Edit, e.dot, followed = &p.stored, v.Dot, true
		p.set.follower.parse(e)
		e.steps = slices.DeleteFunc(e.steps, func(s document.Step) bool { return s.Value != nil && v.Cut.Takes(s.Number) })
		for i := range p.builders {
			if b := &p.builders[i]; !b.ix.follow(e, &b.next) {
				return false
			}
		}
	}
	return followed
}

// A builder is one index's part of a pass.
type builder struct {
	ix   *index
	rows *lsm.Walk // as they were when the pass began
	next row       // of the document in hand
	err  error
}

func (b *builder) add(key string) {
	var old row
	if b.dropRowsBefore(key); b.rows.Valid() && string(b.rows.Key()[1:]) == key[len(document.Prefix):] {
		old = b.takeRow()
	}
	if b.err == nil && b.rows.Err() == nil {
		b.ix.replace(key, &old, &b.next)
		b.ix.Documents++
	}
}

// dropRowsBefore removes the rows up to a key, whose records have gone.
func (b *builder) dropRowsBefore(key string) {
	for b.rows.Valid() && string(b.rows.Key()[1:]) < key[len(document.Prefix):] {
		gone := document.Prefix + string(b.rows.Key()[1:])
		old := b.takeRow()
		b.ix.replace(gone, &old, &row{})
	}
}

func (b *builder) takeRow() row {
	r, err := parseRow(b.rows.Value(), len(b.ix.Fields))
	b.err = cmp.Or(b.err, err)
	b.rows.Next()
	return r
}

// noteChecked takes in what a pass has done.
func (ix *index) noteChecked(checked store.Range, unreadable []store.Range, now *kv.Moment) {
	if checked.From < checked.To {
		ix.Unchecked = store.Subtract(ix.Unchecked, []store.Range{checked})
	}
	ix.unreadable = store.Intersect(store.Union(append(ix.unreadable, unreadable...)), ix.Unchecked)
	if len(ix.Unchecked) > 0 && time.Since(ix.measuredAt) >= buildStepTime*10 {
		ix.measuredAt = time.Now()
		ix.progress = max(ix.progress, ix.shareChecked(now))
	}
	ix.publish()
}

// shareChecked goes by the records that have been flushed, and so stays below 1.
func (ix *index) shareChecked(now *kv.Moment) float64 {
	const steps = 1000
	all, left := now.Bytes(ix.keys)+1, int64(1)
	for _, keys := range ix.Unchecked {
		left += now.Bytes(keys)
	}
	return math.Floor(steps*float64(max(all-left, 0))/float64(all)) / steps
}
