package codec

import "strings"

// textsBytes is about forty keys.
const textsBytes = 1 << 10

// Texts makes many short strings with one allocation. Each keeps that in memory, so one that is kept should be cloned.
// The zero value is ready, and a nil Texts allocates each string by itself.
type Texts struct{ chunk strings.Builder }

// Of returns b as a string.
func (t *Texts) Of(b []byte) string {
	if t == nil {
		return string(b)
	}
	if t.chunk.Len()+len(b) > t.chunk.Cap() {
		t.chunk.Reset()
		t.chunk.Grow(max(len(b), textsBytes))
	}
	t.chunk.Write(b)
	return t.chunk.String()[t.chunk.Len()-len(b):]
}
