package frame

import "depotledger.example/depot/internal/causal"

// repeatedTerms stands in a frame for the last shortTerms. It is the extras of an edit that has none, which are never written.
const repeatedTerms = "\x00"

// shortTerms are the last extras that had only a few bytes of terms. Every edit that changes no index has the same.
type shortTerms struct {
	extras [12]byte
	length int
}

func (s *shortTerms) last() []byte { return s.extras[:s.length] }

func (s *shortTerms) note(extras []byte) {
	if len(extras) <= len(s.extras) && causal.OnlyTerms(extras) {
		s.length = copy(s.extras[:], extras)
	}
}

// append appends an edit's extras to a frame.
func (s *shortTerms) append(frame, extras []byte) []byte {
	if s.length > 0 && string(extras) == string(s.last()) {
		return append(frame, repeatedTerms...)
	}
	s.note(extras)
	return append(frame, extras...)
}

// restore returns the extras that some in a frame stand for.
func (s *shortTerms) restore(extras []byte) []byte {
	if s.length > 0 && string(extras) == repeatedTerms {
		return s.last()
	}
	s.note(extras)
	return extras
}
