package fleet

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/protocol"
)

// A span is some consecutive edits of one origin: those after from, up to until.
type span struct{ origin, from, until int32 }

// A replica counts each origin's edits, and delivers them by R3. It outlasts a kill.
type replica struct {
	m *member
	// has counts what is delivered, and received that and what is parked behind it.
	has, received []int32
	parked        []int32 // origins
	synced        int32   // own edits
	parkedEdits   int
	// spool has the last edit of each origin that goes to the spool, and staged what the incoming delta brings.
	// Each is nil if there is none.
	spool, staged []int32

	// The log lacks what the replica had in the oldest of its past rounds, and what state deltas have brought.
	past  [][]int32
	holes [][]span // by origin

	clock, watermark causal.Clock
	clocked          []int32 // has, as far as clock shows it
}

func newReplica(m *member) replica {
	n := m.f.Members
	return replica{m: m, has: make([]int32, n), received: make([]int32, n), clocked: make([]int32, n),
		holes: make([][]span, n), past: [][]int32{make([]int32, n)},
		clock: causal.Clock{}, watermark: causal.Clock{}}
}

func (r *replica) covers(d dot) bool { return r.has[d.origin] >= d.counter }

// sendable counts the edits of an origin that may go to peers.
func (r *replica) sendable(origin int32) int32 {
	if int(origin) == r.m.index {
		return r.synced
	}
	return r.has[origin]
}

// noteRound drops the oldest rounds of the log, if that is too long.
func (r *replica) noteRound() {
	if r.m.f.LogEdits == 0 {
		return
	}
	logged := func(since []int32) (edits int) {
		for origin, from := range since {
			edits += int(r.has[origin] - from)
			for _, hole := range r.holes[origin] {
				edits -= int(max(0, hole.until-max(hole.from, from)))
			}
		}
		return edits
	}
	for r.past = append(r.past, slices.Clone(r.has)); logged(r.past[0]) > r.m.f.LogEdits; {
		r.past = r.past[1:]
	}
}

// resumes returns after which of an origin's edits the log goes on, from so many. Own edits have a stream of their own.
func (r *replica) resumes(origin, has int32) int32 {
	if int(origin) == r.m.index {
		return has
	}
	has = max(has, r.past[0][origin])
	for _, hole := range r.holes[origin] {
		if hole.from <= has && has < hole.until {
			has = hole.until
		}
	}
	return has
}

// A tally says what became of a frame. Dropped edits count among the duplicates, since they must come again.
type tally struct {
	edits, duplicates int
	dropped           bool
}

// receive takes in a frame. What follows a gap is dropped, and so is what the parking has no room for.
func (r *replica) receive(spans []span) (got tally) {
	room := 2 * int(r.m.f.tuning.Room) / r.m.f.creditCost()
	for _, s := range spans {
		got.edits += int(s.until - s.from)
		received := r.received[s.origin]
		wasParked := r.has[s.origin] < received
		if s.from > received || wasParked && r.parkedEdits >= room {
			got.duplicates, got.dropped = got.duplicates+int(s.until-s.from), true
			continue
		}
		got.duplicates += int(min(s.until, received) - s.from)
		r.parkedEdits += int(max(0, s.until-received))
		if r.received[s.origin] = max(received, s.until); !wasParked && !r.deliver(s.origin) {
			r.parked = append(r.parked, s.origin)
		}
	}
	for again := true; again; {
		again = false
		r.parked = slices.DeleteFunc(r.parked, func(origin int32) bool {
			before := r.has[origin]
			all := r.deliver(origin)
			again = again || r.has[origin] > before
			return all
		})
	}
	return got
}

// deliver delivers an origin's edits until one must wait, and reports whether none has had to.
func (r *replica) deliver(origin int32) bool {
	f := r.m.f
	for _, e := range f.crews.edits[origin][r.has[origin]:r.received[origin]] {
		if !r.covers(e.replaces) {
			return false
		}
		r.has[origin]++
		r.parkedEdits--
		r.m.writer.offer(origin)
		if e.followed != nil {
			f.meter.watch(r.m, e.followed)
		}
	}
	return true
}

// blocked returns what the parked edits are waiting for, apart from each other.
func (r *replica) blocked() (blocked []protocol.Blocked) {
	for _, origin := range r.parked {
		if d := r.m.f.crews.edits[origin][r.has[origin]].replaces; r.received[d.origin] < d.counter {
			blocked = append(blocked, protocol.Blocked{Origin: originOf(int(origin)), For: causal.Dot{Origin: originOf(int(d.origin)), Counter: uint64(d.counter)}})
		}
	}
	return blocked
}

// dropParked forgets what was only in memory.
func (r *replica) dropParked() {
	r.parked, r.parkedEdits = nil, 0
	copy(r.received, r.has)
}

func (r *replica) current() causal.Clock {
	for origin, counter := range r.has {
		if r.clocked[origin] != counter {
			r.clocked[origin], r.clock[originOf(origin)] = counter, uint64(counter)
		}
	}
	return r.clock
}

// Inspect implements protocol.Replica, as do the next four.
func (r *replica) Inspect(look func(causal.Clock)) { look(r.current()) }

func (r *replica) Received(members []causal.MemberID) (delivered, parked causal.Clock) {
	delivered, parked = causal.Clock{}, causal.Clock{}
	for _, id := range members {
		origin := indexOf(id)
		if r.has[origin] > 0 {
			delivered[originOf(origin)] = uint64(r.has[origin])
		}
		if r.received[origin] > r.has[origin] {
			parked[originOf(origin)] = uint64(r.received[origin])
		}
	}
	return delivered, parked
}

func (r *replica) Parked() causal.Clock {
	parked := make(causal.Clock, len(r.parked))
	for _, origin := range r.parked {
		parked[originOf(int(origin))] = uint64(r.received[origin])
	}
	return parked
}

func (r *replica) Watermark() causal.Clock { return r.watermark }

func (r *replica) Records() uint64 { return r.m.f.Records }
