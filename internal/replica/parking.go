package replica

import (
	"slices"
	"sync"

	"depotledger.example/depot/internal/causal"
)

// parking holds, for each origin, a batch that waits for a dependency and the
// batches that follow it without a gap.
type parking struct {
	// To change queues takes the write lock and mu. Either is enough to read it.
	mu          sync.Mutex
	queues      map[causal.Origin][]arrival
	bytes, room int64
}

// A Wait says that an origin's edits are parked until a dot arrives (R3).
type Wait struct {
	Origin causal.Origin
	For    causal.Dot
}

// size allows for the decoded form as well.
func (a arrival) size() int64 { return int64(len(a.encoded) + 160*len(a.Edits)) }

// detached returns a copy whose edits delivery may change, while waits still reads the parked ones.
func (a arrival) detached() arrival {
	a.Edits = slices.Clone(a.Edits)
	return a
}

func (p *parking) holds(d causal.Dot) bool {
	q := p.queues[d.Origin]
	return len(q) > 0 && q[0].First.Counter <= d.Counter && d.Counter <= q[len(q)-1].Last().Counter
}

func (p *parking) waits(cover causal.Cover) (waits []Wait) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for origin, q := range p.queues {
		if d, lacks := cover.Dependency(q[0].Batch); lacks && !p.holds(d) {
			waits = append(waits, Wait{origin, d})
		}
	}
	return waits
}

// park keeps a batch that is not Ready, if it has a place and there is room.
func (p *parking) park(a arrival, readiness causal.Readiness) {
	q := p.queues[a.First.Origin]
	follows := len(q) > 0 && q[len(q)-1].Last().Counter+1 == a.First.Counter
	if !follows && readiness == causal.Dependent {
		p.drop(a.First.Origin, len(q)) // overtaken by another path, or cut off from it
		q, follows = nil, true
	}
	if follows && p.bytes+a.size() <= p.room {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.queues[a.First.Origin] = append(q, a)
		p.bytes += a.size()
	}
}

// release offers deliver each batch that has become Ready, until it declines.
func (p *parking) release(cover causal.Cover, deliver func(arrival) bool) {
	for progress := true; progress; {
		progress = false
		for origin, q := range p.queues {
			n := 0
			for ; n < len(q) && cover.Delivered(q[n].awaited); n++ {
				readiness := cover.Readiness(q[n].Batch)
				if readiness == causal.Dependent {
					q[n].awaited, _ = cover.Dependency(q[n].Batch)
				}
				if readiness != causal.Duplicate && (readiness != causal.Ready || !deliver(q[n].detached())) {
					break
				}
				progress = true
			}
			p.drop(origin, n)
		}
	}
}

// drop forgets the first n batches of an origin.
func (p *parking) drop(origin causal.Origin, n int) {
	if n == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	q := p.queues[origin]
	for _, a := range q[:n] {
		p.bytes -= a.size()
	}
	if clear(q[:n]); n == len(q) {
		delete(p.queues, origin)
	} else {
		p.queues[origin] = q[n:]
	}
}
