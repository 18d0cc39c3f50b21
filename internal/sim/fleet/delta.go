package fleet

import (
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/protocol"
)

// takeDelta models a state delta. For a while a spool takes the origins in which the sender is ahead, and those that
// stay parked. The member then has what its sender had at the start, with a hole in its log, and delivers the spool.
// The transfer costs no core or line.
func (m *member) takeDelta(sender *member) {
	f, r := m.f, &m.replica
	f.recovery.deltas++
	brings := make([]int32, len(r.has))
	for origin := range brings {
		brings[origin] = sender.replica.sendable(int32(origin))
	}
	m.step(protocol.DeltaAsked{Sender: idOf(sender.index)})
	m.awaitLiveEdits(sender, brings, f.now+f.tuning.Round)
}

// awaitLiveEdits gives the links until some time to bring what they can of a state delta.
func (m *member) awaitLiveEdits(sender *member, brings []int32, until time.Duration) {
	f := m.f
	if f.now < until && m.core.ExpectsAny(clockOf(brings).Beyond(m.replica.current())) {
		m.doAt(f.now+f.tuning.Round/16, func() { m.awaitLiveEdits(sender, brings, until) })
	} else {
		m.stageDelta(sender, brings)
	}
}

func (m *member) stageDelta(sender *member, brings []int32) {
	f, r, edits := m.f, &m.replica, int32(0)
	if r.spool == nil {
		r.spool = make([]int32, len(r.has))
		m.doAt(f.now, func() { m.drainSpool(nil, 0) })
	}
	gaps := clockOf(brings).Beyond(r.current())
	for origin, has := range r.has {
		if brings[origin] > has {
			edits, r.spool[origin] = edits+brings[origin]-has, max(r.spool[origin], brings[origin])
			r.dropParkedOf(int32(origin))
		}
	}
	r.staged = brings
	m.step(protocol.Spooling{Clock: func() causal.Clock { return clockOf(r.spool) }, Moved: gaps})
	m.step(protocol.DeltaBegan{Sender: idOf(sender.index)})
	takes := f.tuning.Round + scale(time.Second, float64(edits)/f.DeltaRate*(0.9+0.2*f.rand.Float64()))
	m.doAt(f.now+takes, func() {
		for origin, has := range brings {
			if has > r.has[origin] {
				r.holes[origin] = append(r.holes[origin], span{from: r.has[origin], until: has})
				r.has[origin], r.received[origin] = has, has
				m.writer.offer(int32(origin))
			}
		}
		r.staged = nil
		r.receive(nil)
		m.step(protocol.DeltaInstalled{Wall: f.time()})
		m.step(protocol.DeltaEnded{Sender: idOf(sender.index), Speed: math.Inf(1)})
	})
}

// drainSpool delivers the oldest edits of the spool, and goes on until no origin is left in it. before is what the
// replica had at lookedAt.
func (m *member) drainSpool(before []int32, lookedAt time.Duration) {
	f, r := m.f, &m.replica
	spans := r.oldestSpooled()
	got := r.receive(spans)
	f.meter.received(m, got.edits, got.duplicates)
	m.machine.charge(f.EditCost * time.Duration(got.edits))
	if f.now-lookedAt >= f.tuning.Round/4 {
		for _, origin := range r.parked {
			if r.staged != nil && before != nil && before[origin] == r.has[origin] {
				r.spool[origin] = max(r.spool[origin], r.received[origin])
			}
		}
		before, lookedAt = slices.Clone(r.has), f.now
	}
	for origin, spooled := range r.spool {
		if spooled <= r.has[origin] {
			r.spool[origin] = 0
		}
	}
	switch next := func() { m.drainSpool(before, lookedAt) }; {
	case r.staged == nil && slices.Max(r.spool) == 0:
		r.spool = nil
		m.step(protocol.Spooling{})
	case len(spans) > 0 && !got.dropped:
		m.doAt(f.now, next)
	default:
		m.doAt(f.now+f.tuning.Round/8, next)
	}
}

// oldestSpooled returns a few of the spool's edits, of the origins that have credit and wait for no state delta.
func (r *replica) oldestSpooled() (spans []span) {
	const stride = 50 * time.Millisecond
	f, upTo := r.m.f, never
	share := int32(f.tuning.Room) / int32(2*f.creditCost()*f.Members) // of the parking
	held := func(origin int) bool {
		return r.received[origin]-r.has[origin] > share || r.staged != nil && r.staged[origin] > r.has[origin]
	}
	for origin, spooled := range r.spool {
		if r.received[origin] < spooled && !held(origin) {
			upTo = min(upTo, f.crews.edits[origin][r.received[origin]].made+stride)
		}
	}
	for origin, spooled := range r.spool {
		s := span{int32(origin), r.received[origin], r.received[origin]}
		for s.until < spooled && !held(origin) && f.crews.edits[origin][s.until].made < upTo {
			s.until++
		}
		if s.until > s.from {
			spans = append(spans, s)
		}
	}
	return spans
}

// addToSpool takes the spans of the spool's origins, counts their edits, and returns the others.
func (r *replica) addToSpool(spans []span) (others []span, edits int) {
	if r.spool == nil {
		return spans, 0
	}
	for _, s := range spans {
		if r.spool[s.origin] == 0 {
			others = append(others, s)
		} else if edits += int(s.until - s.from); s.from <= r.spool[s.origin] {
			r.spool[s.origin] = max(r.spool[s.origin], s.until)
		}
	}
	return others, edits
}

func (r *replica) dropParkedOf(origin int32) {
	r.parkedEdits -= int(r.received[origin] - r.has[origin])
	r.received[origin] = r.has[origin]
	r.parked = slices.DeleteFunc(r.parked, func(parked int32) bool { return parked == origin })
}

func clockOf(counters []int32) causal.Clock {
	clock := causal.Clock{}
	for origin, counter := range counters {
		if counter > 0 {
			clock[originOf(origin)] = uint64(counter)
		}
	}
	return clock
}
