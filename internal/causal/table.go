package causal

// A Table maps origins to values, for what is looked up at every edit. A lookup is a few instructions
// and one cache line, where a map's is about five times that. Nothing can be deleted. The zero value is empty.
type Table[T any] struct {
	slots []tableSlot[T] // a power of two of them, and never all in use
	used  int
}

type tableSlot[T any] struct {
	origin Origin
	used   bool
	value  T
}

// tableHash gives the first slot that an origin may be in.
func tableHash(o Origin) uint64 {
	const spread = 0x9e3779b97f4a7c15
	return uint64(o^o>>32) * spread >> 32
}

// Home returns where a lookup of o begins, for package prefetch. It is nil if the table is empty.
func (t *Table[T]) Home(o Origin) *tableSlot[T] {
	if len(t.slots) == 0 {
		return nil
	}
	return &t.slots[tableHash(o)&uint64(len(t.slots)-1)]
}

// slot returns the one that has o, or the empty one that would. There must be some.
func (t *Table[T]) slot(o Origin) *tableSlot[T] {
	for i := tableHash(o); ; i++ {
		if s := &t.slots[i&uint64(len(t.slots)-1)]; s.origin == o || !s.used {
			return s
		}
	}
}

// Get returns an origin's value, which is zero if it has none.
func (t *Table[T]) Get(o Origin) (value T) {
	if t.used == 0 {
		return value
	}
	return t.slot(o).value
}

// At returns the place of an origin's value, and makes one if there is none. That lasts until the next call.
func (t *Table[T]) At(o Origin) *T {
	if t.used >= len(t.slots)/2 { // a lookup that must go on to a second slot is a branch guessed wrong
		t.grow()
	}
	s := t.slot(o)
	if !s.used {
		s.origin, s.used, t.used = o, true, t.used+1
	}
	return &s.value
}

func (t *Table[T]) grow() {
	old := t.slots
	t.slots = make([]tableSlot[T], max(8, 2*len(old)))
	for _, s := range old {
		if s.used {
			*t.slot(s.origin) = s
		}
	}
}

// All yields each origin that has a place, in any order.
func (t *Table[T]) All(yield func(Origin, T) bool) {
	for i := 0; i < len(t.slots) && t.used > 0; i++ {
		if s := &t.slots[i]; s.used && !yield(s.origin, s.value) {
			return
		}
	}
}

// Memory returns what a lookup may read, for package prefetch, or nothing if that is more than a few kilobytes.
func (t *Table[T]) Memory() []tableSlot[T] {
	const slotsMax = 128
	if len(t.slots) > slotsMax {
		return nil
	}
	return t.slots
}

// Clear empties t, and keeps its memory.
func (t *Table[T]) Clear() {
	if t.used > 0 {
		clear(t.slots)
		t.used = 0
	}
}
