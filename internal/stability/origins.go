package stability

import (
	"bytes"
	"iter"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// origins numbers the origins that reports have named, so that their clocks can be
// kept small: there are as many as members, and each can have an entry for every member.
type origins struct {
	list    []causal.Origin
	numbers map[causal.Origin]int
	scratch []byte
}

// A packed clock is each entry's origin, as its number, and its counter.
type packed []byte

func (o *origins) pack(clock []causal.Dot) packed {
	b := o.scratch[:0]
	for _, d := range clock {
		number, known := o.numbers[d.Origin]
		if !known {
			number = len(o.list)
			o.list, o.numbers[d.Origin] = append(o.list, d.Origin), number
		}
		b = codec.AppendUint(codec.AppendUint(b, number), d.Counter)
	}
	o.scratch = b
	return bytes.Clone(b)
}

// dots yields a clock's entries in the order in which they were packed.
func (o *origins) dots(clock packed) iter.Seq[causal.Dot] {
	return func(yield func(causal.Dot) bool) {
		for r := codec.NewReader(clock); r.More() && yield(causal.Dot{Origin: o.list[r.Uint()], Counter: r.Uint()}); {
		}
	}
}

func (o *origins) unpack(clock packed) []causal.Dot {
	const entryBytes = 3 // or so
	return slices.AppendSeq(make([]causal.Dot, 0, len(clock)/entryBytes), o.dots(clock))
}
