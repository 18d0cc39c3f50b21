package stability

import (
	"encoding/binary"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// origins numbers the origins that reports have named, in the order in which they came. Old
// incarnations thus lie together, and clocks that agree about them share that memory and that work.
type origins struct {
	list    []causal.Origin
	numbers map[causal.Origin]int
	// stable is the watermark by number. What a clock says at or below it does not matter.
	stable    []uint64
	watermark causal.Clock
	retired   causal.Retired
	// These are only memory to work in.
	counters []uint64
	scratch  []byte
}

const blockOrigins = 256

// A block is the entries of blockOrigins numbers in a row: each one's place there, and its counter.
type block string

// A packed clock is never changed once it is made.
type packed []block

// An entry is a dot whose origin is given by its number.
type entry struct {
	number  int
	counter uint64
}

func (p packed) block(i int) block {
	if i < len(p) {
		return p[i]
	}
	return ""
}

// entries yields a clock's entries by number.
func (p packed) entries(yield func(entry) bool) {
	for i, b := range p {
		for rest := []byte(b); len(rest) > 0; {
			counter, size := binary.Uvarint(rest[1:])
			if !yield(entry{i*blockOrigins + int(rest[0]), counter}) {
				return
			}
			rest = rest[1+size:]
		}
	}
}

func (b block) unpack(counters []uint64) {
	clear(counters)
	for e := range (packed{b}).entries {
		counters[e.number] = e.counter
	}
}

// dots yields a clock's entries, apart from those that are stable or retired.
func (o *origins) dots(clock packed) iter.Seq[causal.Dot] {
	return func(yield func(causal.Dot) bool) {
		clock.entries(func(e entry) bool { return o.settled(e) || yield(o.dot(e)) })
	}
}

// authored is dots, for one member's origins.
func (o *origins) authored(clock packed, author causal.MemberID) iter.Seq[causal.Dot] {
	return func(yield func(causal.Dot) bool) {
		clock.entries(func(e entry) bool {
			return o.list[e.number].Member() != author || o.settled(e) || yield(o.dot(e))
		})
	}
}

// settled reports whether an entry is stable or retired.
func (o *origins) settled(e entry) bool {
	return e.counter <= o.stable[e.number] || o.retired != nil && e.counter <= o.retired.Last(o.list[e.number])
}

// onDisk yields what a report shows to be on its author's disk, apart from what is stable or retired.
func (o *origins) onDisk(s statement) iter.Seq[causal.Dot] {
	withheld := s.claims.withheld
	if s.claims.unproven {
		withheld = nil
	}
	return o.claimed(s.clock, withheld)
}

// claimed yields the later of two entries for each origin, apart from what is stable or retired.
func (o *origins) claimed(clock packed, withheld causal.Clock) iter.Seq[causal.Dot] {
	return func(yield func(causal.Dot) bool) {
		for d := range o.dots(clock) {
			if !withheld.Covers(d) && !yield(d) {
				return
			}
		}
		for origin, counter := range withheld {
			if d := (causal.Dot{Origin: origin, Counter: counter}); !o.isStable(d) && !yield(d) {
				return
			}
		}
	}
}

// isStable reports whether an edit is under the watermark, or its origin is retired.
func (o *origins) isStable(d causal.Dot) bool {
	return o.watermark.Covers(d) || o.retired != nil && d.Counter <= o.retired.Last(d.Origin)
}

// stableOrIn reports whether each of some edits is stable, retired, or in a clock.
func (o *origins) stableOrIn(clock, edits causal.Clock) bool {
	for origin, counter := range edits {
		if counter > clock[origin] && !o.isStable(causal.Dot{Origin: origin, Counter: counter}) {
			return false
		}
	}
	return true
}

// stablePart returns what is stable or retired of a clock, given some more edits that are stable.
func (o *origins) stablePart(clock, more causal.Clock) causal.Clock {
	stable := causal.Clock{}
	for origin, counter := range clock {
		last := max(o.watermark[origin], more[origin])
		if last < counter && o.retired != nil {
			last = max(last, o.retired.Last(origin))
		}
		stable[origin] = min(counter, last)
	}
	return stable
}

func (o *origins) dot(e entry) causal.Dot {
	return causal.Dot{Origin: o.list[e.number], Counter: e.counter}
}

func (o *origins) number(origin causal.Origin) int {
	n, known := o.numbers[origin]
	if !known {
		n = len(o.list)
		o.list, o.stable, o.numbers[origin] = append(o.list, origin), append(o.stable, o.watermark[origin]), n
		if n%blockOrigins == 0 {
			o.counters = append(o.counters, make([]uint64, blockOrigins)...)
		}
	}
	return n
}

func (o *origins) setWatermark(watermark causal.Clock) {
	o.watermark = watermark
	for origin, counter := range watermark { // an origin that has left it stays stable
		if n, known := o.numbers[origin]; known {
			o.stable[n] = counter
		}
	}
}

// apply returns a clock that differs from base as d says.
func (o *origins) apply(base packed, d Difference) packed {
	opened := make([][]uint64, (len(o.list)+len(d.Changed)+blockOrigins-1)/blockOrigins)
	set := func(n int, counter uint64) {
		i := n / blockOrigins
		if opened[i] == nil {
			opened[i] = o.counters[i*blockOrigins:][:blockOrigins]
			base.block(i).unpack(opened[i])
		}
		opened[i][n%blockOrigins] = counter
	}
	for _, dot := range d.Gone {
		if n, known := o.numbers[dot.Origin]; known {
			set(n, 0)
		}
	}
	for _, dot := range d.Changed {
		set(o.number(dot.Origin), dot.Counter)
	}
	clock := make(packed, len(o.counters)/blockOrigins)
	for i := range clock {
		if clock[i] = base.block(i); opened[i] != nil {
			clock[i] = o.pack(i, opened[i])
		}
	}
	return clock
}

func (o *origins) pack(i int, counters []uint64) block {
	o.scratch = o.scratch[:0]
	for place, counter := range counters {
		if counter > 0 && counter > o.stable[i*blockOrigins+place] {
			o.scratch = binary.AppendUvarint(append(o.scratch, byte(place)), counter)
		}
	}
	return block(o.scratch)
}

// difference returns how to differs from from, above the watermark.
func (o *origins) difference(from, to packed) (d Difference) {
	var before, after [blockOrigins]uint64
	for i := range max(len(from), len(to)) {
		if from.block(i) == to.block(i) {
			continue
		}
		from.block(i).unpack(before[:])
		to.block(i).unpack(after[:])
		d.Changed = slices.Grow(d.Changed, len(to.block(i))/2)
		for place, counter := range after {
			switch n := i*blockOrigins + place; {
			case counter == before[place] || max(counter, before[place]) <= o.stable[n]:
			case counter == 0:
				d.Gone = append(d.Gone, o.dot(entry{n, before[place]}))
			default:
				d.Changed = append(d.Changed, o.dot(entry{n, counter}))
			}
		}
	}
	slices.SortFunc(d.Gone, causal.Dot.Compare)
	slices.SortFunc(d.Changed, causal.Dot.Compare)
	return d
}
