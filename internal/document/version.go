package document

import (
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A part is a value or a marker that a patch left at one path. Parts are numbered in the order of the patch's fields.
type part struct {
	field
	of *version
	// cut says that an edit has removed the part by its number. One that is cut or banned is dead.
	cut, dead bool
}

// A version is a patch as a record holds it, with its value decoded.
type version struct {
	causal.Version
	parts []part
}

// ErrUnparsable says that a stored version is no patch. No sound replica makes one.
var ErrUnparsable = fmt.Errorf("it is no patch: %w", codec.ErrMalformed)

// Parses reports whether a decoded value is one that a version may have.
func Parses(value []byte) bool {
	_, err := parseVersion(causal.Version{Value: value}, nil)
	return err == nil
}

// parseVersion marks as dead the parts that have been cut, and those that a record's bans take.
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
	parsed := s.versionOf(v, parser.fields)
	for i := range parsed.parts {
		p := &parsed.parts[i]
		p.cut = v.Cut.Takes(i)
		p.dead = p.cut || p.bannedBy(bans)
	}
	return parsed, nil
}

func versionOf(v causal.Version, fields []field) *version { return new(Scratch).versionOf(v, fields) }

func (s *Scratch) versionOf(v causal.Version, fields []field) *version {
	parsed := &s.versions.take(1)[0]
	parsed.Version, parsed.parts = v, s.parts.take(len(fields))[:0]
	for _, f := range fields {
		if f.isPart() {
			parsed.parts = append(parsed.parts, part{field: f, of: parsed})
		}
	}
	return parsed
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
	for i, p := range v.parts {
		if thinned.Takes(i) {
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

func (v *version) memory() int {
	memory := len(v.Value)
	for i := range v.parts {
		memory += partBytes + len(v.parts[i].path)
	}
	return memory
}
