package document

import (
	"bytes"
	"iter"
	"math/big"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/causal"
)

const (
	// MemoryMax bounds the live parts that one Merge reads. Hundreds of replicas can each
	// add a megabyte at once, and then the document is read, and mended, a piece at a time.
	MemoryMax = 32 << 20
	// partBytes is about the memory that a part and its node take, apart from their text.
	partBytes = 256
)

// memoryMax is MemoryMax, and ownMemoryMax is how far the patches at one replica may take a document. Only tests change them.
var memoryMax, ownMemoryMax = MemoryMax, MemoryMax / 2

// A Document is a record, read as the merge of its patches.
type Document struct {
	record    causal.Record
	versions  []*version // those that were read, in dot order
	nodes     map[string]*node
	mark      *node  // the one at MarkPath, which every read and write asks for
	spare     []node // are allocated together
	memory    int
	parsed    int // as in a Scratch
	partial   bool
	patches   Patches // all the record's, if it is partial
	bases     []*part // that findBases has taken from the patches which were left out
	err       error   // as in Err
	unsure    bool
	unread    bool                      // as in NoteUnreadable
	rest      iter.Seq[*causal.Version] // the record's other versions, if Merge was not given all
	inventory *Inventory                // in place of all the rest, if it is from [Inventory.DocumentFor]
}

// A node is all that the versions have at one path.
type node struct {
	path     string
	parts    []*part
	children []*node

	// What the live parts come to.
	values  []Value  // which differ
	object  *part    // the newest that shows the field to be an object, if any does
	counter *counter // nil unless the field has a live increment

	// Most nodes need no more room than this for their parts and values.
	onePart  [1]*part
	oneValue [1]Value
}

// A Value is one that a field has.
type Value struct {
	JSON []byte
	From causal.Version // the dot, time and author of the patch that wrote it
	// counted says that increments have gone into it.
	counted bool
	kind    kind // of the part that gave it
}

func (p *part) value() Value { return Value{JSON: p.text, From: p.of.source(), kind: p.kind} }

// Merge reads a record. decode returns a version's value as it was written, and a partial document may ask it again.
func Merge(record causal.Record, decode func(causal.Version) ([]byte, error)) (*Document, error) {
	patches := patchesOf(record.Versions, decode)
	d, err := new(Scratch).merge(record, patches)
	if err == nil {
		d.RereadBy(patches)
	}
	return d, err
}

// Merge is [Merge] for a document that lasts until Release. If that is partial, it needs RereadBy before it is read.
func (s *Scratch) Merge(record causal.Record, decode func(causal.Version) ([]byte, error)) (*Document, error) {
	return s.merge(record, patchesOf(record.Versions, decode))
}

func patchesOf(versions []causal.Version, decode func(causal.Version) ([]byte, error)) Patches {
	return func(yield func(causal.Version, error) bool) {
		for _, v := range versions {
			if v.Tombstone {
				continue
			}
			var err error
			if v.Value, err = decode(v); !yield(v, err) || err != nil {
				return
			}
		}
	}
}

func (s *Scratch) merge(record causal.Record, patches Patches) (*Document, error) {
	d := &Document{record: record, versions: make([]*version, 0, len(record.Versions))}
	fields := 0
	for v, err := range patches {
		if err != nil {
			return nil, err
		}
		parsed, err := s.parseVersion(v, record.Bans)
		if err != nil {
			return nil, err
		}
		if d.partial = d.memory > memoryMax && len(parsed.parts) > 0; d.partial {
			break
		}
		d.versions, d.memory, fields = append(d.versions, parsed), d.memory+parsed.memory(), max(fields, len(parsed.parts))
	}
	d.parsed = s.parsed
	fields++ // the longest patch is the best guess, and a later one may add another
	d.nodes, d.spare = s.newMap(fields+1), s.nodes.take(fields)
	root := &s.nodes.take(1)[0]
	d.nodes[""], root.children = root, s.children.take(fields)[:0]
	for _, v := range d.versions {
		d.place(v)
	}
	d.count(record.Sums, record.Offsets)
	d.nodes[""].settle()
	return d, nil
}

// Memory returns about how much d holds.
func (d *Document) Memory() int { return d.memory + d.record.Header.Memory() }

// LeaveOut notes the versions that follow those which Merge was given. They are gone through once, by Context or Prepare.
func (d *Document) LeaveOut(rest iter.Seq[*causal.Version]) { d.partial, d.rest = true, rest }

// each visits all the record's versions in order, with the parsed form of each that has been read.
func (d *Document) each(visit func(*causal.Version, *version)) {
	read := d.versions
	for head := range d.record.All() {
		var parsed *version
		if len(read) > 0 && read[0].Dot == head.Dot {
			parsed, read = read[0], read[1:]
		}
		visit(head, parsed)
	}
	if d.rest != nil {
		for head := range d.rest {
			visit(head, nil)
		}
	}
}

func (d *Document) add(v *version) {
	d.versions, d.memory = append(d.versions, v), d.memory+v.memory()
	d.place(v)
}

// place gives each of a version's parts to its node.
func (d *Document) place(v *version) {
	for i := range v.parts {
		if p := &v.parts[i]; !p.dead {
			n := d.node(p.path)
			n.parts = append(n.parts, p)
		}
	}
}

// node returns the node at a path, which it makes if need be.
func (d *Document) node(path string) *node {
	n := d.nodes[path]
	if n == nil {
		if len(d.spare) == 0 {
			d.spare = make([]node, 1+len(d.nodes)/8)
		}
		n, d.spare = &d.spare[0], d.spare[1:]
		n.path, n.parts = path, n.onePart[:0]
		above := d.node(parent(path))
		d.nodes[path], above.children = n, append(above.children, n)
		if path == MarkPath {
			d.mark = n
		}
	}
	return n
}

// settle works out the values of n and all inside it. It returns the newest live part among them, or nil.
func (n *node) settle() (newest *part) {
	n.values, n.object = nil, nil
	slices.SortFunc(n.children, func(a, b *node) int { return strings.Compare(a.path, b.path) })
	for _, child := range n.children {
		n.object = newer(n.object, child.settle())
	}
	var lastIncrement *part
	if n.counter != nil {
		lastIncrement = &n.counter.newest
	}
	distinct := distinctValues{values: n.oneValue[:0]}
	counted, extremes := false, false
	for _, p := range n.parts {
		if p.dead {
			continue
		} else if p.kind == kindMarker {
			n.object = newer(n.object, p)
		} else if p.isExtreme() {
			extremes, newest = true, newer(newest, p)
		} else {
			v := p.value()
			if lastIncrement != nil {
				if base, ok := integer(p.text); ok {
					v.JSON, v.counted, counted = new(big.Int).Add(big.NewInt(base), &n.counter.total).Append(nil, 10), true, true
				}
			}
			distinct.add(v)
			newest = newer(newest, p)
		}
	}
	if lastIncrement != nil && !counted {
		distinct.add(Value{JSON: n.counter.total.Append(nil, 10), From: lastIncrement.of.source(), counted: true})
	}
	if n.values = distinct.values; extremes {
		n.values = applyExtremes(n.values, n.bestExtremes())
	}
	return newer(newer(newest, lastIncrement), n.object)
}

// newer returns the part that was written later by its origin's wall clock, which
// chooses only whose name is shown. Either may be nil.
func newer(a, b *part) *part {
	if a == nil || b != nil && (b.of.Time > a.of.Time || b.of.Time == a.of.Time && b.of.Dot.Compare(a.of.Dot) > 0) {
		return b
	}
	return a
}

// distinctValues gathers a field's values, and keeps the first of those that are equal.
type distinctValues struct {
	values []Value
	known  map[string]bool // made for the second
}

func (d *distinctValues) add(v Value) {
	if len(d.values) > 0 {
		if d.known == nil {
			d.known = map[string]bool{canonical(d.values[0].JSON): true}
		}
		text := canonical(v.JSON)
		if d.known[text] {
			return
		}
		d.known[text] = true
	}
	d.values = append(d.values, v)
}

// canonical spells equal values alike, whatever their escapes and the order of their
// names. Numbers stay as they are: 1.0 and 1.00 may be different measurements.
func canonical(text []byte) string {
	v := jsontext.Value(bytes.Clone(text))
	_ = v.Format(jsontext.ReorderRawObjects(true)) // it has been parsed once
	return string(v)
}

func (n *node) present() bool { return n != nil && (n.object != nil || len(n.values) > 0) }

func (n *node) conflicted() bool { return len(n.values) > 1 || len(n.values) > 0 && n.object != nil }

// A size is what the limits of a document count.
type size struct{ fields, bytes int }

// digitsMax is the length of the longest 64-bit count.
const digitsMax = len("-9223372036854775808")

// size takes every count to be of one length if hidden is set, so that no refusal shows how many digits it has.
// It then also takes a field with an extreme to be as long as its longest part, whichever of those has won.
func (d *Document) size(hidden bool) (s size) {
	for _, n := range d.nodes {
		if n.present() && n.path != "" {
			s.fields, s.bytes = s.fields+1, s.bytes+len(n.path)-len(parent(n.path))
			if hidden && n.hasExtreme() {
				s.bytes += len(slices.MaxFunc(n.parts, func(a, b *part) int { return len(a.text) - len(b.text) }).text)
				continue
			}
			for _, v := range n.values {
				if hidden && v.counted {
					s.bytes += digitsMax
				} else {
					s.bytes += len(v.JSON)
				}
			}
		}
	}
	return s
}
