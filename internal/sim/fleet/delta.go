package fleet

import (
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/protocol"
)

// takeDelta models a state delta. For a while nothing is delivered, and a spool takes what comes. The member then has
// what its sender had at the start, with a hole in its log, and delivers the spool. The transfer costs no core or line.
func (m *member) takeDelta(sender *member) {
	f, r := m.f, &m.replica
	f.recovery.deltas++
	brings, edits := slices.Clone(r.has), int32(0)
	for origin := range brings {
		brings[origin] = max(brings[origin], sender.replica.sendable(int32(origin)))
		edits += brings[origin] - r.has[origin]
	}
	r.dropParked()
	r.spool = slices.Clone(brings)
	m.step(protocol.DeltaBegan{})
	m.step(protocol.Spooling{Sender: idOf(sender.index), Clock: func() causal.Clock { return clockOf(r.spool) }})
	takes := f.tuning.Round + scale(time.Second, float64(edits)/f.DeltaRate*(0.9+0.2*f.rand.Float64()))
	m.doAt(f.now+takes, func() {
		for origin, has := range brings {
			if has > r.has[origin] {
				r.holes[origin] = append(r.holes[origin], span{from: r.has[origin], until: has})
				r.has[origin], r.received[origin] = has, has
				m.writer.offer(int32(origin))
			}
		}
		m.step(protocol.DeltaInstalled{Wall: f.time()})
		m.drainSpool(sender)
	})
}

// drainSpool delivers the oldest edits of the spool, and goes on until it has caught up with what is still arriving.
func (m *member) drainSpool(sender *member) {
	const stride = 50 * time.Millisecond
	f, r, upTo := m.f, &m.replica, never
	share := int32(f.tuning.Room) / int32(2*f.creditCost()*f.Members) // of the parking
	held := func(origin int) bool { return r.received[origin]-r.has[origin] > share }
	for origin, spooled := range r.spool {
		if r.received[origin] < spooled && !held(origin) {
			upTo = min(upTo, f.crews.edits[origin][r.received[origin]].made+stride)
		}
	}
	var spans []span
	for origin, spooled := range r.spool {
		s := span{int32(origin), r.received[origin], r.received[origin]}
		for s.until < spooled && !held(origin) && f.crews.edits[origin][s.until].made < upTo {
			s.until++
		}
		if s.until > s.from {
			spans = append(spans, s)
		}
	}
	got := r.receive(spans)
	f.meter.received(m, got.edits, got.duplicates)
	if m.machine.charge(f.EditCost * time.Duration(got.edits)); len(spans) > 0 && !got.dropped {
		m.doAt(f.now, func() { m.drainSpool(sender) })
		return
	}
	m.step(protocol.Spooling{})
	r.spool = nil
	m.step(protocol.DeltaEnded{Sender: idOf(sender.index), Speed: math.Inf(1)})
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
