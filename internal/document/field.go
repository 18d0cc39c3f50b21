package document

import (
	"bytes"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"depotledger.example/depot/internal/causal"
)

// A PartID names one part of one version. The parts of a write that is being drafted have the zero dot.
type PartID struct {
	Dot    causal.Dot
	Number int
}

// A Field is all that a document has at one JSON Pointer, whether or not that is in conflict, or lies under a conflict.
type Field struct {
	Values [][]byte // as JSON; only one that is inside an array may be an object
	Names  []string // of its members, if it is an object
	Object bool     // it is one, perhaps with no members
	// Plain says that the field is empty, or is the one value that Holder wrote, and that the record has no ban or remaking.
	// An edit then changes it only by cutting that part, or by writing at its Anchor or inside that.
	Plain  bool
	Holder PartID
	// Unknown says that the field has too many concurrent values to be read at once. It is then empty.
	Unknown bool
}

// NoteUnreadable says that an empty patch has stood in for one that could not be read.
func (d *Document) NoteUnreadable() { d.unread = true }

// Ordinary reports whether d was read whole, and has no ban or remaking. Any replica that has had the same edits
// of a field then has the same parts there, and the next edit does the same to them.
func (d *Document) Ordinary() bool {
	return !d.partial && !d.unread && !d.HasBans() && !slices.ContainsFunc(d.versions, (*version).Remade)
}

func (d *Document) field(path string) Field {
	f := Field{Plain: d.Ordinary()}
	if n := d.nodes[path]; n.present() {
		f.Object = n.object != nil
		for _, v := range n.values {
			f.Values = append(f.Values, v.JSON)
		}
		for _, child := range n.children {
			if child.present() {
				f.Names = append(f.Names, pointerUnescaper.Replace(child.path[len(path)+1:]))
			}
		}
		live := 0
		for _, p := range n.parts {
			if !p.dead {
				live, f.Holder = live+1, p.id()
			}
		}
		if f.Plain = f.Plain && n.object == nil && n.counter == nil && live == 1; !f.Plain {
			f.Holder = PartID{}
		}
	}
	for anchor, above := Anchor(path), parent(path); len(above) >= len(anchor); above = parent(above) {
		if n := d.nodes[above]; n != nil {
			for _, v := range n.values {
				if inner := Descend(v.JSON, jsontext.Pointer(path[len(above):])); inner != nil {
					f.Values, f.Plain, f.Holder = append(f.Values, inner), false, PartID{}
				}
			}
		}
	}
	return f
}

func (p *part) id() PartID { return PartID{p.of.Dot, p.number} }

// Anchor returns a path up to its first step that could be into an array, or all of it. The path must not be empty.
// Only a patch that writes at a path's anchor, above it or inside it can change what is at the path.
func Anchor(path string) string {
	for i := 1; i+1 < len(path); i++ {
		if path[i] == '/' && path[i+1] >= '0' && path[i+1] <= '9' {
			return path[:i]
		}
	}
	return path
}

// Within reports whether a path is the outer one, or lies inside it.
func Within(path, outer string) bool {
	return strings.HasPrefix(path, outer) && (len(path) == len(outer) || path[len(outer)] == '/')
}

// Descend returns what a pointer leads to inside a well-formed value, or nil.
func Descend(value []byte, pointer jsontext.Pointer) []byte {
	for step := range pointer.Tokens() {
		outer := value
		value = nil
		for name, member := range Members(outer) {
			if name == step {
				value = member
				break
			}
		}
	}
	return value
}

// Members yields the members of a well-formed JSON object, or the elements of an array with their numbers. Other values have none.
func Members(value []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		if len(value) == 0 || value[0] != '[' && value[0] != '{' {
			return
		}
		p := patchParser{text: value, at: 1}
		for i := 0; p.peek() != ']' && p.peek() != '}'; i++ {
			name := strconv.Itoa(i)
			if value[0] == '{' {
				name = string(p.name())
			}
			if member, _ := p.leaf(math.MinInt); !yield(name, member) { // from that depth none is too deep
				return
			}
		}
	}
}

// A Step is one thing that a patch does, at a path and to all that is inside it.
type Step struct {
	Path string
	// Value is nil unless the step writes a value, or offers one to $max or $min. That is then the part of its version with this Number.
	Value  []byte
	Number int
	// Removes says that it is a null.
	Removes bool
}

// AppendSteps appends those of a patch. Their values share its memory.
func AppendSteps(steps []Step, patch []byte) ([]Step, error) {
	parser := patchParsers.Get().(*patchParser)
	defer parser.release()
	if rest, err := parser.parse(patch); err != nil || len(rest) > 0 {
		return steps, ErrUnparsable
	}
	number := 0
	for _, f := range parser.fields {
		if f.kind == kindValue || f.isExtreme() {
			steps = append(steps, Step{Path: f.path, Value: f.text, Number: number})
		} else if f.kind == kindNull || f.kind != kindObject && f.path != "" { // the root's marker changes no field
			steps = append(steps, Step{Path: f.path, Removes: f.kind == kindNull})
		}
		if f.isPart() {
			number++
		}
	}
	return steps, nil
}

// Exists reports whether a reader would find a document.
func (d *Document) Exists() bool { return d.nodes[""].present() || d.partial }

// ViewOf is View for some paths alone. An array that one of them leads into is given whole, and so are the values of a conflict above one.
func (d *Document) ViewOf(paths []string) View {
	if !d.Exists() {
		return View{}
	}
	d.findBases()
	root := d.nodes[""].pruned(paths)
	return View{JSON: root.appendObject(nil), Conflicts: root.appendConflicts(nil), Partial: d.partial}
}

// pruned returns a copy of n with only the children that lead to some paths.
func (n *node) pruned(paths []string) *node {
	kept := *n
	kept.children = nil
	for _, child := range n.children {
		leads := slices.ContainsFunc(paths, func(path string) bool { return Within(path, child.path) })
		if slices.Contains(paths, child.path) || leads && child.conflicted() {
			kept.children = append(kept.children, child)
		} else if leads {
			above := child.pruned(paths)
			isArray := len(above.values) == 1 && bytes.HasPrefix(above.values[0].JSON, []byte("["))
			if len(above.children) > 0 || isArray {
				kept.children = append(kept.children, above)
			}
		}
	}
	return &kept
}
