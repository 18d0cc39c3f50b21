package causal

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"depotledger.example/depot/internal/codec"
)

// This file is a Splicer's counter tables. They are most of a document that has been incremented for some days.

type splicedCount struct {
	path, author piece
	dot          Dot
	amount       Amount
	time         int64
}

// joinedMax bounds the counts that are put into a table one by one. Two long tables are left to a Pile.
const joinedMax = 32

func (s *Splicer) equal(a, b piece) bool { return a == b || bytes.Equal(s.bytes(a), s.bytes(b)) }

// compareCounts is Count.Compare.
func (s *Splicer) compareCounts(a, b *splicedCount) int {
	if a.path != b.path {
		if order := bytes.Compare(s.bytes(a.path), s.bytes(b.path)); order != 0 {
			return order
		}
	}
	return cmp.Compare(a.dot.Origin, b.dot.Origin)
}

// join is Counts.Join in place. It declines a count that has been made again.
func (s *Splicer) join(table *[]splicedCount, next []splicedCount) bool {
	if len(*table) == 0 {
		*table = append(*table, next...)
		return true
	} else if len(next) > joinedMax {
		return false
	}
	for n := range next {
		c := &next[n]
		i, found := slices.BinarySearchFunc(*table, c, func(held splicedCount, c *splicedCount) int {
			return s.compareCounts(&held, c)
		})
		if !found {
			*table = insert(*table, i, c)
		} else if held := &(*table)[i]; c.dot.Counter > held.dot.Counter {
			*held = *c
		} else if c.dot == held.dot && c.time != held.time {
			return false
		}
	}
	return true
}

// readCounts is ReadCounts, but fails on a padded amount, which no stored change has.
func (s *Splicer) readCounts(r *pieceReader, counts []splicedCount) []splicedCount {
	var c splicedCount
	for n := r.number(); n > 0 && r.sound(); n-- {
		flags := r.number()
		if c.dot, c.amount = (Dot{}), (Amount{}); flags&countPath != 0 {
			c.path = s.readPath(r, c.path)
		}
		if flags&countDot != 0 {
			c.dot.Origin, r.at = Origin(binary.BigEndian.Uint64(r.text[r.at:])), r.at+wordBytes
			if c.dot.Counter = r.number(); c.dot.Counter == 0 {
				r.fail()
			}
		}
		if flags&countTime != 0 {
			c.time += r.signed()
		}
		if flags&countAuthor != 0 {
			c.author = r.take(r.number())
		}
		if flags&countWraps != 0 {
			c.amount.Wraps = r.signed()
		}
		c.amount.Low = r.signed()
		rises := len(counts) == 0 || s.compareCounts(&counts[len(counts)-1], &c) < 0
		if !rises || flags&countPadded != 0 || c.author.to-c.author.from > AuthorBytesMax {
			r.fail()
		}
		counts = append(counts, c)
	}
	return counts
}

// readPath reads one that may begin as the path before does, and then spells it out at the end of the text.
func (s *Splicer) readPath(r *pieceReader, before piece) piece {
	shared := r.number()
	rest := r.take(r.number())
	length := shared + uint64(rest.to-rest.from)
	if shared > uint64(before.to-before.from) || length > PathBytesMax || len(s.text) > 2*spliceBytesMax {
		r.fail()
		return piece{}
	} else if shared == 0 {
		return rest
	}
	from := uint32(len(s.text))
	s.text = append(append(s.text, s.bytes(before)[:shared]...), s.bytes(rest)...)
	return piece{from, uint32(len(s.text))}
}

// appendCounts is Counts.Append.
func (s *Splicer) appendCounts(b []byte, counts []splicedCount) []byte {
	b = codec.AppendUint(b, len(counts))
	last := new(splicedCount)
	for i := range counts {
		c := &counts[i]
		flags := flag(!s.equal(c.path, last.path), countPath) | flag(c.dot.Counter > 0, countDot) |
			flag(c.time != last.time, countTime) | flag(!s.equal(c.author, last.author), countAuthor) |
			flag(c.amount.Wraps != 0, countWraps)
		if b = append(b, byte(flags)); flags&countPath != 0 {
			path := s.bytes(c.path)
			shared := sharedPrefix(s.bytes(last.path), path)
			b = codec.AppendBytes(codec.AppendUint(b, shared), path[shared:])
		}
		if flags&countDot != 0 {
			b = c.dot.Append(b)
		}
		if flags&countTime != 0 {
			b = codec.AppendInt(b, c.time-last.time)
		}
		if flags&countAuthor != 0 {
			b = codec.AppendBytes(b, s.bytes(c.author))
		}
		if flags&countWraps != 0 {
			b = codec.AppendInt(b, c.amount.Wraps)
		}
		b, last = codec.AppendInt(b, c.amount.Low), c
	}
	return b
}
