package outboxtest

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// members stand for a whole cluster, as far as one edge's pushes can tell.
type members struct {
	made   causal.Clock // each stream's receipt
	stable causal.Clock // those that every member has
	backup causal.Clock // what a restore takes made back to
	clock  causal.Clock // of their own edits
	origin causal.Origin
	// doubted has the operations of which nothing shows whether they were made.
	doubted map[causal.Dot]bool
	// fates has what has become of each operation that made covers.
	fates map[causal.Dot]fate
}

type fate int

const (
	madeWhole  fate = iota + 1
	madeEmpty       // it came without its writes
	passedOver      // the edge said that it no longer had it
)

// take makes what it can of a push, and no more than some operations.
func (m *members) take(push wire.Push, most int) wire.Pushed {
	id := push.Stream
	answer := func(waiting string) wire.Pushed { return wire.Pushed{Made: m.made[id], Waiting: waiting} }
	for n := m.made[id] + 1; n < push.First; n++ {
		if !push.Oldest {
			return answer("an earlier operation is missing")
		}
		m.make(causal.Dot{Origin: id, Counter: n}, passedOver)
	}
	for i, op := range push.Ops {
		label, unblocked := push.Label(i), push.Unblock && i == 0
		switch {
		case m.made.Covers(label):
			continue
		case len(op.Writes) == 0 && !unblocked:
			panic("a home refuses an operation with no write, unless it is unblocked")
		case len(op.Writes) == 0:
			m.make(label, madeEmpty)
			continue
		case !unblocked && slices.ContainsFunc(op.After, func(after causal.Dot) bool { return !m.made.Covers(after) }):
			return answer("it follows an operation that is not made")
		case m.doubted[label]:
			pushed := answer("it is in doubt")
			pushed.InDoubt = label.Counter
			return pushed
		case i >= most:
			return answer("it follows another edge's operation")
		}
		m.make(label, madeWhole)
	}
	return answer("")
}

func (m *members) make(label causal.Dot, how fate) {
	m.made.Raise(label)
	m.fates[label] = how
	m.clock[m.origin]++
}

// restore takes every member back to the backup. They go on under a new origin.
func (m *members) restore() {
	m.made, m.stable = m.backup.Clone(), m.backup.Clone()
	maps.DeleteFunc(m.fates, func(label causal.Dot, _ fate) bool { return !m.made.Covers(label) })
	m.origin++
	m.clock = causal.Clock{m.origin: 1}
}
