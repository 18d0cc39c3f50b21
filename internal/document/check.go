package document

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// check gives Write.Check the document as the patch leaves it. The patch must have been applied to d.doc.
func (d *draft) check(existed bool) error {
	root := d.doc.nodes[""]
	switch {
	case d.Check == nil || d.Patch == nil || !root.present():
		return nil
	case existed && len(d.fields) == 1 && d.fields[0].path == "": // {} changes nothing
		return nil
	case d.doc.partial && onlyRemoves(d.fields): // only removals can make it small enough to judge
		return nil
	}
	o := outcome{fields: d.fields, hidden: d.WriteOnly, sealing: d.Sealing != nil}
	if d.WriteOnly && slices.ContainsFunc(d.fields, func(f field) bool { return f.kind == kindIncrement || f.isExtreme() }) {
		worst := outcome{fields: d.fields, hidden: true, worst: true, sealing: o.sealing}
		if err := d.Check(worst.appendObject(nil, root)); err != nil {
			return fmt.Errorf("%w (without the right to read, $inc counts as if it had no end, and $max or $min as if it won)", err)
		}
	}
	if d.WriteOnly && slices.ContainsFunc(d.fields, func(f field) bool { return keepsIncrements(&f, d.doc.nodes[f.path]) }) {
		for _, end := range []int64{-math.MaxInt64, math.MaxInt64} {
			worst := outcome{fields: d.fields, hidden: true, worst: true, unseen: end, sealing: o.sealing}
			if err := d.Check(worst.appendObject(nil, root)); err != nil {
				return fmt.Errorf("%w (without the right to read, increments that the context has not seen count as if they had no end)", err)
			}
		}
	}
	return d.Check(o.appendObject(make([]byte, 0, 256), root))
}

// keepsIncrements reports whether a field that has been applied sets a count to which unseen increments still add.
func keepsIncrements(f *field, n *node) bool {
	_, isInteger := integer(f.text)
	return f.kind == kindValue && isInteger && n != nil && n.counter != nil
}

// onlyRemoves reports whether a patch has nothing but nulls, and the objects around them. An object comes straight after its last member.
func onlyRemoves(fields []field) bool {
	for i, f := range fields {
		if f.kind != kindNull && (i == 0 || !strings.HasPrefix(fields[i-1].path, f.path+"/")) {
			return false
		}
	}
	return true
}

// An outcome spells a patched document with one value for every field. A field in conflict has
// the patch's own value, so that a conflict hides nothing that the patch wrote, or else the newest.
type outcome struct {
	fields []field
	byPath map[string]*field // made when it is first needed
	// hidden leaves out of a value that the patch sets the increments which its context has not seen.
	hidden bool
	// worst makes the result of each operator independent of what the field held, so that a writer
	// who may not read cannot find a count or an extreme by trying which operands are refused.
	worst bool
	// unseen, unless it is zero, stands for a value that the patch sets together with those increments.
	unseen int64
	// sealing leaves out the mark, which no schema need allow.
	sealing bool
}

// written returns the patch's field at a path, or nil.
func (o *outcome) written(path string) *field {
	if o.byPath == nil {
		o.byPath = make(map[string]*field, len(o.fields))
		for i := range o.fields {
			o.byPath[o.fields[i].path] = &o.fields[i]
		}
	}
	return o.byPath[path]
}

func (o *outcome) appendObject(b []byte, n *node) []byte {
	b = append(b, '{')
	start := len(b)
	for _, child := range n.children {
		if !child.present() || o.sealing && child.path == MarkPath {
			continue
		} else if len(b) > start {
			b = append(b, ',')
		}
		b, _ = jsontext.AppendQuote(b, n.nameOf(child)) // it has been parsed as UTF-8
		b = append(b, ':')
		if value := o.value(child); value != nil {
			b = append(b, value...)
		} else {
			b = o.appendObject(b, child)
		}
	}
	return append(b, '}')
}

// value returns that of a field which is present, or nil if it counts as an object.
func (o *outcome) value(n *node) []byte {
	if o.hidden || n.conflicted() {
		switch f := o.written(n.path); {
		case f == nil:
		case f.kind == kindIncrement && o.worst && f.amount < 0:
			return strconv.AppendInt(nil, -math.MaxInt64, 10)
		case f.kind == kindIncrement && o.worst:
			return strconv.AppendInt(nil, math.MaxInt64, 10)
		case f.kind == kindIncrement:
			if i := slices.IndexFunc(n.values, func(v Value) bool { return v.counted }); i >= 0 {
				return n.values[i].JSON
			}
		case o.unseen != 0 && keepsIncrements(f, n):
			return strconv.AppendInt(nil, o.unseen, 10)
		case f.kind == kindValue, f.isExtreme() && (o.worst || n.conflicted()):
			return f.text
		case (f.kind == kindObject || f.kind == kindMarker) && n.object != nil:
			return nil
		}
	}
	var newest *Value
	for i := range n.values {
		if newest == nil || n.values[i].From.Time > newest.From.Time {
			newest = &n.values[i]
		}
	}
	if newest == nil || n.object != nil && n.object.of.Time > newest.From.Time {
		return nil
	}
	return newest.JSON
}
