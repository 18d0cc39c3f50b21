// Package outbox has the rules of an edge's outbox: streams, pushes, spares and doubt.
//
// It does no I/O, reads no clock and draws no random number, so the same events always give the same results.
// There are two state machines:
//
//   - [Outbox.Step] takes the durable state through an [Event], and returns what must be stored with the result.
//   - [Pusher.Step] decides when each stream is pushed. Its state is not stored, since any push may be repeated.
//
// The operations themselves do not fit in memory, so the rules that look inside them are given a [Source] to read.
//
// An operation goes through these stages, and a restore of the members can send it back to the first:
//
//	pending → made (the view has its receipt) → spare (every member has it) → released
package outbox

import (
	"maps"
	"time"

	"depotledger.example/depot/internal/causal"
)

// An Outbox is what an edge keeps in memory of its operations. It is a value: a step changes no map in place, so
// readers may share one. The zero value is empty.
type Outbox struct {
	Streams Streams
	Spares  Spares
	Doubts
	// open has the streams that take new operations. It is not stored, so each start begins new streams.
	open map[lane]tip
}

// Doubts is what the outbox remembers of operations whose fate has been unsure. It is stored as JSON.
type Doubts struct {
	// SetAside has each stream's last operation that was set aside.
	SetAside causal.Clock `json:"set_aside,omitempty"`
	// Forks have yet to be moved.
	Forks []Fork `json:"forks,omitempty"`
	// OtherLives has the last receipt of each stream in the outbox that another life has taken further.
	OtherLives causal.Clock `json:"other_lives,omitempty"`
}

// An Event is something that has happened to the outbox: one of the types below.
type Event interface{ apply(*step) }

type (
	// Written is a client's write, in the slot that [Outbox.Place] chose. Hash is its stream's after it.
	Written struct {
		Slot Slot
		Hash uint64
	}

	// Interrupted is a new run of the edge, or a new token. Later operations begin new streams.
	Interrupted struct{}

	// Announced comes before each commit of a pull.
	Announced struct {
		// Moved says that the commit is of another parent than the view's.
		Moved bool
		// Named has, by stream, the last label that the commit's bans and offsets name.
		Named causal.Clock
	}

	// Checked comes before a commit that has receipts, once those have been checked against the streams' hashes.
	Checked struct {
		Receipts causal.Clock
		Suspects []Suspect
	}

	// Committed is a commit, as it enters the view.
	Committed struct {
		Receipts causal.Clock
		// Dots has the dot of each receipt's own edit.
		Dots map[causal.Origin]causal.Dot
		// Retired has the stored streams that Receipts names and the outbox lacks.
		Retired Streams
		// Install says that Receipts replaces the view's, and Lost that the members have lost edits.
		Install, Lost bool
		// Now is the time of any new spare. Only an install needs it.
		Now time.Time
	}

	// Settled is a parent's word that every member has some operations.
	Settled struct {
		Stable causal.Clock
		Now    time.Time
	}

	// Released says that a stream's operations up to a made one are being deleted.
	Released struct{ Through causal.Dot }

	// PutAside says that a pending operation has been copied for the operator, and will go without its writes.
	PutAside struct{ Label causal.Dot }

	// ForkMoved says that a [Mover] has rewritten the operations of the first fork.
	ForkMoved struct{}

	// Found is a stored operation, after damage that may have taken the record of its stream back.
	Found struct {
		Label causal.Dot
		Hash  uint64
		// Stored is the stream's record, if the outbox lacks the stream.
		Stored Stream
		// Parent stands in for a home that is unknown. It will take the operation for one that may have been made.
		Parent causal.MemberID
	}
)

// An Effect is something that must be done in the commit that stores a step: one of the types below.
type Effect interface{ effect() }

type (
	// StoreStream replaces the record of a stream.
	StoreStream struct {
		ID     causal.Origin
		Stream Stream
	}

	// StoreReceipt keeps a receipt's dot with its operation, in case the receipt itself is given up.
	StoreReceipt struct{ Label, Dot causal.Dot }

	// StoreToken keeps the present token with a stream, for as long as that is in the outbox.
	StoreToken struct{ ID causal.Origin }

	// DropToken ends that.
	DropToken struct{ ID causal.Origin }

	// StoreSpares and StoreDoubts store those parts of the result.
	StoreSpares struct{}
	StoreDoubts struct{}

	// Unshow says that the edge has shown a write which the view will never have, so the sessions so far must end.
	Unshow struct{}

	// OtherLife says that a stream has operations which this disk never wrote: it is new, restored or a copy.
	OtherLife struct{ ID causal.Origin }
)

func (StoreStream) effect()  {}
func (StoreReceipt) effect() {}
func (StoreToken) effect()   {}
func (DropToken) effect()    {}
func (StoreSpares) effect()  {}
func (StoreDoubts) effect()  {}
func (Unshow) effect()       {}
func (OtherLife) effect()    {}

// Step returns the outbox after an event, and what must be done with that. It leaves o as it is.
func (o Outbox) Step(event Event) (Outbox, []Effect) {
	s := step{Outbox: o}
	event.apply(&s)
	return s.Outbox, s.effects
}

// A step is an outbox in the middle of an event.
type step struct {
	Outbox
	effects []Effect
	copied  bool // Streams is this step's own, and may be changed in place
}

func (s *step) emit(effects ...Effect) { s.effects = append(s.effects, effects...) }

// put replaces a stream. One that has no operation left is stored, and leaves the outbox.
func (s *step) put(id causal.Origin, stream Stream) {
	if stream.Released > stream.Made || stream.Made > stream.Last {
		panic("a stream has released or made operations that it never had")
	}
	if !s.copied {
		own := make(Streams, len(s.Streams)+1)
		maps.Copy(own, s.Streams)
		s.Streams, s.copied = own, true
	}
	if s.Streams[id] = stream; stream.Released == stream.Last {
		delete(s.Streams, id)
	}
	s.emit(StoreStream{id, stream})
}

func (e Released) apply(s *step) {
	id, stream := e.Through.Origin, s.Streams[e.Through.Origin]
	if e.Through.Counter <= stream.Released {
		return
	}
	stream.Released = e.Through.Counter
	if s.put(id, stream); stream.Released == stream.Last {
		s.emit(DropToken{id})
	}
}

func (e PutAside) apply(s *step) {
	last := s.SetAside.Clone()
	last.Raise(e.Label)
	s.SetAside = last
	s.emit(StoreDoubts{})
}

func (e Found) apply(s *step) {
	stream, held := s.Streams[e.Label.Origin]
	if !held {
		stream = e.Stored
	}
	if e.Label.Counter <= stream.Last {
		return
	} else if stream.Last == 0 {
		stream = Stream{Home: e.Parent, Made: e.Label.Counter - 1, Released: e.Label.Counter - 1}
	}
	stream.Last, stream.Hash = e.Label.Counter, e.Hash
	s.put(e.Label.Origin, stream)
}
