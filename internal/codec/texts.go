package codec

import "strings"

// textsBytes is about forty keys.
const textsBytes = 1 << 10

// Texts makes many short strings with one allocation. Each keeps that in memory, so one that is kept should be cloned.
// The zero value is ready, and a nil Texts allocates each string by itself.
type Texts struct{ chunk strings.Builder }

// Of returns b as a string.
func (t *Texts) Of(b []byte) string {
	if len(b) <= 1 { // for which Go allocates nothing
		return string(b)
	}
	return t.Join("", b)
}

// Join returns head followed by b.
func (t *Texts) Join(head string, b []byte) string {
	if t == nil {
		return head + string(b)
	}
	n := len(head) + len(b)
	if t.chunk.Len()+n > t.chunk.Cap() {
		t.chunk.Reset()
		t.chunk.Grow(max(n, textsBytes))
	}
	t.chunk.WriteString(head)
	t.chunk.Write(b)
	return t.chunk.String()[t.chunk.Len()-n:]
}
