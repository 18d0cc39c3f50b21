// Package frame codes a run of batches at level 3: those that go one way over a link, or those in one block of a log.
// Values are in their envelopes already, and are copied. All else is coded against what came before it in the run.
//
// A frame is batches, end to end. An Encoder and its Decoder must see the same
// frames in the same order, and neither is of use after an error.
//
//	batch     flags, origin, [counter], time step, [link], [needs], [author], [number of edits], edits
//	edit      flags and number awaited, key, awaited versions, [extras], [value]
//	awaited   origin and effect, counter, [cut or stamp]
//
// An origin or an author is spelt out once, and is a number from then on.
//
// Both ends go from bytes to bytes, and make no causal.Batch. They follow the layout of its Append.
package frame

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A batch's flags say in what it differs from the last one of its origin, or from a single edit.
const (
	batchJumps = 1 << iota // its counter is not the next
	batchNeeds
	batchAuthor
	batchSeveral
	batchLink // it does not follow the last one
)

const (
	editValue = 1 << iota
	editSameHead
	editExtras
	editSameMask // its key has the last one's length and mask
	editNibbles  // its key's differences take half a byte each
	editFlagBits = iota
)

const (
	// namesMax bounds the origins, and the authors, that each end remembers between batches.
	namesMax = 4096
	// headBytes start a value. They are the same for all that use one dictionary.
	headBytes = 5
	// drawnBytes follow the member in an origin.
	drawnBytes = 5
)

// A source is what an origin's last batch had.
type source struct {
	next   uint64
	time   int64
	hash   causal.Hash
	needs  causal.Dot
	author int // from 1, or 0 for none
}

// A past is what both ends remember.
type past struct {
	// A link carries the batches of a few origins, which replace the dots of all. So origins is
	// apart from sources, and small enough to stay in the processor's cache.
	origins []causal.Origin
	sources []source // of each origin
	authors []string
	latest  source // of the last batch
	key     lastKey
	head    [headBytes]byte
	terms   shortTerms
}

// reset forgets all, and keeps the memory.
func (p *past) reset() {
	*p = past{origins: p.origins[:0], sources: p.sources[:0], authors: p.authors[:0]}
}

// hashOf returns what the next batch of an origin is expected to follow.
func hashOf(encoded []byte, short bool) causal.Hash {
	if short {
		return 0
	}
	return causal.HashOf(encoded)
}

// sourceOf returns what an origin's next batch is coded against. Its first is likely to resemble another origin's.
func (p *past) sourceOf(number int) source {
	if s := &p.sources[number-1]; s.next > 0 {
		return *s
	}
	return source{time: p.latest.time, needs: p.latest.needs, author: p.latest.author}
}

func (p *past) addOrigin(o causal.Origin) (number int) {
	p.origins, p.sources = append(p.origins, o), append(p.sources, source{})
	return len(p.origins)
}

func (p *past) full() bool { return max(len(p.sources), len(p.authors)) > namesMax }

// copyDetail appends the cut or the stamp of an awaited version, which is the same in a frame and in a batch.
func copyDetail(b []byte, r *codec.Reader, effect causal.Effect) []byte {
	if effect >= causal.Drops {
		return codec.AppendUint(b, r.Uint())
	} else if effect == causal.Cuts {
		return codec.AppendBytes(b, r.Bytes())
	}
	return b
}

func flag(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

func (p *past) author(number int) string {
	if number == 0 {
		return ""
	}
	return p.authors[number-1]
}
