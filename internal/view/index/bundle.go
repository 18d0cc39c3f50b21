package index

import (
	"errors"
	"slices"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/dictionary"
)

const (
	// A bundle ends with bundleRecords, or bundleBytes of encoded patches. It then takes a quarter of a slice.
	bundleRecords, bundleBytes = 64, 8 << 10
	// bundlesAhead is some milliseconds of work for the other cores, which may take as long to wake.
	bundlesAhead = 48
)

// A bundle is some records of a build, whose patches are decoded together. That and parsing them
// are most of a build's work, and need no lock, so a machine with cores to spare does several bundles at once.
type bundle struct {
	records []bundled
	patches [][]byte // the envelopes of all their versions
	bytes   int
	rows    []row // of each record that is parsed, one for each of the pass's builders

	parsed   sync.WaitGroup
	expander *envelope.Expander
	// These stand for the version in hand.
	stored causal.Edit
	edit   edit
}

type bundled struct {
	key string
	store.Record
	missing bool // its key is listed, and has no record
	parsed  bool // or else its document must be merged
}

// add reports whether the bundle is then full.
func (b *bundle) add(key string, record store.Record) (full bool) {
	whole, narrow := record.Narrow()
	for i := range whole.Versions {
		b.patches, b.bytes = append(b.patches, whole.Versions[i].Value), b.bytes+len(whole.Versions[i].Value)
	}
	b.records = append(b.records, bundled{key: key, Record: record, missing: narrow && whole.Empty()})
	return !narrow || len(b.records) == bundleRecords || b.bytes > bundleBytes
}

// parse works out the rows of the records that need no merge. It changes nothing but the bundle.
func (b *bundle) parse(p *pass) {
	for i := range b.patches {
		b.expander.Add(&b.patches[i])
	}
	b.expander.Expand()
	indexes, patches := len(p.builders), b.patches
	b.rows = slices.Grow(b.rows, indexes*len(b.records))[:indexes*len(b.records)]
	for i := range b.records {
		whole, narrow := b.records[i].Narrow()
		b.records[i].parsed = narrow && b.followVersions(p, &whole, patches, b.rows[i*indexes:][:indexes])
		patches = patches[len(whole.Versions):]
	}
}

// followVersions works out a record's rows by taking what is left of each of its patches as an edit,
// and reports whether it could. That saves merging the document, which takes twice as long as parsing it.
func (b *bundle) followVersions(p *pass, record *causal.Record, patches [][]byte, rows []row) bool {
	e, followed := &b.edit, false
	for n, v := range record.Versions {
		if v.Tombstone {
			continue
		} else if v.Remade() { // which a read may refuse
			return false
		}
		b.stored = causal.Edit{Value: patches[n], Bans: record.Bans, Sums: record.Sums}
		e.Edit, followed = &b.stored, true
		p.set.follower.parseVersion(e, &record.Versions[n])
		for i := range rows {
			if !p.builders[i].ix.follow(e, &rows[i]) {
				return false
			}
		}
	}
	return followed
}

// parseVersion is parse for an edit that stands for what is left of a stored version.
func (f *follower) parseVersion(e *edit, v *causal.Version) {
	e.dot = v.Dot
	f.parse(e)
	e.steps = slices.DeleteFunc(e.steps, func(s document.Step) bool { return s.Value != nil && v.Cut.Takes(s.Number) })
}

// filling returns the bundle that takes the pass's next record.
func (p *pass) filling() *bundle {
	if spare := p.set.bundles; p.open == nil && len(spare) > 0 {
		p.open, p.set.bundles = spare[len(spare)-1], spare[:len(spare)-1]
	} else if p.open == nil {
		p.open = &bundle{expander: p.set.db.NewExpander()}
	}
	return p.open
}

// send has the open bundle parsed, and checks the oldest if that leaves too many waiting.
func (p *pass) send() (failed string, _ error) {
	b := p.filling()
	if p.sent, p.open = append(p.sent, b), nil; p.ahead > 0 {
		b.parsed.Go(func() { b.parse(p) })
	} else {
		b.parse(p)
	}
	return p.checkAllBut(p.ahead)
}

// checkWaiting checks every record that has been read.
func (p *pass) checkWaiting() (failed string, err error) {
	if p.open != nil {
		p.ahead = 0
		return p.send()
	}
	return p.checkAllBut(0)
}

// checkAllBut checks the records of all but the last few bundles, in order. After one that fails it forgets all the others.
func (p *pass) checkAllBut(left int) (failed string, err error) {
	for ; len(p.sent) > left || err != nil && len(p.sent) > 0; p.sent = p.sent[1:] {
		b := p.sent[0]
		b.parsed.Wait()
		for i := range b.records {
			if err == nil {
				failed, err = b.records[i].key, p.check(&b.records[i], b.rows[i*len(p.builders):])
			}
			b.records[i].Close()
		}
		clear(b.records)
		clear(b.patches)
		clear(b.rows)
		b.records, b.patches, b.rows, b.bytes = b.records[:0], b.patches[:0], b.rows[:0], 0
		p.set.bundles = append(p.set.bundles, b)
	}
	return failed, err
}

// check gives each index the row of a record. If that was parsed, some rows begin with its own.
func (p *pass) check(record *bundled, rows []row) error {
	if record.parsed {
		for i := range p.builders {
			// A commit may sort a run or grow the memtable, and indexes that are built together all do so at the same document.
			if p.give(i, record, &rows[i]); len(p.builders[i].ix.writes) == 0 {
				p.pace.Yield()
			}
		}
		return nil
	}
	add := func(doc *document.Document) {
		for i := range p.builders {
			p.give(i, record, new(rowOf(doc, p.builders[i].ix.Fields)))
		}
	}
	err := p.now.Merge(p.set.ctx, record.key, record.Record, add)
	if errors.As(err, new(dictionary.Undecodable)) {
		add(nil)
		return nil
	}
	return err
}
