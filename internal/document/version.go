package document

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A part is what a patch left at one path. Parts are numbered in the order of
// the patch's fields, and its offsets follow those.
type part struct {
	field
	of   *version
	sum  sum   // of a running sum, or an offset
	fold *fold // of a fold or its offset; a seal's has only the generation that it opens
	// cut says that an edit has removed the part by its number. A part that
	// has been replaced in any way, by a description or an offset too, is dead.
	cut, dead bool
	restored  bool // it is a sum that two branches share, and no increment of this patch (R15)
	repeated  bool // it is an offset that an earlier write has too, in case that is lost (R23)
	interim   bool // it is an offset that holds only while its series has no other, since what two branches share is not known (R15)
	loose     bool // it is an offset, and may be the only sign of increments that a fold lacks (R28)
}

func (p *part) generation() uint64 {
	if p.fold != nil {
		return p.fold.before
	}
	return p.sum.generation
}

// A version is a patch as a record holds it: its text, and then whatever its
// replica added to keep counters exact.
//
//	patch                            a JSON object, or null for a delete
//	count, (part's number, sum)...   its increments, but for the first of a series in generation 0
//	(kind, path, sum or fold)...     the parts that are in no field of the patch
//	0, count                         if any after those have been dropped
//
// A patch that has neither is only its text.
type version struct {
	causal.Version // with the value decoded
	parts          []part
	dropped        int  // how many more it had, which were cut and have been collapsed away
	idle           bool // it has only offsets, of which parts has just those that a read needs, so none can be cut by its number
	folding        bool // it seals or folds counters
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
		p := part{field: f, of: parsed}
		if f.kind == kindIncrement {
			p.kind, p.sum = kindSum, sum{first: v.Dot, last: v.Dot, amount: amount{low: f.amount}, began: second(v.Time)}
		}
		if f.isPart() {
			parsed.parts = append(parsed.parts, p)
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
	for range r.Count(4) {
		number, s := r.Uint(), readSum(r, v.Dot)
		if number >= uint64(len(v.parts)) || v.parts[number].kind != kindSum {
			return codec.ErrMalformed
		}
		v.parts[number].sum = s
	}
	for r.More() {
		if r.Rest()[0] == 0 {
			r.Uint()
			v.dropped = int(min(r.Uint(), BytesMax))
			break
		}
		p := readPart(r, v.Dot)
		p.of, p.restored = v, p.kind == kindSum
		v.parts, v.folding = append(v.parts, p), v.folding || p.kind == kindSeal || p.kind == kindFold
	}
	return r.Done()
}

// appendCounters appends what follows the text of a patch that has these parts.
func appendCounters(b []byte, parts []part) []byte {
	var sums, others []byte
	count := 0
	for i, p := range parts {
		switch {
		case p.seenByDot():
		case p.kind != kindSum || p.restored:
			others = p.append(others)
		case p.sum.steps() > 1 || p.sum.generation > 0:
			sums, count = p.sum.append(codec.AppendUint(sums, i)), count+1
		}
	}
	if len(sums)+len(others) == 0 {
		return b
	}
	return append(append(codec.AppendUint(b, count), sums...), others...)
}

// respelled returns a value that has a version's text, and then its parts as they now are.
func (v *version) respelled(value []byte) []byte {
	_, counters, _ := parsePatch(value) // as parseVersion has done
	b := appendCounters(slices.Clip(value[:len(value)-len(counters)]), v.parts)
	if v.dropped > 0 {
		b = codec.AppendUint(append(b, 0), v.dropped)
	}
	return b
}

// seenByDot reports whether a context that has the part's dot has seen the part. A sum may
// hold more than a context saw, or be folded before the context is used, so that takes a note (R23).
func (p *part) seenByDot() bool { return p.kind < kindSum }

// append spells out a part of a counter, in a version or a note. An increment's own sum leaves out its last dot, which is its version's.
func (p *part) append(b []byte) []byte {
	k := p.kind
	if k == kindSum && !p.restored {
		k = kindIncrement
	}
	if p.loose {
		k |= kindLoose
	}
	if p.repeated {
		k |= kindRepeated
	}
	if p.interim {
		k |= kindInterim
	}
	switch b = codec.AppendBytes(codec.AppendUint(b, k), p.path); {
	case k == kindIncrement:
		return p.sum.append(b)
	case p.fold == nil:
		return p.sum.append(p.sum.last.Append(b))
	case k == kindSeal:
		return codec.AppendUint(b, p.fold.before)
	}
	b = codec.AppendUint(codec.AppendBytes(codec.AppendUint(b, p.fold.before), p.fold.amount), p.fold.steps)
	b = codec.AppendUint(binary.BigEndian.AppendUint32(b, p.fold.check), p.fold.began)
	return codec.AppendUint(codec.AppendUint(b, p.fold.lateFrom), p.fold.lateBefore)
}

// These are added to the stored kind of a part that is loose, repeated or interim.
const kindLoose, kindRepeated, kindInterim kind = 1 << 6, 1 << 5, 1 << 4

// readPart reads what part.append wrote, in the version with that dot.
func readPart(r *codec.Reader, dot causal.Dot) (p part) {
	k := kind(r.Uint())
	p.kind, p.path = k&^(kindLoose|kindRepeated|kindInterim), string(r.Bytes())
	p.loose, p.repeated, p.interim = k&kindLoose != 0, k&kindRepeated != 0, k&kindInterim != 0
	switch p.kind {
	case kindIncrement:
		p.kind, p.sum = kindSum, readSum(r, dot)
	case kindSum, kindOffset:
		p.sum = readSum(r, causal.ReadDot(r))
	case kindSeal:
		p.fold = &fold{before: r.Uint()}
	case kindFold, kindFoldOffset:
		p.fold = readFold(r)
	default:
		r.Fail()
	}
	if !validPath(p.path) {
		r.Fail()
	}
	return p
}

func validPath(path string) bool {
	return strings.HasPrefix(path, "/") && len(strings.TrimSuffix(path, standIn)) <= PathBytesMax && strings.Count(path, "/") <= DepthMax
}

const (
	// wrapped is added to the stored beginning of a sum whose wraps follow.
	wrapped = 1 << 32
	// sumBytesMax is the most that sum.append writes.
	sumBytesMax = 5 * binary.MaxVarintLen64
)

// append leaves out the last dot, which readSum is given.
func (s sum) append(b []byte) []byte {
	b = codec.AppendUint(codec.AppendInt(codec.AppendUint(b, s.last.Counter-s.first.Counter), s.amount.low), s.generation)
	if s.amount.wraps != 0 {
		return codec.AppendInt(codec.AppendUint(b, wrapped|uint64(s.began)), s.amount.wraps)
	}
	return codec.AppendUint(b, s.began)
}

func (s sum) bytes() int { return len(s.append(make([]byte, 0, sumBytesMax))) }

func readSum(r *codec.Reader, last causal.Dot) sum {
	back := r.Uint()
	if back >= last.Counter {
		r.Fail()
	}
	s := sum{first: causal.Dot{Origin: last.Origin, Counter: last.Counter - back}, last: last, amount: amount{low: r.Int()}, generation: r.Uint()}
	began := r.Uint()
	if s.began = uint32(began); began&wrapped != 0 {
		s.amount.wraps = r.Int()
	}
	return s
}

func readFold(r *codec.Reader) *fold {
	const digitsMax = 40 // of 128 bits
	f := &fold{r.Uint(), string(r.Bytes()), r.Uint(), uint32(r.Narrow(4)), uint32(r.Uint()), r.Uint(), r.Uint()}
	if f.before == 0 || len(f.amount) > digitsMax || f.total() == nil {
		r.Fail()
	}
	return f
}
