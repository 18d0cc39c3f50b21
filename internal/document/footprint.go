package document

import "depotledger.example/depot/internal/causal"

// A Footprint is what one patch or delete does, for a reader that reasons about single edits.
type Footprint struct {
	// Parts are those that it still has, in order. It was written with Count of them.
	Parts []Part
	Count int
	// Increments has the amount that it adds to each field. It is nil if there are none.
	Increments map[string]int64
	// Scopes has the paths at which it replaces what it had seen, and says whether it does so inside them too.
	Scopes map[string]bool
}

// A Part is a value, a $max or $min, or an empty object, that a patch left at a path.
type Part struct {
	Path            string
	Number          int
	Marker, Extreme bool

	field field
}

// Beats reports whether p is a $max or a $min that a read would prefer to another.
func (p *Part) Beats(other *Part) bool {
	return p.field.competes(other.field) && p.field.rank(other.field.text) > 0
}

// FootprintOf reads a version whose value has been decoded, or is empty for a delete.
// It leaves out the parts that have been cut, and those that some bans take.
func FootprintOf(v causal.Version, bans causal.Bans) (Footprint, error) {
	if len(v.Value) == 0 {
		return Footprint{Scopes: scope{"": true}}, nil
	}
	fields, rest, err := parsePatch(v.Value)
	if err != nil || len(rest) > 0 {
		return Footprint{}, ErrUnparsable
	}
	parsed := new(Scratch).versionOf(v, fields, bans)
	fp := Footprint{Count: parsed.count, Scopes: scopeOf(fields)}
	for _, p := range parsed.parts {
		fp.Parts = append(fp.Parts, Part{p.path, p.number, p.kind == kindMarker, p.isExtreme(), p.field})
	}
	for _, f := range fields {
		if f.kind != kindIncrement {
			continue
		} else if fp.Increments == nil {
			fp.Increments = map[string]int64{}
		}
		fp.Increments[f.path] = f.amount
	}
	return fp, nil
}

// Replaces reports whether the write takes what it had seen at a path.
func (fp *Footprint) Replaces(path string) bool { return scope(fp.Scopes).covers(path) }

// A Tree is all that a document has at one path and inside it, conflicts included. A nil Tree is an absent field.
type Tree struct {
	// Values differ from each other. Several are a conflict, and so is one beside an object.
	Values [][]byte
	// Members is nil unless the field is an object.
	Members map[string]*Tree
}

// Tree returns the document's, which shares its memory.
func (d *Document) Tree() *Tree { return d.nodes[""].tree() }

func (n *node) tree() *Tree {
	if !n.present() {
		return nil
	}
	t := &Tree{}
	for _, v := range n.values {
		t.Values = append(t.Values, v.JSON)
	}
	if n.object != nil {
		t.Members = make(map[string]*Tree, len(n.children))
	}
	for _, child := range n.children {
		if member := child.tree(); member != nil {
			t.Members[n.nameOf(child)] = member
		}
	}
	return t
}

// SameValues reports whether two fields have equal values, in any order and spelling. Neither may have one twice.
func SameValues(a, b [][]byte) bool {
	if len(a) != len(b) {
		return false
	} else if len(a) == 0 || len(a) == 1 && string(a[0]) == string(b[0]) {
		return true
	}
	var distinct distinctValues
	for _, side := range [][][]byte{a, b} {
		for _, text := range side {
			distinct.add(Value{JSON: text})
		}
	}
	return len(distinct.values) == len(a)
}
