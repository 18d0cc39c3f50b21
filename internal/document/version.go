package document

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A part is a value or a marker that a patch left at one path. Parts are numbered in the order of the patch's fields.
type part struct {
	field
	of     *version
	number int
	dead   bool // the write that is being drafted takes it
}

// A version is what is left of a patch. It has neither its value nor its dead parts, which are those that have been
// cut or banned. So nothing that is worked out from it depends on whether the patch has been collapsed.
type version struct {
	causal.Version
	parts []part
	count int // of the parts that it was written with, dead or alive
	// banned says that some part is dead only by a ban, littered that the value has a field which is
	// neither a live part nor an object, and wasteful that most of the value is dead.
	banned, littered, wasteful bool
}

// ErrUnparsable says that a stored version is no patch. No sound replica makes one.
var ErrUnparsable = fmt.Errorf("it is no patch: %w", codec.ErrMalformed)

// Parses reports whether a decoded value is one that a version may have.
func Parses(value []byte) bool {
	_, err := parseVersion(causal.Version{Value: value}, nil)
	return err == nil
}

// parseVersion leaves out the parts that have been cut, and those that a record's bans take.
func parseVersion(v causal.Version, bans causal.Bans) (*version, error) {
	return new(Scratch).parseVersion(v, bans)
}

func (s *Scratch) parseVersion(v causal.Version, bans causal.Bans) (*version, error) {
	parser := patchParsers.Get().(*patchParser)
	defer parser.release()
	rest, err := parser.parse(v.Value)
	if err == nil && len(rest) > 0 {
		err = errTrailing
	}
	if err != nil {
		return nil, fmt.Errorf("version %s of a document: %w: %v", v.Dot, ErrUnparsable, err)
	}
	parsed := s.versionOf(v, parser.fields, bans)
	if v.Cut != "" {
		parsed.count = max(parsed.count, notedCount(parser.fields))
	}
	parsed.littered = parsed.littered || len(parsed.parts) < parsed.count
	parsed.wasteful = parsed.littered && parsed.wastes(len(v.Value))
	if len(v.Value) > 2*parsed.memory() { // which its parts must not keep in memory
		for i := range parsed.parts {
			p := &parsed.parts[i]
			p.path, p.text = strings.Clone(p.path), bytes.Clone(p.text)
		}
	}
	s.parsed += len(v.Value) + partBytes*(len(parser.fields)-1-len(parsed.parts))
	return parsed, nil
}

func versionOf(fields []field) *version { return new(Scratch).versionOf(causal.Version{}, fields, nil) }

func (s *Scratch) versionOf(v causal.Version, fields []field, bans causal.Bans) *version {
	parsed := &s.versions.take(1)[0]
	v.Value = nil
	parsed.Version, parsed.parts = v, s.parts.take(v.Cut.Leaves(len(fields)))[:0]
	for _, f := range fields {
		if !f.isPart() {
			parsed.littered = parsed.littered || f.kind != kindObject
			continue
		}
		switch p := (part{field: f, of: parsed, number: parsed.count}); {
		case v.Cut.Takes(p.number) || !s.keeps(p.path):
		case p.bannedBy(bans):
			parsed.banned = true
		default:
			parsed.parts = append(parsed.parts, p)
		}
		parsed.count++
	}
	const spareMax = 8
	if cap(parsed.parts) > 2*len(parsed.parts)+spareMax {
		parsed.parts = append([]part(nil), parsed.parts...)
	}
	return parsed
}

// cutOfDead returns the cut that leaves only the parts which v was read with.
func (v *version) cutOfDead() causal.Cut { return v.cutOf(true, func(*part) bool { return false }) }

// cutOfWrite returns what the write that is being drafted takes. It repeats no other edit's cut, since a salvage may enter it without that edit.
func (v *version) cutOfWrite() causal.Cut {
	return v.cutOf(false, func(p *part) bool { return p.dead })
}

// cutOf returns the cut of the chosen parts. It also takes those that v no longer has, if gone is set.
func (v *version) cutOf(gone bool, chosen func(*part) bool) causal.Cut {
	next := 0
	return causal.CutParts(v.count, func(number int) bool {
		if next == len(v.parts) || v.parts[next].number != number {
			return gone
		}
		next++
		return chosen(&v.parts[next-1])
	})
}

// bannedBy reports whether a ban at the part's path, or over it, chooses its version.
func (p *part) bannedBy(bans causal.Bans) bool {
	if len(bans) == 0 {
		return false
	} else if bans.At(causal.Scope{Path: p.path}).Has(&p.of.Version) {
		return true
	}
	for path := p.path; ; path = parent(path) {
		if bans.At(causal.Scope{Path: path, Inside: true}).Has(&p.of.Version) {
			return true
		} else if path == "" {
			return false
		}
	}
}

// thinning returns the bans that take some of v's parts from its write's other makings, if v is a remaking.
// A write thins parts that its context has not seen, so its other bans do not.
func (v *version) thinning(thinned causal.Cut) (bans causal.Bans) {
	if !v.Remade() {
		return nil
	}
	label := causal.Selection{Dots: causal.DotSet{causal.Only(v.Name())}}
	for _, p := range v.parts {
		if thinned.Takes(p.number) {
			bans = append(bans, causal.Ban{Scope: causal.Scope{Path: p.path}, Selection: label})
		}
	}
	slices.SortFunc(bans, func(a, b causal.Ban) int { return a.Compare(b.Scope) })
	return bans
}

// source returns who wrote v and when, and keeps nothing of its value alive.
func (v *version) source() causal.Version {
	return causal.Version{Dot: v.Dot, Time: v.Time, Author: v.Author}
}

func (v *version) memory() (memory int) {
	for i := range v.parts {
		memory += v.parts[i].memory()
	}
	return memory
}

func (p *part) memory() int { return partBytes + len(p.path) + len(p.text) }
