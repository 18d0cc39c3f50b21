package causal

import "depotledger.example/depot/internal/codec"

// A Mark tells a version from another edit that was made under the same dot (R15). Whatever asks for a version's removal
// carries it. It is the Hash of the version's batch or, for one of format 1, 16 bits of its time. Zero says nothing.
type Mark uint64

// markBytes is the least that a mark takes.
const markBytes = 2

func markOf(hash Hash, time int64) Mark {
	if hash != 0 {
		return Mark(hash)
	}
	return max(1, Mark(uint16(time)))
}

// Mark returns that of the batch's versions.
func (b *Batch) Mark() Mark { return markOf(b.Hash, b.Time) }

// Mark returns what a removal of v must carry.
func (v *Version) Mark() Mark { return markOf(v.Hash, v.Time) }

// Differs reports whether both are known, and are not the same.
func (m Mark) Differs(other Mark) bool { return m != 0 && other != 0 && m != other }

// IsHash reports whether m is of format 2.
func (m Mark) IsHash() bool { return m >= hashMin }

// Append appends m's encoding to b. That does not say whether it is a hash.
func (m Mark) Append(b []byte) []byte {
	if m.IsHash() {
		return Hash(m).append(b)
	}
	return append(b, byte(m>>8), byte(m))
}

// ReadMark reads what Mark.Append wrote.
func ReadMark(r *codec.Reader, isHash bool) Mark {
	if isHash {
		return Mark(readHash(r))
	}
	return Mark(r.Narrow(markBytes))
}

// Marked names one version, even if its dot was used twice.
type Marked struct {
	Dot
	Mark Mark
}

// Append appends m's encoding to b.
func (m Marked) Append(b []byte) []byte {
	return m.AppendCounter(codec.AppendFixed(b, uint64(m.Origin)))
}

// AppendCounter appends all of m but its origin. No counter is zero, so a zero ahead of it says that the mark is a hash.
func (m Marked) AppendCounter(b []byte) []byte {
	if m.Mark.IsHash() {
		b = append(b, 0)
	}
	return m.Mark.Append(codec.AppendUint(b, m.Counter))
}

// ReadCounter reads what Marked.AppendCounter wrote of an origin.
func ReadCounter(r *codec.Reader, o Origin) Marked {
	d := Dot{o, r.Uint()}
	isHash := d.Counter == 0
	if isHash {
		d.Counter = r.Uint()
	}
	if !d.valid() {
		r.Fail()
	}
	return Marked{d, ReadMark(r, isHash)}
}

func readMarked(r *codec.Reader) Marked { return ReadCounter(r, Origin(r.Fixed())) }
