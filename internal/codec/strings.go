package codec

import "strings"

// stringsBytes is how much a Strings allocates at once, and so how much one of its strings can keep alive.
const stringsBytes = 8 << 10

// Strings makes many short-lived strings with few allocations. The zero value is ready, and must not be copied.
type Strings struct{ block strings.Builder }

// Join returns head followed by tail.
func (s *Strings) Join(head string, tail []byte) string {
	if n := len(head) + len(tail); n > s.block.Cap()-s.block.Len() {
		s.block.Reset()
		s.block.Grow(max(n, stringsBytes))
	}
	start := s.block.Len()
	s.block.WriteString(head)
	s.block.Write(tail)
	return s.block.String()[start:]
}
