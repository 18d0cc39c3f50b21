package document

import (
	"fmt"

	"depotledger.example/depot/internal/causal"
)

// This file has the offsets that a context carries (R23). No line can stand for those, since a sum is not removed by its dot.
// So a version that has any spells them out in its note, and a write makes them again where that version has not come. Or else it is truncated (R29).

// notedOffsetBytesMax is the most that a context spends on offsets.
const notedOffsetBytesMax = 4 << 10

// noteOffsets adds a version's own offsets to its note if there is room, and returns the room that is left.
func noteOffsets(s *causal.Seen, v *version, room int) (left int) {
	var offsets []byte
	for i := range v.parts {
		p := &v.parts[i]
		if p.cut || p.repeated || p.kind != kindOffset && p.kind != kindFoldOffset {
			continue
		}
		plain := p.kind == kindOffset && !p.interim && !v.corrects()
		if offsets = p.append(offsets); s.Truncated || len(offsets) > room || !plain || markOfSum(*s, p.sum) == 0 {
			s.Truncated = true
			return room
		}
	}
	if offsets != nil {
		s.Note = noteSpelled + string(offsets) + s.Note[len(noteSpelled):]
	}
	return room - len(offsets)
}

// markOfSum returns the hash that s's line has for a sum's version, or zero unless it has just one.
func markOfSum(s causal.Seen, of sum) (mark causal.Mark) {
	for _, a := range s.Ancestors {
		if a.Dot != of.last {
			continue
		} else if mark != 0 || !a.Mark.IsHash() {
			return 0
		}
		mark = a.Mark
	}
	return mark
}

// notedOffsets returns those that noteOffsets added.
func notedOffsets(s causal.Seen) (offsets []part) {
	for p := range spelledParts(s) {
		if p.kind != kindOffset {
			break
		}
		offsets = append(offsets, p)
	}
	return offsets
}

// withoutOffsets returns s as it must be wherever its note does not go with it.
func withoutOffsets(s causal.Seen) causal.Seen {
	s.Truncated = s.Truncated || notedOffsets(s) != nil
	return s
}

// seeReplaced has the write replace the sums which the versions that have not come had replaced. An offset names its sum by dots alone,
// so it takes the mark in the line to show that this sum has come, and is not that of another life (R15).
func (d *draft) seeReplaced(ctx causal.Context) error {
	for _, s := range ctx {
		offsets := notedOffsets(s)
		if offsets == nil || !d.lacks(causal.Marked{Dot: s.Dot, Mark: s.Mark}) {
			continue
		}
		for _, p := range offsets {
			if !d.scope.covers(p.path) {
				continue
			}
			if mark := markOfSum(s, p.sum); mark == 0 || d.lacks(causal.Marked{Dot: p.sum.last, Mark: mark}) {
				return fmt.Errorf("the write replaces increments of %q, and %w", p.path, causal.ErrTooFarAhead)
			}
			d.seen.sums.raise(p.path, p.sum)
		}
	}
	return nil
}
