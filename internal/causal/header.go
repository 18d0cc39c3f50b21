package causal

import (
	"cmp"
	"slices"
	"sort"

	"depotledger.example/depot/internal/codec"
)

// A Header is what a record holds beside its versions. Every part of it merges by maximum or by
// union, so an edit adds to it without reading it, and a state delta may bring it any number of times.
type Header struct {
	// Gone has each origin's highest dot that has been dropped, in the order of the origins. A read's context covers
	// those dots, so a write with it replaces them at a replica that has yet to hear of their removal.
	Gone []Dropped
	// Floor, unless it is zero, is the highest stamp that has left Gone. A read's context
	// then covers all that its replica has up to that stamp.
	Floor int64
	Bans  Bans
	// Sums and Offsets are the counter table. A field's increments come to each origin's running sum, less its
	// offset, which is the part that writes have replaced. Only DropSpent trims them.
	Sums, Offsets Counts
}

// Dropped is the dot and the stamp of a version that has been dropped.
type Dropped struct {
	Dot   Dot
	Stamp int64
}

// Empty reports whether h holds nothing.
func (h *Header) Empty() bool {
	return len(h.Gone)+len(h.Bans)+len(h.Sums)+len(h.Offsets) == 0 && h.Floor == 0
}

// Clone returns a copy of h that a merge may change. Only Gone is ever changed in place.
func (h Header) Clone() Header {
	h.Gone = slices.Clone(h.Gone)
	return h
}

// Memory estimates what h holds.
func (h *Header) Memory() int {
	const droppedBytes = 24
	return droppedBytes*len(h.Gone) + h.Bans.Size() + h.Sums.Memory() + h.Offsets.Memory()
}

// merge adds other to h.
func (h *Header) merge(other *Header) {
	for _, d := range other.Gone {
		h.noteDropped(d)
	}
	h.Floor = max(h.Floor, other.Floor)
	if other.listed() == 0 {
		return
	}
	h.Bans = h.Bans.Union(other.Bans)
	h.Sums, h.Offsets = h.Sums.Join(other.Sums), h.Offsets.Join(other.Offsets)
}

func (d Dropped) compare(other Dropped) int { return cmp.Compare(d.Dot.Origin, other.Dot.Origin) }

func (h *Header) noteDropped(d Dropped) {
	i := sort.Search(len(h.Gone), func(i int) bool { return h.Gone[i].Dot.Origin >= d.Dot.Origin })
	if i == len(h.Gone) || h.Gone[i].Dot.Origin != d.Dot.Origin {
		h.Gone = insert(h.Gone, i, &d)
	} else if h.Gone[i].Dot.Counter < d.Dot.Counter {
		h.Gone[i] = d
	}
}

// CapGone keeps the newest entries of Gone, and raises the floor over the rest. Any cap gives exact
// answers, and replicas' caps may differ: a lower one takes less disk, and gives more contexts a horizon.
func (h *Header) CapGone(entries int) {
	if len(h.Gone) <= entries {
		return
	}
	stamps := make([]int64, 0, 24)
	for _, d := range h.Gone {
		stamps = append(stamps, d.Stamp)
	}
	slices.Sort(stamps)
	h.Floor = max(h.Floor, stamps[len(stamps)-entries-1], 1)
	h.Gone = slices.DeleteFunc(h.Gone, func(d Dropped) bool { return d.Stamp <= h.Floor })
}

// ForgetGone drops Gone and the floor. It is for a settled record or change: the edits that dropped those
// versions are then stable, so no sound replica shows one.
func (h *Header) ForgetGone() { h.Gone, h.Floor = h.Gone[:0], 0 }

// TrimBans drops the bans whose versions have all arrived, and have been dealt with. The record must
// hold every edit that f covers. live reports whether an origin has a version in it that is no tombstone.
func (h *Header) TrimBans(f *Frontier, live func(Origin) bool) { h.Bans = h.Bans.toCome(f, live) }

// A header's flags say which of its parts follow.
const (
	headerGone = 1 << iota
	headerFloor
	headerBans
	headerCounts
	headerFlagBits = iota
)

func (h *Header) flags() uint64 {
	return flag(len(h.Gone) > 0, headerGone) | flag(h.Floor != 0, headerFloor) |
		flag(len(h.Bans) > 0, headerBans) | flag(len(h.Sums)+len(h.Offsets) > 0, headerCounts)
}

// append appends the parts that h's flags name. Stamps are differences, which begin from a time that the reader has.
func (h *Header) append(b []byte, time int64) []byte {
	flags := h.flags()
	if flags&headerGone != 0 {
		b = codec.AppendUint(b, len(h.Gone))
		for _, d := range h.Gone {
			b = codec.AppendInt(d.Dot.Append(b), time-d.Stamp)
		}
	}
	if flags&headerFloor != 0 {
		b = codec.AppendInt(b, time-h.Floor)
	}
	if flags&headerBans != 0 {
		b = h.Bans.Append(b)
	}
	if flags&headerCounts != 0 {
		b = h.Offsets.Append(h.Sums.Append(b))
	}
	return b
}

// read reads what append wrote. It appends Gone to an arena, which it returns.
func (h *Header) read(r *codec.Reader, flags uint64, time int64, arena []Dropped) []Dropped {
	if flags&headerGone != 0 {
		first := len(arena)
		for range r.Count(dotBytes + 1) {
			arena = append(arena, Dropped{ReadDot(r), time - r.Int()})
		}
		if h.Gone = tail(arena, first); !rising(h.Gone, Dropped.compare) {
			r.Fail()
		}
	}
	if flags&headerFloor != 0 {
		h.Floor = time - r.Int()
	}
	if flags&headerBans != 0 {
		h.Bans = ReadBans(r)
	}
	if flags&headerCounts != 0 {
		h.Sums, h.Offsets = ReadCounts(r), ReadCounts(r)
	}
	return arena
}
