package causal

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"depotledger.example/depot/internal/codec"
)

const (
	// AncestorsMax is how many ancestors a line has room for, and it has one more for each further generation that it has whole.
	// So a record that is overwritten again and again has a long line, and each sibling of a storm a short one.
	AncestorsMax = 16
	// LineMax bounds the longest.
	LineMax = 128
	// ContextAncestorsMax keeps the context of a much-conflicted key small enough for an HTTP header.
	ContextAncestorsMax = 256
	// ancestorBytes is about what one takes without a cut, and lineCutBytesMax the longest cut that it may have.
	ancestorBytes, lineCutBytesMax = 20, 256

	// Untraced is the Reach of an ancestor whose parents the line may lack.
	Untraced = math.MaxUint8
)

// ErrTooFarAhead refuses a write after which the replica could show a value that is older than one that it replaced (R29), or a wrong total (R23).
var ErrTooFarAhead = errors.New("the context has seen edits that have not reached this member, and this write cannot be made exactly without them: " +
	"read here and send the context that you get, or try again once they have come")

// An Ancestor is a version that another replaced, itself or by way of others. A line is a list of them, the furthest back first.
type Ancestor struct {
	Marked
	// Back is how many generations before the line's version it is, by the shortest way. A parent's is one.
	Back uint8
	// Reach is how many generations of the line it takes to have all of this one's parents.
	Reach uint8
	// Cut, unless it is empty, describes the only parts of it that are ancestors. A patch cut those before it had come,
	// so whoever has the line may never have seen the rest (R21). Such an ancestor is never traced.
	Cut Cut
}

// with returns what two ways back to one ancestor say together.
func (a Ancestor) with(b Ancestor) Ancestor {
	return Ancestor{a.Marked, min(a.Back, b.Back), min(a.Reach, b.Reach), Removal{Cut: a.Cut}.with(b.Cut).Cut}
}

// weight is the room that a takes, in ancestors that have no cut.
func (a Ancestor) weight() int { return 1 + len(a.Cut)/ancestorBytes }

// Traces reports whether a write with c leaves no ancestor of its versions at a replica that lacks some edits (R29).
// A version that has come has removed its own, so each way back from one that has not must end at one that has, or at a first value.
func (c Context) Traces(lacks func(Marked) bool) bool {
	traced := map[Marked]bool{}
	for _, s := range c {
		if !lacks(Marked{s.Dot, s.Mark}) {
			continue
		} else if s.Truncated {
			return false
		}
		traced[Marked{s.Dot, s.Mark}] = true
		for _, a := range s.Ancestors {
			traced[a.Marked] = traced[a.Marked] || a.Reach != Untraced
		}
	}
	for m, isTraced := range traced {
		if !isTraced && lacks(m) {
			return false
		}
	}
	return true
}

// Lineage returns the line of a write that replaces c's versions, with at most room ancestors, and whether that lacks some of those versions.
func (c Context) Lineage(room int) (line []Ancestor, truncated bool) {
	for _, s := range c {
		parent := Ancestor{Marked: Marked{s.Dot, s.Mark}, Back: 1, Reach: Untraced}
		if len(c) > AncestorsMax { // there is no room for any further back
			line = append(line, parent)
		} else {
			line = graft(line, parent, s.Ancestors, s.Truncated)
		}
	}
	return tidy(line, room)
}

// LineWith returns the line of a write's answer with the tombstones that its edit replaces unasked, and whether that is truncated. The store adds their lines.
func (s Seen) LineWith(replaces []Replaced) (line []Ancestor, truncated bool) {
	for _, p := range replaces {
		if m := (Marked{p.Dot, p.Mark}); p.Tombstone && !slices.ContainsFunc(s.Ancestors, func(a Ancestor) bool { return a.Marked == m }) {
			line = append(line, Ancestor{Marked: m, Back: 1, Reach: Untraced})
		}
	}
	if line == nil || s.Truncated {
		return s.Ancestors, s.Truncated
	}
	return tidy(append(line, s.Ancestors...), LineMax)
}

// Inherit gives each version that c adds the lines of those ancestors among held that c removes. An edit names only its parents,
// so this is how a replica that did not accept it comes to know the whole line. One that stays keeps its own. It leaves held as it is.
func (c Change) Inherit(held []Version) {
	if len(c.Removes)+len(c.Cuts) == 0 || len(held) == 0 {
		return
	}
	room := max(LineMax/len(held), AncestorsMax) // or a document would have a long line for each field
	for i := range c.Adds {
		v := &c.Adds[i]
		if v.Truncated {
			continue
		}
		var found []Ancestor
		for _, a := range v.Ancestors {
			if a.Reach != Untraced && a.Mark.IsHash() { // format 1 does not say
				continue
			}
			if at, holds := findVersion(held, a.Dot); holds && !a.Mark.Differs(held[at].Mark()) && c.ends(&held[at]) {
				a.Cut = "" // it has come, so whoever reads here has seen it all
				found = graft(found, a, held[at].Ancestors, held[at].Truncated)
			}
		}
		if found != nil {
			v.Ancestors, v.Truncated = tidy(append(found, v.Ancestors...), room)
		}
	}
}

// ends reports whether c leaves nothing of v.
func (c Change) ends(v *Version) bool {
	if i, cuts := findRemoval(c.Cuts, v.Dot); cuts {
		_, all := v.Cut.With(c.Cuts[i].Cut)
		return all
	}
	_, removes := slices.BinarySearchFunc(c.Removes, v.Dot, Dot.Compare)
	return removes
}

// graft adds an ancestor to a line, and behind it the ancestor's own line.
func graft(line []Ancestor, a Ancestor, own []Ancestor, truncated bool) []Ancestor {
	further := func(generations uint8) uint8 {
		if generations == 0 {
			return 0
		}
		return uint8(min(int(generations)+int(a.Back), Untraced))
	}
	line = slices.Grow(line, len(own)+2)
	for _, older := range own {
		older.Back, older.Reach = further(max(older.Back, 1)), further(older.Reach)
		line = append(line, older)
	}
	if a.Reach = further(uint8(min(len(own), 1))); truncated {
		a.Reach = Untraced
	}
	return append(line, a)
}

// tidy makes a line of ancestors that are in no order and may repeat, in their memory. It keeps the nearest that there is room for.
func tidy(all []Ancestor, room int) (line []Ancestor, truncated bool) {
	slices.SortFunc(all, func(a, b Ancestor) int {
		if a.Dot != b.Dot {
			return a.Dot.Compare(b.Dot)
		}
		return cmp.Compare(a.Mark, b.Mark)
	})
	line = all[:0]
	for _, a := range all {
		if last := len(line) - 1; last >= 0 && line[last].Marked == a.Marked {
			line[last] = line[last].with(a)
		} else {
			line = append(line, a)
		}
	}
	slices.SortFunc(line, func(a, b Ancestor) int {
		if a.Back != b.Back {
			return cmp.Compare(b.Back, a.Back)
		}
		return a.Dot.Compare(b.Dot)
	})
	return nearest(line, fitting(line, room))
}

// fitting returns how many of a line's last ancestors there is room for.
func fitting(line []Ancestor, room int) (n int) {
	for _, a := range slices.Backward(line) {
		if room -= a.weight(); room < 0 || n >= AncestorsMax+max(0, int(a.Back)-2) {
			break
		}
		n++
	}
	return n
}

// nearest returns the last n of a line, which it leaves as it is, and whether that drops a parent.
func nearest(line []Ancestor, n int) (_ []Ancestor, truncated bool) {
	dropped := len(line) - n
	if dropped <= 0 {
		return line, false
	}
	broken := line[dropped-1].Back // the first generation that is not whole
	line = append([]Ancestor(nil), line[dropped:]...)
	for i, a := range line {
		if a.Reach >= max(broken, 1) {
			line[i].Reach = Untraced
		}
	}
	return line, broken <= 1
}

// shorten keeps the nearest n of s's ancestors.
func (s *Seen) shorten(n int) {
	line, truncated := nearest(s.Ancestors, n)
	s.Ancestors, s.Truncated = line, s.Truncated || truncated
}

// Trim drops the generations that lie behind stable versions, since every replica has those.
func (s *Seen) Trim(stable Clock) {
	if stable.Covers(s.Dot) {
		s.shorten(0)
		return
	}
	needed := 1
	for _, a := range s.Ancestors {
		if !a.Mark.IsHash() { // format 1 does not say what lies behind it
			return
		} else if stable.Covers(a.Dot) {
			continue
		}
		if needed = max(needed, int(a.Back)); a.Reach != Untraced {
			needed = max(needed, int(a.Reach))
		}
	}
	if first := slices.IndexFunc(s.Ancestors, func(a Ancestor) bool { return int(a.Back) <= needed }); first > 0 {
		s.shorten(len(s.Ancestors) - first)
	}
}

// ShareRoom shortens c's lines to so many ancestors in all. They take turns, so that one long line does not crowd out the others' parents.
func (c Context) ShareRoom(room int) {
	shares := make([]int, len(c))
	for before := -1; room > 0 && room != before; {
		before = room
		for i, s := range c {
			if room > 0 && shares[i] < len(s.Ancestors) {
				shares[i]++
				room -= s.Ancestors[len(s.Ancestors)-shares[i]].weight()
			}
		}
	}
	for i, n := range shares {
		c[i].shorten(n)
	}
}

// forget drops the ancestors that are chosen, and leaves their memory as it is.
func (s *Seen) forget(chosen func(Marked) bool) {
	if is := func(a Ancestor) bool { return chosen(a.Marked) }; slices.ContainsFunc(s.Ancestors, is) {
		s.Ancestors, s.Truncated = slices.DeleteFunc(slices.Clone(s.Ancestors), is), true
	}
}

// ForgetAncestors drops v's line.
func (v *Version) ForgetAncestors() {
	v.Ancestors, v.Truncated = nil, v.Truncated || len(v.Ancestors) > 0
}

// appendPlace appends where a is in its line, unless it is of format 1, which has no room for that. A zero ahead of that says that its cut follows.
func (a Ancestor) appendPlace(b []byte) []byte {
	if !a.Mark.IsHash() {
		return b
	} else if a.Cut != "" || a.Back == 0 {
		b = codec.AppendBytes(append(b, 0), a.Cut)
	}
	return append(b, a.Back, a.Reach)
}

// readPlace reads what appendPlace wrote. One of format 1 is taken to be a generation of its own, with so many after it, and to be traced.
func readPlace(r *codec.Reader, m Marked, after int) Ancestor {
	if !m.Mark.IsHash() {
		return Ancestor{Marked: m, Back: uint8(min(after+1, Untraced))}
	}
	a := Ancestor{Marked: m, Back: uint8(r.Narrow(1))}
	if a.Back == 0 {
		a.Cut, a.Back = Cut(r.Bytes()), uint8(r.Narrow(1))
	}
	a.Reach = uint8(r.Narrow(1))
	return a
}

func appendLine(b []byte, line []Ancestor) []byte {
	b = codec.AppendUint(b, len(line))
	for _, a := range line {
		b = a.appendPlace(a.Marked.Append(b))
	}
	return b
}
