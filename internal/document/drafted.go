package document

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A Drafted write lacks only its dot. Of the document and the patch's fields it keeps only its counters in memory.
type Drafted struct {
	// Work is about how much memory drafting it went through.
	Work int
	// Sequels are the values of further edits of the key, which replace nothing, and must be in the same batch.
	// They have the offsets for which a delete has no room (R23).
	Sequels [][]byte

	edit          causal.Edit
	written       causal.Context
	dot           causal.Dot
	parts         int
	counters      map[int]part // the parts of its counters, by their numbers
	textBytes     int
	padding       int
	repeatedBytes int
	inherited     map[string]bool
}

func (d *Drafted) keepCounters(mine *version) {
	d.dot, d.parts = mine.Dot, len(mine.parts)
	for i, p := range mine.parts {
		if p.seenByDot() {
			continue
		} else if d.counters == nil {
			d.counters = map[int]part{}
		}
		p.of = nil
		d.counters[i] = p
	}
}

// Counts reports whether the edit adds to a counter or replaces one.
func (d Drafted) Counts() bool { return len(d.counters) > 0 }

// Size returns about how many bytes the edit and its answer take. They spell out whole
// paths, and so can be a hundred times as long as the patch. It leaves out what the edit only repeats.
func (d Drafted) Size() int {
	size := len(d.edit.Value) + len(d.edit.Sums) + d.padding - d.repeatedBytes
	for _, value := range d.Sequels {
		size += len(value)
	}
	for _, p := range d.edit.Replaces {
		size += seenBytes + len(p.Cut)
	}
	for _, s := range d.written {
		size += seenBytes + len(s.Note)
	}
	for _, p := range d.counters {
		if !p.repeated {
			size += seenBytes + len(p.path)
		}
	}
	return size
}

// As returns the edit as it is made under a dot and at a time, and the context for the writer.
// Of all that was drafted only its own running sums depend on those.
func (d Drafted) As(dot causal.Dot, time int64) (causal.Edit, causal.Context) {
	if dot == d.dot && !d.Counts() {
		return d.edit, d.written
	}
	parts := make([]part, d.parts)
	for i, p := range d.counters {
		if s := &p.sum; p.kind == kindSum {
			if s.last = dot; s.first == d.dot {
				s.first, s.began = dot, second(time)
			}
		}
		parts[i] = p
	}
	if len(d.edit.Value) > d.textBytes {
		d.edit.Value = appendCounters(d.edit.Value[:d.textBytes:d.textBytes], parts)
	}
	written := slices.Clone(d.written)
	if written[0].Dot = dot; spelled(written[0]) {
		written[0].Note = ownNote(parts, d.inherited)
		noteOffsets(&written[0], &version{parts: parts}, notedOffsetBytesMax)
	}
	return d.edit, written
}
