package lsm

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/sstable"
)

// A Hole is the keys, from one up to but not including another, of which the tree may have
// lost some entries. What is left of them is kept, and changes to them are taken as usual,
// but they are not shown until Mend gives them all new values.
type Hole struct {
	From, To []byte
	// Note is the caller's. It is empty if the tree's own damage made the hole.
	Note []byte `json:",omitempty"`
	// Annotation is the caller's too. Release 1.0 drops it with the first change that it makes to the tree.
	Annotation []byte `json:",omitempty"`
	// Layer, unless it is zero, is above the sequence number of all that may have been lost.
	Layer uint64 `json:",omitempty"`
	// Floor, unless it is zero, is no higher than the sequence number of any of that, none of which had been put back.
	Floor uint64 `json:",omitempty"`
	// Awaits, if it is not nil, is the block or the summary that the disk would not read, and all that the hole lacks. See Reread and remaining.
	Awaits *Place `json:",omitempty"`
	// Rewritten says that the tables around it have been, without what it lacks. See Rewrite.
	Rewritten bool `json:",omitempty"`

	serial int // tells it from a later hole in the same place
}

func (h Hole) span() span { return span{h.From, h.To} }

// A HoleError says that a read has come to a hole.
type HoleError struct{ Hole }

func (e *HoleError) Error() string {
	return fmt.Sprintf("the keys from %q to %q are damaged", e.From, e.To)
}

// damage is what a tree is known to have lost. It is replaced, and never changed, so
// a reader that keeps one skips exactly the blocks whose holes it knows about.
type damage struct {
	open   []Hole
	mended []mendedHole
	// lost holds the offsets of each table's blocks that only Reread may read again: one that
	// came back after a Mend would undo it. A table that is listed is due to be rewritten.
	lost  map[uint64][]int64
	found int  // holes so far
	final bool // no later hole awaits anything
}

// summaryOffset stands for a table's summary among its lost blocks.
const summaryOffset int64 = -1

// A mendedHole is still a hole on the disk, until the flush that holds its new values.
type mendedHole struct {
	Hole
	by Flush
}

func (d *damage) clone() *damage {
	c := &damage{slices.Clone(d.open), slices.Clone(d.mended), map[uint64][]int64{}, d.found, d.final}
	maps.Copy(c.lost, d.lost)
	return c
}

func (d *damage) revised(revise func(Hole) Hole) *damage {
	if revise == nil {
		return d
	}
	c := d.clone()
	for i, h := range c.open {
		h.Rewritten = true
		c.open[i] = revise(h)
	}
	return c
}

func (d *damage) add(holes ...Hole) {
	for _, h := range holes {
		d.found++
		if h.serial = d.found; d.final {
			h.Awaits = nil
		}
		d.open = append(d.open, h)
	}
}

// asOf returns the holes that a manifest must name, once a flush is in it.
func (d *damage) asOf(flushed Flush) []Hole {
	holes := slices.Clone(d.open)
	for _, h := range d.mended {
		if h.by > flushed {
			holes = append(holes, h.Hole)
		}
	}
	return holes
}

// firstHole returns a HoleError for the lowest of the holes that overlap s, or nil.
func firstHole(holes []Hole, s span) error {
	var first *HoleError
	for _, h := range holes {
		if h.span().overlaps(s) && (first == nil || bytes.Compare(h.From, first.From) < 0) {
			first = &HoleError{h}
		}
	}
	if first == nil {
		return nil
	}
	return first
}

// only returns the span of one key.
func only(key []byte) span { return span{key, append(slices.Clip(key), 0)} }

// Holes returns the holes, which may overlap, in the order in which they were found.
func (t *Tree) Holes() []Hole {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.damage.open
}

// AddHole makes a hole of keys that the caller has its own reason to doubt. The next flush makes it durable.
func (t *Tree) AddHole(h Hole, cause error) Hole {
	t.mu.Lock()
	t.damage = t.damage.clone()
	t.damage.add(h)
	h.serial = t.damage.found
	t.mu.Unlock()
	t.opts.tell(cause)
	return h
}

// Annotate gives a hole an annotation, unless it has been mended. The next flush makes that durable.
func (h Hole) Annotate(t *Tree, annotation []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.damage = t.damage.clone()
	for i, open := range t.damage.open {
		if open.serial == h.serial && open.span().overlaps(h.span()) {
			t.damage.open[i].Annotation = annotation
		}
	}
	t.toCompact.Send()
}

// Spoil makes a hole of one key, whose value the caller or its MergeOperator cannot make sense of.
func (t *Tree) Spoil(key []byte, cause error) *HoleError {
	s := only(bytes.Clone(key))
	h := Hole{From: s.from, To: s.to}
	if firstHole(t.Holes(), s) == nil {
		t.AddHole(h, fmt.Errorf("%q: %w", key, cause))
	}
	return &HoleError{h}
}

// lose notes damage that a read of f has met: to one block, or else to the summary, which
// costs nothing while the table is open. It returns the hole that this leaves in the read,
// and whether the tree has noted it, which it does not once the table has been compacted away.
// Nothing is written at once, since a crash would only leave the damage to be found again.
func (t *Tree) lose(f *file, cause error) (hole Hole, noted bool) {
	block, isBlock := errors.AsType[*sstable.BlockError](cause)
	offset := summaryOffset
	if isBlock {
		hole, offset = Hole{From: block.From, To: block.To}, block.Offset
	}
	var awaits *Place
	if disk.Unreadable(cause) {
		awaits = &Place{f.id, offset}
	}
	t.mu.Lock()
	if t.compactor.replaces(f) && !slices.Contains(t.damage.lost[f.id], offset) { // nothing else waits, since the install may lack room
		t.mu.Unlock()
		t.compactor.replacing.Lock()
		t.mu.Lock()
		t.compactor.replacing.Unlock()
	}
	offsets := t.damage.lost[f.id]
	if noted = slices.Contains(offsets, offset); noted || t.current.files[f.id] == nil {
		t.mu.Unlock()
		return hole, noted
	}
	t.damage = t.damage.clone()
	if t.damage.lost[f.id] = append(slices.Clip(offsets), offset); isBlock {
		for _, p := range t.current.partitions {
			for _, table := range p.tables {
				if s := table.within(hole.span()); table.file == f && table.overlaps(hole.span()) {
					t.damage.add(f.holes(s, awaits)...)
				}
			}
		}
	}
	t.mu.Unlock()
	t.toCompact.Send()
	t.opts.tell(cause)
	return hole, true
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
var errCompactedAway = fmt.Errorf("%w: %w, in a table that has since been compacted away", disk.ErrReadsFail, ErrMoreDamage)

// Mend applies entries as Apply does, and with them ends the holes between two keys. The entries
// must leave every key there as it should be, those that a lenient walk finds among them.
// known is what Holes returned before the caller began to work them out.
func (t *Tree) Mend(from, to []byte, entries []sstable.Entry, known []Hole) (memtableBytes int64, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	mended, d := span{from, to}, t.damage.clone()
	if d.regained(known, mended) {
		return 0, ErrMoreDamage
	}
	open := d.open
	d.open = nil
	for _, h := range open {
		if !h.span().overlaps(mended) {
			d.open = append(d.open, h)
			continue
		}
		if !slices.ContainsFunc(known, func(k Hole) bool { return k.serial == h.serial }) {
			return 0, ErrMoreDamage
		}
		below, inside, above := h, h, h
		s := h.span().within(mended)
		below.To, inside.From, inside.To, above.From = s.from, s.from, s.to, s.to
		inside.Awaits = nil // the block comes back only for the rest
		d.mended = append(d.mended, mendedHole{inside, t.flushed + Flush(len(t.frozen)) + 1})
		for _, rest := range []Hole{below, above} {
			if bytes.Compare(rest.From, rest.To) < 0 {
				d.open = append(d.open, rest)
			}
		}
	}
	t.damage, t.active.mended = d, union(t.active.mended, span{bytes.Clone(from), bytes.Clone(to)})
	t.active.addAll(entries)
	return t.active.bytes, nil
}

// settleDamage brings the damage up to a version that has just been installed. It needs mu. A damaged
// table is kept after its last use for as long as there is a hole, since it may hold an only copy.
func (t *Tree) settleDamage(added []Hole) (unkept []uint64) {
	if len(added)+len(t.damage.mended)+len(t.damage.lost) == 0 {
		return nil
	}
	d := t.damage.clone()
	d.add(added...)
	d.mended = slices.DeleteFunc(d.mended, func(h mendedHole) bool { return h.by <= t.flushed })
	for id := range d.lost {
		if t.current.files[id] == nil && len(d.open)+len(d.mended) == 0 {
			delete(d.lost, id)
			unkept = append(unkept, id)
		}
	}
	t.damage = d
	return unkept
}

// known returns the damage that is known now.
func (c *compactor) known() *damage {
	c.tree.mu.RLock()
	defer c.tree.mu.RUnlock()
	return c.tree.damage
}

// worn reports whether p has a damaged table. It needs mu.
func (c *compactor) worn(p *partition) bool {
	return len(c.tree.damage.lost) > 0 && slices.ContainsFunc(p.tables, func(table virtualTable) bool {
		_, listed := c.tree.damage.lost[table.file.id]
		return listed
	})
}
