package lsm

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// asideFlushesMax bounds the tables that are added to a hole's aside. It is well above the memtables that
// there can be when damage is found, so an aside has every entry that was applied before that.
const asideFlushesMax = 16

// An aside is the tables that a range had when it left the tree. They stay on the disk until its hole ends, since a
// disk may read a sector again that it once could not. They then hold the range as of some checkpoint metadata.
//
// An aside follows the tree for as long as that is cheap. A flush or an ingest that has no entry in the range leaves it
// up to date, and the first few flushes that have some are added to it. It is replaced, and never changed.
type aside struct {
	tables  []savedTable // oldest first
	flushes int          // among those, that were added later
	// stopped says that it no longer follows the tree, whose metadata was this.
	stopped  bool
	metadata []byte
	lulls    []Lull // since it stopped, oldest first
}

// toSetAside returns the partition's tables in the form that an aside keeps.
func (p *partition) toSetAside() []savedTable {
	tables := p.saved(0)
	for i, table := range p.tables {
		tables[i].SeqNum = table.file.seqNum
	}
	return tables
}

// newAside sets aside what a partition's tables hold of some keys.
func newAside(keys span, tables []savedTable, cuts []cut) *aside {
	a := new(aside)
	for _, table := range tables {
		if !table.span().overlaps(keys) {
			continue
		}
		for _, s := range table.span().within(keys).without(cutFrom(table.Table, cuts)) {
			a.tables = append(a.tables, savedTable{Table: table.Table, Stamp: table.Stamp, From: s.from, To: s.to, SeqNum: table.SeqNum})
		}
	}
	return a
}

// after returns h's aside once a change has been made to a tree that had some metadata.
func (a *aside) after(c change, h Hole, metadata []byte) *aside {
	if a.stopped || !c.ingested && !c.flushed || c.missed[h.serial] {
		return a
	}
	next := *a
	if c.ingested || a.flushes == asideFlushesMax {
		next.stopped, next.metadata = true, metadata
		return &next
	}
	flushed := partition{tables: c.added}
	next.tables, next.flushes = slices.Concat(a.tables, newAside(h.span(), flushed.toSetAside(), nil).tables), a.flushes+1
	return &next
}

// StopAsides makes the asides of the holes that overlap a range stop following the tree. It is for a caller whose
// next ingest should have had entries there. The next flush makes it durable.
func (t *Tree) StopAsides(keys Range) {
	t.installing.Lock() // so that no flush is made durable with an aside that still follows
	defer t.installing.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.damage = t.damage.clone()
	t.damage.holes = slices.Clone(t.damage.holes)
	met := t.damage.holes.overlapping(keys.span())
	for i, h := range met {
		if h.aside != nil {
			met[i].aside = h.aside.after(change{ingested: true}, h, t.current.metadata).endLull(t.current.metadata)
		}
	}
}

// missedBy returns the serials of the holes in which some tables have no entry. A table that cannot be read may have any.
func (holes holeList) missedBy(tables []virtualTable) map[int]bool {
	missed := map[int]bool{}
	for _, h := range holes {
		missed[h.serial] = true
	}
	var cursor sstable.Cursor
	for _, table := range tables {
		for _, h := range holes.overlapping(table.span) {
			cursor.Reset(table.file.Table)
			if cursor.Seek(h.From) && isBelow(cursor.Entry().Key, h.To) || cursor.Err() != nil {
				delete(missed, h.serial)
			}
		}
	}
	return missed
}

// An AsideReader reads the tables that were set aside for the holes that a tree had when it was made.
// It keeps them open until it is closed. One goroutine at a time may use it.
type AsideReader struct {
	tree     *Tree
	holes    holeList
	metadata []byte
	files    map[uint64]*file
	failed   map[uint64]error
}

// ReadAside returns a reader of what has been set aside.
func (t *Tree) ReadAside() *AsideReader {
	t.mu.RLock()
	defer t.mu.RUnlock()
	r := &AsideReader{t, t.damage.holes, t.current.metadata, maps.Clone(t.current.files), map[uint64]error{}}
	maps.Copy(r.files, t.setAside)
	for _, f := range r.files {
		f.versions.Add(1)
	}
	return r
}

// keepOpen holds on to those of an old version's files that only asides now need, since one whose summary is damaged
// could not be opened again. It returns those that nothing needs any longer, to be released. It needs mu.
func (t *Tree) keepOpen(old *version, kept map[uint64]bool) (unneeded []*file) {
	for id, f := range old.files {
		if kept[id] && t.current.files[id] == nil {
			f.versions.Add(1)
			t.setAside[id] = f
		}
	}
	for id, f := range t.setAside {
		if !kept[id] {
			delete(t.setAside, id)
			unneeded = append(unneeded, f)
		}
	}
	return unneeded
}

// Holes returns those that have tables set aside, in key order.
func (r *AsideReader) Holes() []Hole {
	return slices.DeleteFunc(slices.Clone(r.holes), func(h Hole) bool { return h.aside == nil })
}

// Metadata returns the checkpoint metadata as of which a hole's keys were set aside.
func (r *AsideReader) Metadata(h Hole) []byte {
	if h.aside.stopped {
		return h.aside.metadata
	}
	return r.metadata
}

// Newest returns a sequence number that is at least floor, and at least that of every entry which was set aside for a hole.
// It needs no damaged block, since the blocks' ages are in a table's summary. It reports false if such a summary is lost.
func (r *AsideReader) Newest(h Hole, floor uint64) (seqNum uint64, known bool) {
	seqNum = floor
	for _, s := range newAside(h.span(), h.aside.tables, nil).tables {
		if s.SeqNum == 0 {
			return 0, false
		} else if s.SeqNum <= seqNum {
			continue
		}
		f, err := r.open(s)
		if err != nil {
			return 0, false
		}
		newest := less(s.SeqNum, f.LeastAge(s.From, s.To))
		if newest > seqNum && !(holeList{h}).missedBy([]virtualTable{newVirtualTable(f, s.span())})[h.serial] {
			seqNum = newest
		}
	}
	return seqNum, len(h.aside.tables) > 0
}

// Walk returns a walk of the keys of some holes, which are in order, as they were set aside. It must be closed before
// r is. What is still damaged is a hole to that walk alone. If it is made lenient it skips such keys, or with
// remnants gives what is left of them, which may lack any entry.
func (r *AsideReader) Walk(holes []Hole, remnants bool) (*Walk, error) {
	view := newView(r.tree.opts, r.tree.opts.Dir)
	if !remnants {
		view.opts.Replicated = r.tree.opts.Replicated
	}
	var partitions []partition
	var from []byte
	for _, h := range holes {
		var tables []virtualTable
		for _, s := range newAside(h.span(), h.aside.tables, nil).tables { // part of the hole may have ended
			f, err := r.open(s)
			if errors.Is(err, disk.ErrDamaged) {
				view.damage.open(s.span(), &view.opts, nil, nil)
				continue
			} else if err != nil {
				return nil, err
			}
			f.Uncache() // what was read wrongly may be read rightly
			tables = append(tables, newVirtualTable(f, s.span()))
		}
		partitions, from = append(partitions, partition{span: span{from, h.To}}.with(tables...)), h.To
	}
	view.current = view.newVersion(append(partitions, partition{span: span{from: from}}), nil, flushHistory{})
	defer view.current.release() // the walk has its own use
	return view.Walk(), nil
}

func (r *AsideReader) open(s savedTable) (f *file, err error) {
	if f, err = r.files[s.Table], r.failed[s.Table]; f != nil || err != nil {
		return f, err
	}
	if f, err = r.tree.opts.openSaved(s); err != nil {
		r.failed[s.Table] = err
		return nil, err
	}
	f.versions.Add(1)
	r.files[s.Table] = f
	return f, nil
}

// Close lets go of the tables.
func (r *AsideReader) Close() { releaseFiles(slices.Collect(maps.Values(r.files))) }

// A savedHole is a hole in a manifest.
type savedHole struct {
	Range
	Aside *savedAside `json:",omitempty"`
}

type savedAside struct {
	Tables  []savedTable // with only the bounds that are not the hole's
	Flushes int          `json:",omitempty"`
	// Stopped, unless it is zero, is one more than the index of its metadata in the manifest's Earlier.
	Stopped int `json:",omitempty"`
	// Lulls has the metadata at which each began and ended, in the same form.
	Lulls [][2]int `json:",omitempty"`
}

// saveHoles puts holes in m. Many may have stopped at the same metadata, which is large.
func (m *manifest) saveHoles(holes holeList) {
	for _, h := range holes {
		saved := savedHole{Range: h.Range}
		if a := h.aside; a != nil {
			saved.Aside = &savedAside{Flushes: a.flushes}
			for _, table := range newAside(h.span(), a.tables, nil).tables {
				if bytes.Equal(table.From, h.From) && bytes.Equal(table.To, h.To) {
					table.From, table.To = nil, nil
				}
				saved.Aside.Tables = append(saved.Aside.Tables, table)
			}
			if a.stopped {
				saved.Aside.Stopped = m.saveEarlier(a.metadata)
			}
			for _, lull := range a.lulls {
				ends := [2]int{m.saveEarlier(lull.From)}
				if lull.To != nil {
					ends[1] = m.saveEarlier(lull.To)
				}
				saved.Aside.Lulls = append(saved.Aside.Lulls, ends)
			}
		}
		m.Holes = append(m.Holes, saved)
	}
}

// saveEarlier puts some metadata in m once, and returns one more than its index.
func (m *manifest) saveEarlier(metadata []byte) int {
	i := slices.IndexFunc(m.Earlier, func(earlier []byte) bool { return bytes.Equal(earlier, metadata) })
	if i < 0 {
		i, m.Earlier = len(m.Earlier), append(m.Earlier, metadata)
	}
	return i + 1
}

// loadHoles undoes saveHoles.
func (d *damage) loadHoles(m manifest) {
	for _, saved := range m.Holes {
		d.found++
		h := Hole{Range: saved.Range, serial: d.found}
		if a := saved.Aside; a != nil {
			h.aside = &aside{tables: a.Tables, flushes: a.Flushes, stopped: a.Stopped > 0}
			for i := range a.Tables {
				if table := &a.Tables[i]; table.To == nil {
					table.From, table.To = h.From, h.To
				}
			}
			if a.Stopped > 0 {
				h.aside.metadata = m.Earlier[a.Stopped-1]
			}
			for _, ends := range a.Lulls {
				lull := Lull{From: m.Earlier[ends[0]-1]}
				if ends[1] > 0 {
					lull.To = m.Earlier[ends[1]-1]
				}
				h.aside.lulls = append(h.aside.lulls, lull)
			}
		}
		d.holes = d.holes.with(h)
	}
}
