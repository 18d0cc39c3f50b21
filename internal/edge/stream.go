package edge

import (
	"context"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
)

// A stream is the operations that one run of the edge has bound to one member, its home. Others make them only if that cannot.
// They are numbered from 1, and released <= made <= last.
type stream struct {
	home     causal.MemberID
	disk     uint64 // as in a wire.Push
	last     uint64 // the last that has been written
	made     uint64 // the view's receipt: later ones are pending
	released uint64 // the last that has left the outbox, because every member has it
	hash     uint64 // of all its operations, through last
}

func (s stream) encode() []byte {
	b := codec.AppendFixed(codec.AppendFixed(nil, s.hash), s.disk)
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(codec.AppendUint(b, s.home), s.last), s.made), s.released)
}

// parseStream reads what encode wrote. No data is a stream with no operation.
func parseStream(data []byte) (stream, error) {
	if len(data) == 0 {
		return stream{}, nil
	}
	r := codec.NewReader(data)
	return stream{hash: r.Fixed(), disk: r.Fixed(), home: causal.MemberID(r.Uint()), last: r.Uint(), made: r.Uint(), released: r.Uint()}, r.Done()
}

// readStream returns one whether or not it has operations in the outbox.
func readStream(tree reader, id causal.Origin) (stream, error) {
	data, err := tree.Get(streamTable.origin(id))
	if err != nil {
		return stream{}, err
	}
	return parseStream(data)
}

// streams are those that have operations in the outbox. The map is shared with readers, and never changed in place.
type streams map[causal.Origin]stream

// with returns the streams with one replaced, and has b store it.
func (all streams) with(b *db.Batch, id causal.Origin, s stream) streams {
	if s.released > s.made || s.made > s.last {
		panic("a stream has released or made operations that it never had")
	}
	b.Put(streamTable.origin(id), s.encode())
	next := make(streams, len(all)+1)
	maps.Copy(next, all)
	if next[id] = s; s.released == s.last {
		delete(next, id)
	}
	return next
}

func (all streams) anyPending() bool {
	for _, s := range all {
		if s.made < s.last {
			return true
		}
	}
	return false
}

// holds reports whether an operation is in the outbox.
func (all streams) holds(label causal.Dot) bool {
	s := all[label.Origin]
	return s.released < label.Counter && label.Counter <= s.last
}

// pending reports whether an operation is in the outbox, and not yet in the view.
func (all streams) pending(label causal.Dot) bool {
	s := all[label.Origin]
	return s.made < label.Counter && label.Counter <= s.last
}

// A lane says which of a run's streams takes an operation.
type lane struct {
	home causal.MemberID
	disk uint64
	// follows says that its operations may wait for pending ones in other streams.
	follows bool
}

// laneFor chooses that of a new operation, given the outbox's latest operations on its keys. free is the parent's lane
// that follows no other, and freeStream its stream.
//
// A stream is made in order, so an operation that waits holds up every later one. The free stream therefore takes none that would
// wait for another stream, which may be stuck.
func (all streams) laneFor(earlier causal.Clock, free lane, freeStream causal.Origin) lane {
	free.follows = slices.ContainsFunc(earlier.Dots(), func(label causal.Dot) bool { return all.pending(label) && label.Origin != freeStream })
	return free
}

// chosen returns the pending labels whose remakings a ban chooses.
func (all streams) chosen(ban causal.Ban) causal.DotSet {
	ranges := slices.Clone(ban.Dots)
	for _, first := range ban.Firsts {
		ranges = append(ranges, causal.UpTo(first.Label))
	}
	for i, r := range ranges {
		ranges[i].After, ranges[i].Through = max(r.After, all[r.Origin].made), min(r.Through, all[r.Origin].last)
	}
	return causal.NewDotSet(ranges...)
}

// endStreams adds no more operations to the chosen streams, which are given by their last labels.
func (e *Edge) endStreams(ctx context.Context, chosen func(last causal.Dot) bool) error {
	return e.update(ctx, func() error {
		maps.DeleteFunc(e.open, func(_ lane, last causal.Dot) bool { return chosen(last) })
		return nil
	})
}
