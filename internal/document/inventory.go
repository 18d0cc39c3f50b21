package document

import (
	"hash/maphash"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// An Inventory is as much of a document as it takes to draft an *addition*: a patch with no context whose values are all
// at new paths. That replaces nothing, so its edit depends only on each origin's last version. An inventory follows
// additions from anywhere, and so an element is added to a set in a time that does not depend on the set's size.
// See journal/big-sets.md. It is not safe for concurrent use.
type Inventory struct {
	header causal.Header    // without the counter table
	lasts  []causal.Version // of each origin, in order, without their values
	// isObject has a hash of each path that is present. It is true if the field is an object, and nothing else.
	isObject   map[uint64]bool
	seed       maphash.Seed
	size       size
	memory     int
	conflicted bool
}

// Inventory returns d's, or nil if an addition would have more to do there, such as dropping a version that is dead.
// It must be called before Prepare.
func (d *Document) Inventory() *Inventory {
	h := &d.record.Header
	if !d.Ordinary() || len(h.Bans) > 0 || len(d.versions) != len(d.record.Versions) || d.Sealed() {
		return nil
	}
	inv := &Inventory{
		header: causal.Header{Gone: slices.Clone(h.Gone), Floor: h.Floor}, seed: maphash.MakeSeed(),
		isObject: make(map[uint64]bool, len(d.nodes)), memory: d.memory, conflicted: d.Conflicted(),
	}
	// A writer who may not read is held to the other measure, so the inventory goes by the greater.
	inv.size = d.size(false)
	inv.size.bytes = max(inv.size.bytes, d.size(true).bytes)
	for _, v := range d.versions {
		if len(v.parts) == 0 {
			return nil
		}
		inv.noteVersion(v.Version)
	}
	for path, n := range d.nodes {
		if n.present() {
			inv.isObject[inv.hash(path)] = len(n.values) == 0
		}
	}
	return inv
}

func (inv *Inventory) hash(path string) uint64 { return maphash.String(inv.seed, path) }

// Memory returns about how much inv holds.
func (inv *Inventory) Memory() int {
	const pathBytes, versionBytes = 32, 160
	return pathBytes*len(inv.isObject) + versionBytes*len(inv.lasts) + inv.header.Memory()
}

func (inv *Inventory) findLast(origin causal.Origin) (int, bool) {
	return slices.BinarySearchFunc(inv.lasts, origin, func(v causal.Version, origin causal.Origin) int {
		return causal.Dot{Origin: v.Dot.Origin}.Compare(causal.Dot{Origin: origin})
	})
}

func (inv *Inventory) noteVersion(v causal.Version) {
	last := causal.Version{Dot: v.Dot, Time: v.Time}
	if i, found := inv.findLast(v.Dot.Origin); found {
		inv.lasts[i] = last
	} else {
		inv.lasts = slices.Insert(inv.lasts, i, last)
	}
}

// grown returns the size and the memory that the document would have with a patch, unless that is no addition.
func (inv *Inventory) grown(fields []field) (s size, memory int, isAddition bool) {
	s, memory = inv.size, inv.memory
	for _, f := range fields {
		isObject, present := inv.isObject[inv.hash(f.path)]
		switch {
		case f.kind == kindObject && isObject:
		case f.kind != kindObject && f.kind != kindValue || present || f.path == MarkPath:
			return s, memory, false
		case f.path != "":
			s.fields, s.bytes = s.fields+1, s.bytes+len(f.path)-len(parent(f.path))+len(f.text)
		}
		if f.isPart() {
			memory += (&part{field: f}).memory()
		}
	}
	return s, memory, true
}

// Follow takes in a change to the record, and passes over a version that inv has already. decode is as for Merge.
// It reports false if the change is no addition. The inventory is then of no further use.
func (inv *Inventory) Follow(c causal.Change, decode func(causal.Version) ([]byte, error)) bool {
	if !c.Header.Empty() || len(c.Removes)+len(c.Cuts) > 0 {
		return false
	}
	for _, v := range c.Adds {
		if i, found := inv.findLast(v.Dot.Origin); found && inv.lasts[i].Dot.Counter >= v.Dot.Counter {
			continue
		} else if v.Tombstone || v.Cut != "" || v.Remade() {
			return false
		}
		patch, err := decode(v)
		if err != nil {
			return false
		}
		fields, rest, err := parsePatch(patch)
		grown, memory, isAddition := inv.grown(fields)
		if err != nil || len(rest) > 0 || !isAddition {
			return false
		}
		inv.size, inv.memory = grown, memory
		inv.noteVersion(v)
		for _, f := range fields {
			inv.isObject[inv.hash(f.path)] = f.kind == kindObject
		}
	}
	return true
}

// DocumentFor returns a document that can do nothing but Prepare w, as the whole one would. It returns nil unless w is
// an addition that is surely within the limits, and needs no check. So only the whole document ever refuses a write.
func (inv *Inventory) DocumentFor(w Write) *Document {
	if !w.Blind || !w.Context.Empty() || w.Patch == nil || w.Check != nil || w.AtEdge {
		return nil
	}
	fields, err := fieldsOf(w.Patch, w.Checked)
	grown, memory, isAddition := inv.grown(fields)
	if err != nil || !isAddition || grown.fields > DocumentFieldsMax || grown.bytes > BytesMax || memory > ownMemoryMax ||
		len(w.Patch) > BytesMax {
		return nil
	}
	return &Document{inventory: inv, unread: true}
}

// prepare drafts an addition.
func (inv *Inventory) prepare(w Write) (Drafted, error) {
	kernel, err := causal.NewDraft(w.Context, &inv.header, w.Frontier, w.Origin)
	if err != nil {
		return Drafted{}, err
	}
	for i := range inv.lasts {
		kernel.Leave(&inv.lasts[i])
	}
	edit := causal.Edit{Awaits: kernel.Awaits(), Contested: inv.conflicted}
	return Drafted{Edit: edit, Work: len(w.Patch), answer: kernel.Answer(false)}, nil
}
