package edge

import (
	"maps"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
)

// A stream is the operations that one run of the edge has bound to one member, its home. Only the home makes them.
// They are numbered from 1, and released <= made <= last.
type stream struct {
	home     causal.MemberID
	last     uint64 // the last that has been written
	made     uint64 // the view's receipt: later ones are pending
	released uint64 // the last that has left the outbox, because every member has it
}

func (s stream) encode() []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, s.home), s.last), s.made), s.released)
}

// parseStream reads what encode wrote. No data is a stream with no operation.
func parseStream(data []byte) (stream, error) {
	if len(data) == 0 {
		return stream{}, nil
	}
	r := codec.NewReader(data)
	return stream{causal.MemberID(r.Uint()), r.Uint(), r.Uint(), r.Uint()}, r.Done()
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

// homeFor chooses the member that will make a new operation, given the outbox's latest operations on its keys.
//
// The operation must wait for those. If one is pending at a former parent, it goes there too,
// so that it does not hold up the present parent's stream, and with it every other key.
func (all streams) homeFor(earlier causal.Clock, parent causal.MemberID) causal.MemberID {
	for _, label := range earlier.Dots() {
		if home := all[label.Origin].home; all.pending(label) && home != parent {
			return home
		}
	}
	return parent
}
