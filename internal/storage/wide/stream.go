package wide

import (
	"encoding/binary"
	"io"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

const (
	// windowBytes is how much of a stored operand is read at once.
	windowBytes = 8 << 10
	// streamBytes is about what a stream takes apart from that.
	streamBytes = 512
)

// A stream steps through the elements of one wide change.
type stream struct {
	age    int               // its place among the operands
	stored *io.SectionReader // nil if the window is all of it
	size   int64
	window []byte
	offset int64 // of the window
	parser causal.Parser

	// The current element.
	dot          causal.Dot
	head         causal.Change
	valueAt, end int64
	length       int
}

// next moves to the next element, and reports whether there is one.
func (s *stream) next() (bool, error) {
	if s.end == s.size {
		return false, nil
	}
	lengths, err := s.view(s.end, min(3*binary.MaxVarintLen32, s.size-s.end))
	if err != nil {
		return false, err
	}
	r := codec.NewReader(lengths)
	headBytes, valueBytes, length := int64(uint32(r.Uint())), int64(uint32(r.Uint())), r.Uint()
	headAt := s.end + int64(len(lengths)-len(r.Rest()))
	if s.valueAt, s.end, s.length = headAt+headBytes, headAt+headBytes+valueBytes, int(length); r.Failed() || s.end > s.size {
		return false, codec.ErrMalformed
	}
	head, err := s.view(headAt, headBytes)
	if err != nil {
		return false, err
	}
	s.parser.Reset()
	if s.head, err = s.parser.Change(head); err != nil || s.head.Empty() {
		return false, codec.ErrMalformed
	}
	s.dot = s.head.First()
	return true, nil
}

// view returns n bytes, which last until the next call.
func (s *stream) view(at, n int64) ([]byte, error) {
	if !s.inWindow(at + n) {
		size := min(max(n, windowBytes-at%windowBytes), s.size-at)
		s.window, s.offset = slices.Grow(s.window[:0], int(size))[:size], at
		if _, err := s.stored.ReadAt(s.window, at); err != nil {
			return nil, err
		}
	}
	return s.window[at-s.offset:][:n], nil
}

func (s *stream) inWindow(end int64) bool { return end <= s.offset+int64(len(s.window)) }

// value returns the current element's value, in memory that nothing changes.
func (s *stream) value() ([]byte, error) {
	switch {
	case s.stored == nil:
		return s.window[s.valueAt:s.end:s.end], nil
	case s.inWindow(s.end):
		return slices.Clone(s.window[s.valueAt-s.offset : s.end-s.offset]), nil
	}
	value := make([]byte, s.end-s.valueAt)
	_, err := s.stored.ReadAt(value, s.valueAt)
	return value, err
}

// streams is a heap: the least dot first, and of equal dots the oldest.
type streams []*stream

func (h streams) Len() int      { return len(h) }
func (h streams) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *streams) Push(s any)   { *h = append(*h, s.(*stream)) }

func (h streams) Less(i, j int) bool {
	order := h[i].dot.Compare(h[j].dot)
	return order < 0 || order == 0 && h[i].age < h[j].age
}

func (h *streams) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
