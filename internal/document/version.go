package document

import (
	"fmt"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A part is what a patch left at one path. Parts are numbered in the order of
// the patch's fields, and its offsets follow those.
type part struct {
	field
	of  *version
	sum sum // of a running sum, or an offset
	// cut says that an edit has removed the part by its number. A part that
	// has been replaced in any way, by a description or an offset too, is dead.
	cut, dead bool
	restored  bool // it is a sum that two branches share, and no increment of this patch (R15)
}

// A version is a patch as a record holds it: its text, and then whatever its
// replica added to keep counters exact.
//
//	patch                                   a JSON object, or null for a delete
//	count, (part's number, sum)...          its increments that are running sums
//	(path, origin, last counter, sum)...    its offsets, and restored sums
//
// A patch that has neither is only its text.
type version struct {
	causal.Version // with the value decoded
	parts          []part
}

// ErrUnparsable says that a stored version is no patch. No sound replica makes one.
var ErrUnparsable = fmt.Errorf("it is no patch: %w", codec.ErrMalformed)

// Parses reports whether a decoded value is one that a version with that dot may have.
func Parses(dot causal.Dot, value []byte) bool {
	_, err := parseVersion(causal.Version{Dot: dot, Value: value})
	return err == nil
}

func parseVersion(v causal.Version) (*version, error) {
	parser := patchParsers.Get().(*patchParser)
	defer parser.release()
	rest, err := parser.parse(v.Value)
	if err != nil {
		return nil, fmt.Errorf("version %s of a document: %w: %v", v.Dot, ErrUnparsable, err)
	}
	parsed := &version{Version: v, parts: make([]part, 0, len(parser.fields)-1)}
	for _, f := range parser.fields {
		if f.isPart() {
			parsed.parts = append(parsed.parts, part{field: f, of: parsed})
		}
	}
	if err := parsed.readCounters(codec.NewReader(rest)); err != nil {
		return nil, fmt.Errorf("version %s of a document: %w: %v", v.Dot, ErrUnparsable, err)
	}
	described := describedScope(v.Cut.Descriptions())
	for i := range parsed.parts {
		p := &parsed.parts[i]
		p.cut = v.Cut.Numbers(i)
		p.dead = p.cut || p.seenByDot() && described.covers(p.path)
	}
	return parsed, nil
}

func (v *version) readCounters(r *codec.Reader) error {
	if !r.More() {
		return nil
	}
	for range r.Count(3) {
		number, s := r.Uint(), readSum(r, v.Dot)
		if number >= uint64(len(v.parts)) || v.parts[number].kind != kindIncrement {
			return codec.ErrMalformed
		}
		v.parts[number].kind, v.parts[number].sum = kindSum, s
	}
	for r.More() {
		path, restored := strings.CutPrefix(string(r.Bytes()), apartMark)
		if !validPath(path) {
			return codec.ErrMalformed
		}
		p := part{field: field{path: path, kind: kindOffset}, of: v, sum: readSum(r, causal.ReadDot(r)), restored: restored}
		if restored {
			p.kind = kindSum
		}
		v.parts = append(v.parts, p)
	}
	return r.Done()
}

func validPath(path string) bool {
	return strings.HasPrefix(path, "/") && len(path) <= PathBytesMax && strings.Count(path, "/") <= DepthMax
}

// appendCounters appends what follows the text of a patch that has these parts.
func appendCounters(b []byte, parts []part) []byte {
	var sums, offsets []byte
	count := 0
	for i, p := range parts {
		switch {
		case p.restored:
			offsets = p.sum.appendApart(offsets, apartMark+p.path)
		case p.kind == kindSum:
			sums, count = p.sum.append(codec.AppendUint(sums, i)), count+1
		case p.kind == kindOffset:
			offsets = p.sum.appendApart(offsets, p.path)
		}
	}
	if len(sums)+len(offsets) == 0 {
		return b
	}
	return append(append(codec.AppendUint(b, count), sums...), offsets...)
}

// seenByDot reports whether a context that has the part's dot has seen the part.
// A running sum may hold more than a context saw, so that takes a note (R23).
func (p *part) seenByDot() bool { return p.kind != kindSum && p.kind != kindOffset }
