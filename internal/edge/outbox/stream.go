package outbox

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// A Stream is the operations that one run of the edge has bound to one member, its home. Other members make them
// only if that cannot. They are numbered from 1, and Released <= Made <= Last.
type Stream struct {
	Home     causal.MemberID
	Disk     uint64 // as in a wire.Push
	Last     uint64 // the last that has been written
	Made     uint64 // the view's receipt: later ones are pending
	Released uint64 // the last that has left the outbox
	Hash     uint64 // of all its operations, through Last
}

// Encode returns the stream's stored form.
func (s Stream) Encode() []byte {
	b := codec.AppendUint(codec.AppendFixed(codec.AppendFixed(nil, s.Hash), s.Disk), s.Home)
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, s.Last), s.Made), s.Released)
}

// ParseStream reads what Encode wrote. No data is a stream with no operation.
func ParseStream(data []byte) (Stream, error) {
	if len(data) == 0 {
		return Stream{}, nil
	}
	r := codec.NewReader(data)
	s := Stream{Hash: r.Fixed(), Disk: r.Fixed(), Home: causal.MemberID(r.Uint())}
	s.Last, s.Made, s.Released = r.Uint(), r.Uint(), r.Uint()
	return s, r.Done()
}

// Streams are those that have operations in the outbox, or in some part of it.
type Streams map[causal.Origin]Stream

// IDs returns the streams in order.
func (all Streams) IDs() []causal.Origin { return slices.Sorted(maps.Keys(all)) }

// AnyPending reports whether some operation is not yet in the view.
func (all Streams) AnyPending() bool {
	for _, s := range all {
		if s.Made < s.Last {
			return true
		}
	}
	return false
}

// Holds reports whether an operation is in the outbox.
func (all Streams) Holds(label causal.Dot) bool {
	s := all[label.Origin]
	return s.Released < label.Counter && label.Counter <= s.Last
}

// Pending reports whether an operation is in the outbox, and not yet in the view.
func (all Streams) Pending(label causal.Dot) bool {
	s := all[label.Origin]
	return s.Made < label.Counter && label.Counter <= s.Last
}

// OnlyPending returns the part of the outbox that is not yet in the view.
func (all Streams) OnlyPending() Streams {
	pending := Streams{}
	for id, s := range all {
		if s.Released = s.Made; s.Made < s.Last {
			pending[id] = s
		}
	}
	return pending
}

// Through returns the part of the outbox that a clock covers. Each of those operations must be made.
func (all Streams) Through(last causal.Clock) Streams {
	part := Streams{}
	for id, n := range last {
		if s, held := all[id]; held && n > s.Released {
			s.Made, s.Last = n, n
			part[id] = s
		}
	}
	return part
}

// Chosen returns the pending labels whose remakings a ban chooses.
func (all Streams) Chosen(ban causal.Ban) causal.DotSet {
	ranges := slices.Clone(ban.Dots)
	for _, first := range ban.Firsts {
		ranges = append(ranges, causal.UpTo(first.Label))
	}
	for i, r := range ranges {
		ranges[i].After, ranges[i].Through = max(r.After, all[r.Origin].Made), min(r.Through, all[r.Origin].Last)
	}
	return causal.NewDotSet(ranges...)
}
