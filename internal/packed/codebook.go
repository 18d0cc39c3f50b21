package packed

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Codebook numbers, from 1, what many batches have in common. It never changes. The zero value lists nothing.
//
//	codebook  ± time, then six lists: origins, authors, needs, extras, prefixes and patterns
//	origin    the member's ID, the origin's last five bytes, and a counter
//
// The others are bytes: an author, an optional dot and extras as a plain batch has them, the start of an envelope,
// and a pattern.
type Codebook struct {
	time                             int64
	origins                          []causal.Dot // each with the counter from which others are counted
	authors, needs, extras, prefixes []string
	patterns                         []pattern
	id                               atomic.Uint64 // zero until it is first asked for
	size                             atomic.Int64  // likewise
}

// Empty reports whether c lists nothing, so that the zero Codebook reads its batches.
func (c *Codebook) Empty() bool {
	listed := len(c.origins) + len(c.authors) + len(c.needs) + len(c.extras) + len(c.prefixes) + len(c.patterns)
	return c.time == 0 && listed == 0
}

// ID names c by its contents.
func (c *Codebook) ID() uint64 {
	if c.id.Load() == 0 {
		c.id.Store(xxhash.Sum64(c.Append(nil)))
	}
	return c.id.Load()
}

// Size returns the length of c's encoding.
func (c *Codebook) Size() int {
	if c.size.Load() == 0 {
		c.size.Store(int64(len(c.Append(nil))))
	}
	return int(c.size.Load())
}

// Append appends c's encoding to b.
func (c *Codebook) Append(b []byte) []byte {
	b = codec.AppendList(codec.AppendInt(b, c.time), c.origins, func(d causal.Dot, b []byte) []byte {
		return codec.AppendUint(appendSpelt(b, d.Origin), d.Counter)
	})
	for _, texts := range [][]string{c.authors, c.needs, c.extras, c.prefixes} {
		b = codec.AppendList(b, texts, func(text string, b []byte) []byte { return codec.AppendBytes(b, text) })
	}
	return codec.AppendList(b, c.patterns, func(p pattern, b []byte) []byte { return codec.AppendBytes(b, p.text) })
}

// ParseCodebook reads what Codebook.Append wrote. The result shares no memory with data.
func ParseCodebook(data []byte) (*Codebook, error) {
	r := codec.NewReader(data)
	c := &Codebook{time: r.Int()}
	c.origins = codec.ReadList(r, drawnBytes+2, func(r *codec.Reader) causal.Dot {
		return causal.Dot{Origin: readSpelt(r), Counter: r.Uint()}
	})
	c.authors = readTexts(r, authorsMax, causal.AuthorBytesMax)
	c.needs, c.extras = readTexts(r, fewMax, needsBytesMax), readTexts(r, fewMax, extrasBytesMax)
	c.prefixes = readTexts(r, fewMax, prefixBytes)
	for _, text := range readTexts(r, patternsMax, patternBytesMax) {
		c.patterns = append(c.patterns, newPattern(text))
	}
	if len(c.origins) > originsMax {
		r.Fail()
	}
	return c, r.Done()
}

func readTexts(r *codec.Reader, textsMax, bytesMax int) []string {
	texts := codec.ReadList(r, 1, func(r *codec.Reader) string {
		text := r.Bytes()
		if len(text) > bytesMax {
			r.Fail()
		}
		return string(text)
	})
	if len(texts) > textsMax {
		r.Fail()
		return nil
	}
	return texts
}

func appendSpelt(b []byte, o causal.Origin) []byte {
	return append(codec.AppendUint(b, o.Member()), byte(o>>32), byte(o>>24), byte(o>>16), byte(o>>8), byte(o))
}

func readSpelt(r *codec.Reader) causal.Origin {
	member := r.Uint()
	if member > uint64(causal.MaxMemberID) {
		r.Fail()
	}
	return causal.NewOrigin(causal.MemberID(member), r.Narrow(drawnBytes))
}
