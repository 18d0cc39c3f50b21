package index

import (
	"cmp"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// This file applies a state delta's staged changes to the copies of the indexes (preview.go).
//
// A change names the parts that it removes and has the patches that it adds, just as an edit does. So it is followed
// like a few edits, from the row alone, and the record is read only where an edit would need that too.
// See journal/a-state-delta-as-edits.md.

// stagedChanges reads the staged tables, a few changes at a time. It stays open between the steps of a preview.
type stagedChanges struct {
	reader *store.TableReader // nil while none is open
	table  deltaTable
	from   string // no key from here on has been read

	changes  []stagedChange
	encoded  []byte // the memory of their values
	expander *envelope.Expander

	// These are of the change in hand.
	edits      []stagedEdit
	old        []row // one for each of the pass's builders
	unfollowed []int // the builders whose next row only the document can give
}

type stagedChange struct {
	key string
	causal.Change
	parsed bool // or else it is wide, or malformed
}

// A stagedEdit is a change's removals, or one of its patches.
type stagedEdit struct {
	edit
	stored causal.Edit
}

func (c *stagedChanges) close() {
	if c.reader != nil {
		c.reader.Close()
		c.reader = nil
	}
}

// place has the reader stand at a pass's first key.
func (c *stagedChanges) place(p *pass) (err error) {
	if c.expander == nil {
		c.expander = p.set.db.NewExpander()
	}
	if c.reader == nil || c.table != p.table || c.from != p.keys.From {
		c.close()
		c.table, c.from = p.table, p.keys.From
		c.reader, err = store.OpenTable(p.set.files, p.set.tablePath(p.table), p.keys.From)
	}
	return err
}

// read returns the next few changes in a range, with their patches decoded together. They last until the next call.
func (c *stagedChanges) read(keys store.Range) []stagedChange {
	c.changes, c.encoded = c.changes[:0], c.encoded[:0]
	for ; c.reader.Within(keys) && len(c.changes) < bundleRecords/2 && len(c.encoded) < bundleBytes; c.reader.Next() {
		c.changes = slices.Grow(c.changes, 1)[:len(c.changes)+1] // with the lists of an earlier one
		next, at := &c.changes[len(c.changes)-1], len(c.encoded)
		c.encoded = append(c.encoded, c.reader.Change()...)
		next.key, next.parsed = c.reader.Key(), len(c.encoded) > at && next.Parse(c.encoded[at:]) == nil
		for i := 0; next.parsed && i < len(next.Adds); i++ {
			c.expander.Add(&next.Adds[i].Value)
		}
	}
	if c.expander.Expand(); len(c.changes) > 0 {
		c.from = only(c.changes[len(c.changes)-1].key).To
	}
	return c.changes
}

// asEdits makes edits that do to any row what a change does, and reports whether it could.
// The first has no patch and so touches every field, as a delete does.
func (c *stagedChanges) asEdits(change *causal.Change, f *follower) bool {
	c.edits = slices.Grow(c.edits[:0], 1+len(change.Adds))[:1]
	removals := &c.edits[0]
	taken := removals.stored.Awaits[:0]
	for _, dot := range change.Removes {
		taken = append(taken, causal.Awaited{Dot: dot, Effect: causal.Drops})
	}
	for _, cut := range change.Cuts {
		taken = append(taken, causal.Awaited{Dot: cut.Dot, Effect: causal.Cuts, Cut: cut.Cut})
	}
	removals.stored = causal.Edit{Awaits: taken, Bans: change.Bans, Sums: change.Sums, Offsets: change.Offsets}
	removals.Edit = &removals.stored
	f.parse(&removals.edit)
	for i := range change.Adds {
		v := &change.Adds[i]
		if v.Remade() { // which a read may refuse
			return false
		} else if !v.Tombstone {
			c.edits = c.edits[:len(c.edits)+1]
			e := &c.edits[len(c.edits)-1]
			e.stored, e.Edit = causal.Edit{Value: v.Value}, &e.stored
			f.parseVersion(&e.edit, v)
		}
	}
	return true
}

// follow is shape.follow for all the edits of the change in hand.
func (c *stagedChanges) follow(s *shape, r *row) (known bool) {
	for i := range c.edits {
		if !s.follow(&c.edits[i].edit, r) {
			return false
		}
	}
	return true
}

// followStaged is pass.walk for a table that has only been staged.
func (p *pass) followStaged() (checked store.Range, unreadable []store.Range, cause error) {
	c, began := &p.set.preview.changes, time.Now()
	checked = store.Range{From: p.keys.From, To: p.keys.From}
	if err := c.place(p); err != nil {
		return checked, []store.Range{p.keys}, err
	}
	held := heldRecords{pass: p}
	defer held.close()
	for changes := c.read(p.keys); len(changes) > 0; changes = c.read(p.keys) {
		for i := range changes {
			p.applyStaged(&changes[i], &held)
		}
		checked.To, p.count = c.from, p.count+uint64(len(changes))
		if p.pace.Yield(); p.hasDoneEnough(began) || p.full() {
			return checked, nil, nil
		}
	}
	defer c.close()
	if err := c.reader.Err(); err != nil {
		return checked, []store.Range{{From: checked.To, To: p.keys.To}}, err
	}
	return p.keys, nil, nil
}

// applyStaged gives each copy the row that a key will have after a change.
func (p *pass) applyStaged(change *stagedChange, held *heldRecords) {
	c := &p.set.preview.changes
	if !change.parsed {
		p.putOff(change.key)
		return
	}
	ordinary := c.asEdits(&change.Change, &p.set.follower)
	c.old, c.unfollowed = slices.Grow(c.old[:0], len(p.builders))[:len(p.builders)], c.unfollowed[:0]
	for i := range p.builders {
		b, old := &p.builders[i], &c.old[i]
		if *old = b.rowAt(change.key); b.err != nil || b.rows.Err() != nil {
			continue
		}
		if next := (row{cells: old.cells}); !ordinary || !c.follow(&b.ix.shape, &next) {
			c.unfollowed = append(c.unfollowed, i)
		} else if !next.sameCells(old) {
			b.ix.replace(change.key, old, &next, 0)
		}
		b.ix.Documents++
	}
	if len(c.unfollowed) > 0 && !p.mergeStaged(change, held) {
		p.putOff(change.key)
	}
}

// mergeStaged takes the rows that could not be followed from the document, as it is now and with the change merged in.
// It reports whether it could. The record may be wide or damaged, and a patch's dictionary may be in the state delta.
func (p *pass) mergeStaged(change *stagedChange, held *heldRecords) bool {
	c, key := &p.set.preview.changes, change.key
	record, narrow := held.read(key)
	return narrow && nil == p.now.Merge(p.set.ctx, key, store.Joined(record, &change.Change), func(doc *document.Document) {
		for _, i := range c.unfollowed {
			ix := p.builders[i].ix
			next := rowOf(doc, ix.Fields)
			if p.set.eng.EditedAt(key) > ix.Position { // the copy has yet to follow those edits
				next.readAt = p.now.Position
			}
			ix.replace(key, &c.old[i], &next, 0)
		}
	})
}

// putOff leaves a key to be checked after the install.
func (p *pass) putOff(key string) {
	for _, b := range p.builders {
		b.ix.uncheck(only(key))
	}
}

// rowAt returns the row of a key, which must be above the last that was asked for.
func (b *builder) rowAt(key string) row {
	if b.skipTo(key); !b.rows.Valid() || string(b.rows.Key()[1:]) != key[len(document.Prefix):] {
		return row{}
	}
	r, err := parseRow(b.rows.Value(), len(b.ix.Fields))
	b.err = cmp.Or(b.err, err)
	return r
}

// heldRecords reads the few records that a step needs, in the order of their keys. It must be closed.
type heldRecords struct {
	pass *pass
	walk *store.Records // nil until one is needed
}

// read reports false if the record is wide or cannot be read. It lasts until the next call.
func (h *heldRecords) read(key string) (_ causal.Record, narrow bool) {
	if h.walk == nil {
		h.walk = h.pass.now.Records(store.Range{From: key, To: h.pass.keys.To}, false)
	}
	record := &causal.Record{}
	if h.walk.SkipTo(key) {
		record = h.walk.PeekNarrow()
	}
	if h.walk.Err() != nil {
		h.close() // the next key may be beyond the damage
		return causal.Record{}, false
	} else if record == nil {
		return causal.Record{}, false
	}
	return *record, true
}

func (h *heldRecords) close() {
	if h.walk != nil {
		_ = h.walk.Close() // read has seen any error that mattered
		h.walk = nil
	}
}
