package document

import (
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/causal"
)

// A View is a document as a reader sees it.
type View struct {
	// JSON is an object of the fields that are not in conflict, in the order of
	// their paths. It is nil if there is no document.
	JSON      []byte
	Conflicts []Conflict // in the same order, an object's before those inside it
	// Patches are those that still have a value or a marker, in dot order. No collapse changes them.
	Patches []causal.Dot
	// Shown is Patches as clients are given their dots, in order. It is nil if that is the same.
	Shown []causal.Dot
	// Increments has each origin's latest increment of any field, replaced or not, in dot order.
	Increments []causal.Dot
	// Sources is nil unless the reader asked for it.
	Sources []Source
	// Marks is nil unless the document is sealed.
	Marks []string
	// Partial says that the document is too large to read at once, and that some patches are left out.
	Partial bool
}

// A Conflict is a field that has several different values. None of them wins.
type Conflict struct {
	Path   string // a JSON Pointer
	Values []Value
	// Also has the other writes of those values, each spelt as it is in Values.
	Also []Value
}

// detached returns a source that a View can keep, though the memory of its record is reused.
func detached(source causal.Version) causal.Version {
	source.Author = slices.Clone(source.Author)
	return source
}

// View returns what a reader sees. Replicas that have delivered the same edits return the same.
func (d *Document) View() View {
	d.findBases()
	v := View{Partial: d.partial, Increments: latestIncrements(d.record.Sums), Marks: d.marks()}
	if root := d.nodes[""]; root.present() || d.partial {
		v.JSON = root.appendObject(make([]byte, 0, 256))
		v.Conflicts = root.appendConflicts(nil)
	}
	for _, patch := range d.versions {
		if slices.ContainsFunc(patch.parts, func(p part) bool { return !p.dead }) {
			v.Patches = append(v.Patches, patch.Dot)
			if shown := patch.ShownDot(); v.Shown != nil {
				v.Shown = append(v.Shown, shown)
			} else if shown != patch.Dot {
				v.Shown = append(slices.Clone(v.Patches[:len(v.Patches)-1]), shown)
			}
		}
	}
	slices.SortFunc(v.Shown, causal.Dot.Compare)
	return v
}

// Conflicted reports whether the view would have a conflict, if it had room for every patch.
func (d *Document) Conflicted() bool {
	if d.partial {
		return d.hasConflictAnywhere()
	}
	return d.nodes[""].holdsConflict()
}

// mayConflict is Conflicted, but takes a partial document to have one rather than read it again.
func (d *Document) mayConflict() bool { return d.partial || d.Conflicted() }

func (n *node) holdsConflict() bool {
	return n.conflicted() || slices.ContainsFunc(n.children, (*node).holdsConflict)
}

// Size returns about how much memory v holds.
func (v View) Size() int {
	const dotBytes = 16
	size := len(v.JSON) + dotBytes*(len(v.Patches)+len(v.Shown)+len(v.Increments)) + markBytes*len(v.Marks)
	for _, source := range v.Sources {
		size += partBytes + len(source.Path)
	}
	for _, c := range v.Conflicts {
		for _, value := range c.Values {
			size += partBytes + len(c.Path) + len(value.JSON)
		}
		size += partBytes * len(c.Also)
	}
	return size
}

var pointerUnescaper = strings.NewReplacer("~0", "~", "~1", "/")

func (n *node) nameOf(child *node) string {
	name := child.path[len(n.path)+1:]
	if strings.IndexByte(name, '~') >= 0 {
		return pointerUnescaper.Replace(name)
	}
	return name
}

func (n *node) appendObject(b []byte) []byte {
	b = append(b, '{')
	start := len(b)
	for _, child := range n.children {
		if !child.present() || child.conflicted() {
			continue
		} else if len(b) > start {
			b = append(b, ',')
		}
		b, _ = jsontext.AppendQuote(b, n.nameOf(child)) // it has been parsed as UTF-8
		if b = append(b, ':'); child.object != nil {
			b = child.appendObject(b)
		} else {
			b = append(b, child.values[0].JSON...)
		}
	}
	return append(b, '}')
}

// appendConflicts copies what it needs, so that a view does not keep whole patches in memory.
func (n *node) appendConflicts(conflicts []Conflict) []Conflict {
	if n.conflicted() {
		c := Conflict{Path: n.path}
		for _, v := range n.values {
			c.Values = append(c.Values, Value{JSON: append([]byte(nil), v.JSON...), From: detached(v.From)})
		}
		if c.Also = n.repeats(c.Values); n.object != nil {
			c.Values = append(c.Values, Value{JSON: n.appendObject(nil), From: detached(n.object.of.source())})
		}
		conflicts = append(conflicts, c)
	}
	for _, child := range n.children {
		conflicts = child.appendConflicts(conflicts)
	}
	return conflicts
}

// repeats returns the writes that are not among n's values only because an equal one is.
func (n *node) repeats(values []Value) (also []Value) {
	if len(n.parts) <= len(values) && n.counter == nil {
		return nil
	}
	byDot, byText := map[causal.Dot][]byte{}, map[string][]byte{}
	for _, v := range values {
		byDot[v.From.Dot] = v.JSON
	}
	for _, p := range n.parts { // of equal values the first is the one that is shown
		if p.dead || p.kind == kindMarker || p.isExtreme() {
			continue
		} else if shown, isShown := byDot[p.of.Dot]; isShown {
			byText[canonical(p.text)] = shown
		} else if shown, equal := byText[canonical(p.text)]; equal {
			also = append(also, Value{JSON: shown, From: detached(p.of.source())})
		}
	}
	return also
}
