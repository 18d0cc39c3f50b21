package causal

import (
	"cmp"
	"slices"
	"strings"

	"depotledger.example/depot/internal/codec"
)

// An Amount is Low, plus 2^64 for each time that adding to it has wrapped.
type Amount struct{ Low, Wraps int64 }

// Plus returns a + n.
func (a Amount) Plus(n int64) Amount {
	if low := a.Low + n; (low < a.Low) != (n < 0) {
		return Amount{low, a.Wraps + int64(cmp.Compare(n, 0))}
	}
	return Amount{a.Low + n, a.Wraps}
}

// A Count is the total of one origin's increments of one field, up to and including the edit Dot.
// A later count of that origin and field includes it.
type Count struct {
	Path   string
	Dot    Dot
	Amount Amount
	// Time and Author are those of the edit. Only a running sum has them, and they decide nothing.
	Time   int64
	Author string
}

// Compare orders counts by field and then by origin.
func (c Count) Compare(other Count) int {
	return cmp.Or(strings.Compare(c.Path, other.Path), cmp.Compare(c.Dot.Origin, other.Dot.Origin))
}

func (c Count) later(other Count) Count {
	// An edge's operation that is made again gives the same sum, at another time.
	if other.Dot.Counter > c.Dot.Counter || other.Dot == c.Dot && other.Time > c.Time && c.OfStream() {
		return other
	}
	return c
}

// Counts is one column of a record's counter table. It is in order, has at most one count for each
// field and origin, and is never changed in place.
type Counts []Count

// Find returns the count of a field and an origin. Its Dot's counter is zero if there is none.
func (counts Counts) Find(path string, o Origin) Count {
	if i, found := slices.BinarySearchFunc(counts, Count{Path: path, Dot: Dot{Origin: o}}, Count.Compare); found {
		return counts[i]
	}
	return Count{}
}

// Covers reports whether counts has c, or a later count of its field and origin.
func (counts Counts) Covers(c Count) bool {
	return counts.Find(c.Path, c.Dot.Origin).Dot.Counter >= c.Dot.Counter
}

// Join keeps the later count of each field and origin. It is commutative, associative and idempotent.
func (counts Counts) Join(other Counts) Counts {
	return mergeSorted(counts, other, Count.Compare, Count.later)
}

// Keep returns the counts that are chosen.
func (counts Counts) Keep(chosen func(Count) bool) Counts { return filter(counts, chosen) }

// Bare returns the counts without their times and authors, as an offset or a context has them.
func (counts Counts) Bare() Counts {
	counts = slices.Clone(counts)
	for i := range counts {
		counts[i].Time, counts[i].Author = 0, ""
	}
	return counts
}

// at returns an edit's own counts with its dot, time and author, which the edit leaves out of them.
func (counts Counts) at(dot Dot, time int64, author []byte) Counts {
	if len(counts) == 0 {
		return nil
	}
	counts = slices.Clone(counts)
	name := string(author)
	for i := range counts {
		counts[i].Dot, counts[i].Time, counts[i].Author = dot, time, name
	}
	return counts
}

// Memory estimates what the counts hold.
func (counts Counts) Memory() (bytes int) {
	const countBytes = 80
	for i, c := range counts {
		if bytes += countBytes; i == 0 || c.Path != counts[i-1].Path {
			bytes += len(c.Path)
		}
	}
	return bytes
}

// A count's flags say what follows. What does not is as in the count before, or zero.
const (
	countPath = 1 << iota
	countDot
	countTime
	countAuthor
	countWraps
	countPadded // its amount takes as many bytes as any other
)

// Append appends the counts' encoding to b.
func (counts Counts) Append(b []byte) []byte { return counts.append(b, false) }

// append pads the amounts if the length of the encoding must not give them away.
func (counts Counts) append(b []byte, padded bool) []byte {
	b = codec.AppendUint(b, len(counts))
	var last Count
	for _, c := range counts {
		flags := flag(c.Path != last.Path, countPath) | flag(c.Dot.Counter > 0, countDot) | flag(c.Time != last.Time, countTime) |
			flag(c.Author != last.Author, countAuthor) | flag(padded || c.Amount.Wraps != 0, countWraps) | flag(padded, countPadded)
		b = codec.AppendUint(b, flags)
		if flags&countPath != 0 {
			shared := sharedPrefix(last.Path, c.Path)
			b = codec.AppendBytes(codec.AppendUint(b, shared), c.Path[shared:])
		}
		if flags&countDot != 0 {
			b = c.Dot.Append(b)
		}
		if flags&countTime != 0 {
			b = codec.AppendInt(b, c.Time-last.Time)
		}
		if flags&countAuthor != 0 {
			b = codec.AppendBytes(b, c.Author)
		}
		if flags&countWraps != 0 {
			b = codec.AppendInt(b, c.Amount.Wraps)
		}
		if padded {
			b = codec.AppendFixed(b, uint64(c.Amount.Low))
		} else {
			b = codec.AppendInt(b, c.Amount.Low)
		}
		last = c
	}
	return b
}

// skipCounts passes over what Counts.Append wrote.
func skipCounts(r *codec.Reader) {
	for range r.Count(2) {
		flags := r.Uint()
		if flags&countPath != 0 {
			r.Uint()
			r.Bytes()
		}
		if flags&countDot != 0 {
			ReadDot(r)
		}
		if flags&countTime != 0 {
			r.Int()
		}
		if flags&countAuthor != 0 {
			r.Bytes()
		}
		if flags&countWraps != 0 {
			r.Int()
		}
		if flags&countPadded != 0 {
			r.Fixed()
		} else {
			r.Int()
		}
	}
}

// ReadCounts reads what Counts.Append wrote.
func ReadCounts(r *codec.Reader) Counts {
	var c Count
	counts := codec.ReadList(r, 2, func(r *codec.Reader) Count {
		flags := r.Uint()
		c.Dot, c.Amount = Dot{}, Amount{}
		if flags&countPath != 0 {
			c.Path = readPath(r, c.Path, r.Uint())
		}
		if flags&countDot != 0 {
			c.Dot = ReadDot(r)
		}
		if flags&countTime != 0 {
			c.Time += r.Int()
		}
		if flags&countAuthor != 0 {
			c.Author = string(readAuthor(r))
		}
		if flags&countWraps != 0 {
			c.Amount.Wraps = r.Int()
		}
		if flags&countPadded != 0 {
			c.Amount.Low = int64(r.Fixed())
		} else {
			c.Amount.Low = r.Int()
		}
		return c
	})
	if !rising(counts, Count.Compare) {
		r.Fail()
	}
	return counts
}
