package outbox

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// A lane says which of a run's open streams takes an operation.
//
// A stream is made in order, so an operation that waits holds up every later one. Each home therefore has two lanes,
// and the free one takes no operation that would wait for another stream, which may be stuck.
type lane struct {
	home causal.MemberID
	disk uint64
	// follows says that its operations may wait for pending ones in other streams.
	follows bool
}

// A tip is the last operation of an open stream, which may have left the outbox, and the stream's hash after it.
type tip struct {
	label causal.Dot
	hash  uint64
}

// A Slot is the place of a new operation.
type Slot struct {
	// Label has no origin if the operation begins a stream. The caller must then draw one.
	Label causal.Dot
	// After has the outbox's latest operations on its keys, in other streams.
	After []causal.Dot
	// Follows is the stream's hash before it.
	Follows uint64

	lane lane
}

// Place chooses the slot of a write at an edge whose parent is home. earlier has the latest operations on its keys.
func (o Outbox) Place(home causal.MemberID, disk uint64, earlier causal.Clock) Slot {
	chosen, labels := lane{home: home, disk: disk}, earlier.Dots()
	free := o.open[chosen].label.Origin
	chosen.follows = slices.ContainsFunc(labels, func(label causal.Dot) bool {
		return o.Streams.Pending(label) && label.Origin != free
	})
	last := o.open[chosen]
	after := slices.DeleteFunc(labels, func(label causal.Dot) bool {
		return label.Origin == last.label.Origin || !o.Streams.Holds(label)
	})
	return Slot{causal.Dot{Origin: last.label.Origin, Counter: last.label.Counter + 1}, after, last.hash, chosen}
}

func (e Written) apply(s *step) {
	label, chosen := e.Slot.Label, e.Slot.lane
	stream, held := s.Streams[label.Origin]
	if before := label.Counter - 1; !held {
		stream = Stream{Home: chosen.home, Disk: chosen.disk, Last: before, Made: before, Released: before}
		s.emit(StoreToken{label.Origin})
	}
	if label.Counter != stream.Last+1 {
		panic("an operation is not the next of its stream")
	}
	stream.Last, stream.Hash = label.Counter, e.Hash
	s.put(label.Origin, stream)
	open := make(map[lane]tip, len(s.open)+1)
	maps.Copy(open, s.open)
	open[chosen] = tip{label, e.Hash}
	s.open = open
}

func (Interrupted) apply(s *step) { s.open = nil }

func (e Announced) apply(s *step) {
	s.close(func(last causal.Dot) bool {
		// Only a forged push names a label that has yet to be used. And once a new parent has stood in for a stream's
		// home, all its later operations would be remakings.
		return e.Named[last.Origin] > last.Counter || e.Moved && s.Streams.Pending(last)
	})
}

// close adds no more operations to the chosen streams, which are given by their last labels.
func (o *Outbox) close(chosen func(last causal.Dot) bool) {
	before := o.open
	for l, last := range before {
		if !chosen(last.label) {
			continue
		} else if len(o.open) == len(before) {
			o.open = maps.Clone(before)
		}
		delete(o.open, l)
	}
}

// IsOpen reports whether a stream still takes new operations.
func (o Outbox) IsOpen(id causal.Origin) bool {
	for _, last := range o.open {
		if last.label.Origin == id {
			return true
		}
	}
	return false
}

// ClosedAs returns o with no stream open that a later outbox has closed, and reports whether that differs from o.
// Closing needs no disk, so it holds even if the rest of a step cannot be stored.
func (o Outbox) ClosedAs(later Outbox) (_ Outbox, changed bool) {
	open := len(o.open)
	o.close(func(last causal.Dot) bool { return !later.IsOpen(last.Origin) })
	return o, len(o.open) < open
}
