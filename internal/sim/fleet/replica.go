package fleet

import (
	"math"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/protocol"
)

// A span is some consecutive edits of one origin: those after from, up to until.
type span struct{ origin, from, until int32 }

// A replica counts each origin's edits, and delivers them by R3. It outlasts a kill, and its log and its parking have no limit.
type replica struct {
	m *member
	// has counts what is delivered, and received that and what is parked behind it.
	has, received []int32
	parked        []int32   // origins
	synced        int32     // own edits
	past          [][]int32 // has, in the last few rounds

	clock, watermark causal.Clock
	clocked          []int32 // has, as far as clock shows it
}

func newReplica(m *member) replica {
	n := m.f.Members
	return replica{m: m, has: make([]int32, n), received: make([]int32, n), clocked: make([]int32, n), clock: causal.Clock{}, watermark: causal.Clock{}}
}

func (r *replica) covers(d dot) bool { return r.has[d.origin] >= d.counter }

// sendable counts the edits of an origin that may go to peers.
func (r *replica) sendable(origin int32) int32 {
	if int(origin) == r.m.index {
		return r.synced
	}
	return r.has[origin]
}

// noteRound remembers what the replica had, for as long as the live lane can go back in its log (see package stream).
func (r *replica) noteRound() {
	const rewindEdits = 200_000
	f := r.m.f
	rounds := 1 + int(rewindEdits/f.Rate/f.tuning.Round.Seconds())
	r.past = append(r.past[max(0, len(r.past)+1-rounds):], slices.Clone(r.has))
}

// isRecent reports whether the live lane can serve a peer that has so many of an origin's edits.
func (r *replica) isRecent(origin int, has int32) bool { return has >= r.past[0][origin] }

// receive takes in a frame. What follows a gap is dropped.
func (r *replica) receive(spans []span) (edits, duplicates int) {
	for _, s := range spans {
		edits += int(s.until - s.from)
		received := r.received[s.origin]
		if s.from > received {
			continue
		}
		duplicates += int(min(s.until, received) - s.from)
		wasParked := r.has[s.origin] < received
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
	return edits, duplicates
}

// deliver delivers an origin's edits until one must wait, and reports whether none has had to.
func (r *replica) deliver(origin int32) bool {
	f := r.m.f
	for _, e := range f.crews.edits[origin][r.has[origin]:r.received[origin]] {
		if !r.covers(e.replaces) {
			return false
		}
		r.has[origin]++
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
	r.parked = nil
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

// Inspect implements protocol.Replica, as do the next three.
func (r *replica) Inspect(look func(causal.Clock)) { look(r.current()) }

func (r *replica) ClockOf(chosen func(causal.MemberID) bool) causal.Clock {
	return r.current().Of(chosen)
}

func (r *replica) Watermark() causal.Clock { return r.watermark }

// Records is so many that a state delta is never worth while.
func (r *replica) Records() uint64 { return math.MaxUint64 }
