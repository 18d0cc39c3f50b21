package causal

import "depotledger.example/depot/internal/codec"

// A Mark is 16 bits of the time at which a version was made. Whatever asks for a version's removal carries it,
// so as to spare another edit that was made under the same dot, and of the same key (R15). Zero says nothing.
type Mark uint16

const markBytes = 2

// MarkOf returns the mark of a version that was made at some time.
func MarkOf(time int64) Mark { return max(1, Mark(time)) }

// Differs reports whether both are known, and are not the same.
func (m Mark) Differs(other Mark) bool { return m != 0 && other != 0 && m != other }

// Append appends m's encoding to b.
func (m Mark) Append(b []byte) []byte { return append(b, byte(m>>8), byte(m)) }

// ReadMark reads what Mark.Append wrote.
func ReadMark(r *codec.Reader) Mark { return Mark(r.Narrow(markBytes)) }

// Marked names one version, even if its dot was used twice.
type Marked struct {
	Dot
	Mark Mark
}

func appendMarked(b []byte, versions []Marked) []byte {
	b = codec.AppendUint(b, len(versions))
	for _, m := range versions {
		b = m.Mark.Append(m.Dot.Append(b))
	}
	return b
}
