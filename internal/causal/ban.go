package causal

import (
	"cmp"
	"slices"
	"strings"

	"depotledger.example/depot/internal/codec"
)

// A Scope is a place in a document at which a write replaces what its context has seen.
type Scope struct {
	Path string // a JSON Pointer
	// Inside says that all below Path is replaced too.
	Inside bool
}

// Everything is the scope of a put or a delete. It is the only one that the kernel applies itself,
// since any other needs a look inside the version.
var Everything = Scope{Inside: true}

// Compare orders scopes by their paths.
func (s Scope) Compare(other Scope) int {
	if s.Path != other.Path || s.Inside == other.Inside {
		return strings.Compare(s.Path, other.Path)
	} else if s.Inside {
		return -1
	}
	return 1
}

// A Deadline stands for an origin's versions up to a stamp.
type Deadline struct {
	Origin Origin
	Stamp  int64
}

func (d Deadline) compare(other Deadline) int { return cmp.Compare(d.Origin, other.Origin) }

func (d Deadline) later(other Deadline) Deadline {
	return Deadline{d.Origin, max(d.Stamp, other.Stamp)}
}

// A Selection is versions that are chosen by their dots, stamps or labels. Its lists are never changed in place.
type Selection struct {
	Dots   DotSet     // a label among them chooses every making of its write
	Until  []Deadline // in the order of their origins
	Firsts []First    // in the order of their streams
}

// Has reports whether s chooses v.
func (s Selection) Has(v *Version) bool {
	if s.Empty() {
		return false
	} else if s.Dots.Has(v.Dot) || s.hasMaking(v) {
		return true
	}
	i, found := slices.BinarySearchFunc(s.Until, Deadline{Origin: v.Dot.Origin}, Deadline.compare)
	return found && v.Time <= s.Until[i].Stamp
}

// Empty reports whether s chooses nothing.
func (s Selection) Empty() bool { return len(s.Dots)+len(s.Until)+len(s.Firsts) == 0 }

func (s Selection) entries() int { return len(s.Dots) + len(s.Until) + 2*len(s.Firsts) }

func (s Selection) equal(other Selection) bool {
	return slices.Equal(s.Dots, other.Dots) && slices.Equal(s.Until, other.Until) && slices.Equal(s.Firsts, other.Firsts)
}

func (s Selection) includes(other Selection) bool { return !s.Empty() && s.union(other).equal(s) }

func (s Selection) union(other Selection) Selection {
	if s.equal(other) {
		return s
	}
	return Selection{
		Dots:   s.Dots.Union(other.Dots),
		Until:  mergeSorted(s.Until, other.Until, Deadline.compare, Deadline.later),
		Firsts: mergeSorted(s.Firsts, other.Firsts, First.compare, First.later),
	}
}

// toCome returns the part of s that concerns origins of which it may choose a version that f lacks, or that are kept.
// An origin's ranges stay whole, so that those of many bans merge into few. Once a first making is stable,
// its receipt does the work of its ban. A give-up that takes the receipt lifts the ban too.
func (s Selection) toCome(f *Frontier, kept func(Origin) bool) Selection {
	return Selection{
		Dots:   s.Dots.Of(func(last Dot) bool { return !f.Covers(last) || kept(last.Origin) }),
		Until:  filter(s.Until, func(d Deadline) bool { return !f.passed(d.Origin, d.Stamp) || kept(d.Origin) }),
		Firsts: filter(s.Firsts, func(first First) bool { return !f.Stable(first.Dot) }),
	}
}

func noOrigin(Origin) bool { return false }

// A Ban takes a scope from some versions, whenever they arrive. A write leaves one where its context has seen
// edits that its replica lacks, so it never has to wait for them or be refused.
type Ban struct {
	Scope
	Selection
}

// Bans are in the order of their scopes, with at most one for each. They are never changed in place.
// The bans of one patch choose the same versions, and then share their memory and their encoding.
type Bans []Ban

func (b Ban) compare(other Ban) int { return b.Scope.Compare(other.Scope) }

// At returns the versions that lose exactly that scope.
func (bans Bans) At(scope Scope) Selection {
	if i, found := slices.BinarySearchFunc(bans, Ban{Scope: scope}, Ban.compare); found {
		return bans[i].Selection
	}
	return Selection{}
}

// beyond returns the bans that take something which others, at the same scope or at Everything, do not.
func (bans Bans) beyond(others Bans) Bans {
	if len(others) == 0 {
		return bans
	}
	everywhere := others.At(Everything)
	return filter(bans, func(b Ban) bool {
		return !everywhere.includes(b.Selection) && !others.At(b.Scope).includes(b.Selection)
	})
}

// within returns the first bans whose encoding takes no more than about so many bytes.
func (bans Bans) within(bytes int) Bans {
	const banBytes, entryBytes = 4, 16
	var last Ban
	for i, b := range bans {
		if bytes -= banBytes + len(b.Path) - sharedPrefix(last.Path, b.Path); !b.equal(last.Selection) {
			bytes -= entryBytes * b.entries()
		}
		if last = b; bytes < 0 {
			return bans[:i:i]
		}
	}
	return bans
}

// sorted puts a list in order, with one ban for each scope. It reuses the list's memory.
func (bans Bans) sorted() Bans {
	slices.SortStableFunc(bans, Ban.compare)
	merged := bans[:0]
	for _, b := range bans {
		if last := len(merged) - 1; last >= 0 && merged[last].Scope == b.Scope {
			merged[last].Selection = merged[last].union(b.Selection)
		} else {
			merged = append(merged, b)
		}
	}
	return merged
}

// Union returns the bans of both lists.
func (bans Bans) Union(other Bans) Bans {
	var a, b, both Selection
	return mergeSorted(bans, other, Ban.compare, func(x, y Ban) Ban {
		if !x.equal(a) || !y.equal(b) {
			a, b, both = x.Selection, y.Selection, x.union(y.Selection)
		}
		return Ban{x.Scope, both}
	})
}

// toCome drops what f has made needless. Whoever reads a document applies the bans of its paths,
// so those also stay for each origin that has a live version.
func (bans Bans) toCome(f *Frontier, live func(Origin) bool) (left Bans) {
	var given, needed Selection
	for _, b := range bans {
		if b.Scope == Everything {
			b.Selection = b.Selection.toCome(f, noOrigin)
		} else {
			if !b.equal(given) {
				given, needed = b.Selection, b.Selection.toCome(f, live)
			}
			b.Selection = needed
		}
		if !b.Empty() {
			left = append(left, b)
		}
	}
	return left
}

// Size returns about how many bytes the bans take, in memory or encoded.
func (bans Bans) Size() (bytes int) {
	const entryBytes = 24
	for i, b := range bans {
		if bytes += entryBytes + len(b.Path); i == 0 || !b.equal(bans[i-1].Selection) {
			bytes += entryBytes * b.entries()
		}
	}
	return bytes
}

const (
	banInside  = 1 << iota
	banRepeats // it chooses the same versions as the ban before
	banFirsts
	banFlagBits = iota
)

// Append appends the bans' encoding to b.
func (bans Bans) Append(b []byte) []byte {
	b = codec.AppendUint(b, len(bans))
	var last Ban
	for _, ban := range bans {
		repeats, shared := ban.equal(last.Selection), sharedPrefix(last.Path, ban.Path)
		flags := flag(ban.Inside, banInside) | flag(repeats, banRepeats) | flag(len(ban.Firsts) > 0, banFirsts)
		b = codec.AppendUint(b, uint64(shared)<<banFlagBits|flags)
		if b, last = codec.AppendBytes(b, ban.Path[shared:]), ban; repeats {
			continue
		}
		b = codec.AppendUint(ban.Dots.Append(b), len(ban.Until))
		stamp := int64(0) // which is nearly always the same for all
		for _, d := range ban.Until {
			b, stamp = codec.AppendInt(codec.AppendFixed(b, uint64(d.Origin)), d.Stamp-stamp), d.Stamp
		}
		if len(ban.Firsts) > 0 {
			b = codec.AppendUint(b, len(ban.Firsts))
		}
		for _, first := range ban.Firsts {
			b = first.append(b)
		}
	}
	return b
}

// ReadBans reads what Bans.Append wrote.
func ReadBans(r *codec.Reader) Bans {
	var ban Ban
	bans := codec.ReadList(r, 2, func(r *codec.Reader) Ban {
		flags := r.Uint()
		ban.Scope = Scope{readPath(r, ban.Path, flags>>banFlagBits), flags&banInside != 0}
		if flags&banRepeats == 0 {
			ban.Selection = readSelection(r, flags)
		}
		return ban
	})
	if !rising(bans, Ban.compare) {
		r.Fail()
	}
	return bans
}

func readSelection(r *codec.Reader, flags uint64) Selection {
	stamp := int64(0)
	s := Selection{Dots: readDotSet(r)}
	s.Until = codec.ReadList(r, 9, func(r *codec.Reader) Deadline {
		origin := Origin(r.Fixed())
		stamp += r.Int()
		return Deadline{origin, stamp}
	})
	if flags&banFirsts != 0 {
		s.Firsts = codec.ReadList(r, 2*dotBytes, readFirst)
	}
	if !rising(s.Until, Deadline.compare) || !rising(s.Firsts, First.compare) {
		r.Fail()
	}
	return s
}

// PathBytesMax is the longest JSON Pointer of a field.
const PathBytesMax = 1024

// readPath reads the rest of a path that begins with some bytes of the one before.
func readPath(r *codec.Reader, before string, shared uint64) string {
	rest := r.Bytes()
	if shared > uint64(len(before)) || int(shared)+len(rest) > PathBytesMax {
		r.Fail()
		return ""
	}
	return before[:shared] + string(rest)
}

func sharedPrefix[S string | []byte](a, b S) (n int) {
	for n < min(len(a), len(b)) && a[n] == b[n] {
		n++
	}
	return n
}

func flag(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}
