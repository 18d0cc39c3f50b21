package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// A Hole is a range of keys of which the tree may have lost entries. Reads of those keys fail until the hole ends.
//
// A hole in Options.Replicated has left the tree: nothing that is applied to its keys is ever shown, and compactions
// drop it. Only Replace ends such a hole. Elsewhere the tree keeps what is left of the keys, and Mend ends the hole.
type Hole struct {
	Range
	aside  *aside // nil outside Options.Replicated
	serial int    // tells it from a later hole in the same place
}

// A HoleError says that a read has come to a hole.
type HoleError struct{ Hole }

func (e *HoleError) Error() string {
	return fmt.Sprintf("the keys from %q to %q are damaged", e.From, e.To)
}

// A holeList is in key order, and its holes do not overlap. It is replaced, and never changed.
type holeList []Hole

// overlapping returns the holes that share keys with s.
func (holes holeList) overlapping(s span) holeList {
	holes = holes[sort.Search(len(holes), func(i int) bool { return bytes.Compare(s.from, holes[i].To) < 0 }):]
	return holes[:sort.Search(len(holes), func(i int) bool { return !isBelow(holes[i].From, s.to) })]
}

// holding returns the hole that key is in, or nil.
func (holes holeList) holding(key []byte) *Hole {
	i := sort.Search(len(holes), func(i int) bool { return bytes.Compare(key, holes[i].To) < 0 })
	if i == len(holes) || bytes.Compare(key, holes[i].From) < 0 {
		return nil
	}
	return &holes[i]
}

// refuse returns a HoleError for the lowest hole that overlaps s, or nil.
func (holes holeList) refuse(s span) error {
	if met := holes.overlapping(s); len(met) > 0 {
		return &HoleError{met[0]}
	}
	return nil
}

func (holes holeList) spans() (spans []span) {
	for _, h := range holes {
		spans = append(spans, h.span())
	}
	return spans
}

// with returns the list with a copy of h for each part of it that is in no hole yet.
func (holes holeList) with(h Hole) holeList {
	for _, s := range h.span().without(holes.overlapping(h.span()).spans()) {
		h.Range = s.exported()
		at := sort.Search(len(holes), func(i int) bool { return bytes.Compare(s.from, holes[i].From) < 0 })
		holes = slices.Insert(slices.Clip(holes), at, h)
	}
	return holes
}

// without returns what is left of the holes outside some spans.
func (holes holeList) without(ended []span) (left holeList) {
	for _, h := range holes {
		for _, s := range h.span().without(ended) {
			h.Range = s.exported()
			left = append(left, h)
		}
	}
	return left
}

// damage is what a tree is known to have lost. It is replaced, and never changed, so
// a reader that keeps one skips exactly the blocks whose holes it knows about.
type damage struct {
	holes  holeList
	mended []mendedHole
	// lost holds the offsets of each table's blocks that the tree never reads again: one that
	// came back after a Mend would undo it. A table that is listed is due to be rewritten.
	lost  map[uint64][]int64
	found int // holes so far
}

// summaryOffset stands for a table's summary among its lost blocks.
const summaryOffset int64 = -1

// A mendedHole is still a hole on the disk, until the flush that holds its new values.
type mendedHole struct {
	Hole
	by Flush
}

func (d *damage) clone() *damage {
	c := &damage{d.holes, slices.Clone(d.mended), map[uint64][]int64{}, d.found}
	maps.Copy(c.lost, d.lost)
	return c
}

// open makes holes of the keys of s that are in none yet. tables are those of the partition that s is in.
func (d *damage) open(s span, opts *Options, tables []savedTable, cuts []cut) {
	for _, keys := range s.without(d.holes.overlapping(s).spans()) {
		d.found++
		h := Hole{Range: keys.exported(), serial: d.found}
		if opts.replicated(keys.from) {
			h.aside = newAside(keys, tables, cuts)
		}
		d.holes = d.holes.with(h)
	}
}

func (o *Options) replicated(key []byte) bool {
	return o.Replicated.To != nil && o.Replicated.span().holds(key)
}

// asOf returns the holes that a manifest must name, once a flush is in it.
func (d *damage) asOf(flushed Flush) holeList {
	holes := d.holes
	for _, h := range d.mended {
		if h.by > flushed {
			holes = holes.with(h.Hole)
		}
	}
	return holes
}

// Holes returns the holes in key order. They do not overlap.
func (t *Tree) Holes() []Hole {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.damage.holes
}

// AddHole makes a hole of keys that the caller has its own reason to doubt. The next flush makes it durable.
func (t *Tree) AddHole(keys Range, cause error) {
	t.mu.Lock()
	before := t.damage.found
	t.damage = t.damage.clone()
	for _, p := range t.current.partitions {
		if p.overlaps(keys.span()) {
			t.damage.open(keys.span().within(p.span), &t.opts, p.toSetAside(), t.current.cuts)
		}
	}
	added := t.damage.found > before
	if t.mu.Unlock(); added {
		t.opts.tell(cause)
	}
}

// Spoil makes a hole of one key, whose value the caller or its MergeOperator cannot make sense of.
func (t *Tree) Spoil(key []byte, cause error) *HoleError {
	keys := only(bytes.Clone(key)).exported()
	t.AddHole(keys, fmt.Errorf("%q: %w", key, cause))
	return &HoleError{Hole{Range: keys}}
}

// lose notes damage that a read of f has met: to one block, or else to the summary, which costs nothing while the
// table is open. It reports whether the tree has noted it, which it does not once the table has been compacted away.
// Nothing is written at once, since a crash would only leave the damage to be found again.
func (t *Tree) lose(f *file, cause error) (noted bool) {
	offset := summaryOffset
	block, isBlock := errors.AsType[*sstable.BlockError](cause)
	if isBlock {
		offset = block.Offset
	}
	t.mu.Lock()
	// Known damage must not wait, since the install may lack room.
	if t.compactor.replaces(f) && !slices.Contains(t.damage.lost[f.id], offset) {
		t.mu.Unlock()
		t.compactor.replacing.Lock()
		t.mu.Lock()
		t.compactor.replacing.Unlock()
	}
	v, offsets := t.current, t.damage.lost[f.id]
	if noted = slices.Contains(offsets, offset); noted || v.files[f.id] == nil {
		t.mu.Unlock()
		return noted
	}
	t.damage = t.damage.clone()
	t.damage.lost[f.id] = append(slices.Clip(offsets), offset)
	for _, p := range v.partitions {
		for _, table := range p.tables {
			if !isBlock || table.file != f {
				continue
			}
			for _, s := range table.live(span{block.From, block.To}, v.cuts) {
				t.damage.open(s, &t.opts, p.toSetAside(), v.cuts)
			}
		}
	}
	t.mu.Unlock()
	t.toCompact.Send()
	t.opts.tell(cause)
	return true
}

// tell reports damage to the owner, if there is any.
func (o *Options) tell(damage error) {
	if o.OnDamage != nil && damage != nil {
		o.OnDamage(damage)
	}
}

// ErrMoreDamage says that a Mend must be worked out again.
var ErrMoreDamage = errors.New("more damage has been found meanwhile")

// errCompactedAway ends a lenient walk that cannot read a block of a table that is gone. Its keys may be sound
// in another by now, so nothing would ever repair what the caller made of the gap. A new walk will not meet it.
var errCompactedAway = fmt.Errorf("%w: %w, in a table that has since been compacted away",
	disk.ErrReadsFail, ErrMoreDamage)

// Mend applies entries as Apply does, and with them ends the holes in a range outside Options.Replicated.
// The entries must leave every key there as it should be, those that a lenient walk finds among them.
// known is what Holes returned before the caller began to work them out.
func (t *Tree) Mend(keys Range, entries []sstable.Entry, known []Hole) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	d := t.damage.clone()
	for _, h := range d.holes.overlapping(keys.span()) {
		if h.aside != nil {
			panic(fmt.Sprintf("mend the keys from %q to %q, which have left the tree", h.From, h.To))
		}
		if !slices.ContainsFunc(known, func(k Hole) bool { return k.serial == h.serial }) {
			return ErrMoreDamage
		}
		h.Range = h.span().within(keys.span()).exported()
		d.mended = append(d.mended, mendedHole{h, t.flushed + Flush(len(t.frozen)) + 1})
	}
	d.holes = d.holes.without([]span{{bytes.Clone(keys.From), bytes.Clone(keys.To)}})
	t.damage = d
	t.active.addAll(entries)
	return nil
}

// after returns the damage once a change has turned one version into the next, and a flush is durable.
func (d *damage) after(c change, old, next *version, flushed Flush) *damage {
	if len(d.holes)+len(d.mended)+len(d.lost) == 0 {
		return d
	}
	d = d.clone()
	d.mended = slices.DeleteFunc(d.mended, func(h mendedHole) bool { return h.by <= flushed })
	maps.DeleteFunc(d.lost, func(id uint64, _ []int64) bool { return next.files[id] == nil })
	d.holes = d.holes.without(c.replaced) // which is a new list
	for i, h := range d.holes {
		if h.aside != nil {
			d.holes[i].aside = h.aside.after(c, h, old.metadata).trackLulls(c, h, old.metadata)
		}
	}
	return d
}

// tablesKept returns the tables that must stay on the disk beside v's own.
func (d *damage) tablesKept(v *version) map[uint64]bool {
	ids := map[uint64]bool{}
	for id := range v.files {
		ids[id] = true
	}
	for id := range d.lost {
		ids[id] = true
	}
	for _, h := range d.holes {
		if h.aside != nil {
			for _, table := range h.aside.tables {
				ids[table.Table] = true
			}
		}
	}
	return ids
}
