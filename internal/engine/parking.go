package engine

import (
	"sync"

	"depotledger.example/depot/internal/causal"
)

// parking holds, for each origin, a batch that waits for a dependency and the batches that
// follow it without a gap. Much of a catch-up passes through it, so it keeps only their bytes.
type parking struct {
	// To change the set of queues, their ends or what they await takes the write lock and mu. Either is enough to read those.
	mu          sync.Mutex
	queues      map[causal.Origin]*queue
	bytes, room int64
	next        arrival // memory to parse in
}

// A queue is one origin's parked batches, of which there is at least one.
type queue struct {
	batches     [][]byte
	first, last uint64     // the counters of its edits
	awaited     causal.Dot // what the first batch lacked when it was last looked at
}

// A Wait says that an origin's edits are parked until a dot arrives (R3).
type Wait struct {
	Origin causal.Origin
	For    causal.Dot
}

// parkedSize allows for a batch's place in its queue, and for the allocator's rounding.
func parkedSize(encoded []byte) int64 { return int64(len(encoded) + 64) }

func (p *parking) holds(d causal.Dot) bool {
	q := p.queues[d.Origin]
	return q != nil && q.first <= d.Counter && d.Counter <= q.last
}

func (p *parking) any() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.queues) > 0
}

func (p *parking) waits(cover causal.Cover) (waits []Wait) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for origin, q := range p.queues {
		if !cover.Covers(q.awaited) && !p.holds(q.awaited) {
			waits = append(waits, Wait{origin, q.awaited})
		}
	}
	return waits
}

// ends returns the last edit of each queue that follows from a clock, and is waiting for some other origin's.
func (p *parking) ends(cover causal.Cover) causal.Clock {
	p.mu.Lock()
	defer p.mu.Unlock()
	ends := make(causal.Clock, len(p.queues))
	for origin, q := range p.queues {
		if q.first <= cover.Last(origin)+1 && !cover.Covers(q.awaited) {
			ends[origin] = q.last
		}
	}
	return ends
}

// park keeps a batch that is not Ready, if it has a place and there is room. One large batch may overfill that,
// or it would be sent again and again.
func (p *parking) park(a *arrival, readiness causal.Readiness) (parked bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	origin := a.First.Origin
	q := p.queues[origin]
	if q == nil || q.last+1 != a.First.Counter {
		if readiness != causal.Dependent {
			return false
		} else if q != nil {
			p.drop(origin, len(q.batches)) // overtaken by another path, or cut off from it
		}
		q = &queue{first: a.First.Counter}
	}
	size := parkedSize(a.encoded)
	if parked = p.bytes+size <= p.room || size > p.room/2 && p.bytes <= p.room; parked {
		q.batches, q.last = append(q.batches, a.encoded), a.Last().Counter
		p.queues[origin], p.bytes = q, p.bytes+size
	}
	return parked
}

// releaseBytesMax is as much as a live frame holds. Every save waits while that is applied.
const releaseBytesMax = 16 << 10

// release offers deliver each batch that has become Ready, until it declines. The edits last only until it returns.
// It stops after releaseBytesMax, and then reports that there may be more.
func (p *parking) release(cover *history, deliver func(*arrival) bool) (more bool) {
	room := releaseBytesMax
	offer := func(a *arrival) bool {
		if room <= 0 {
			return false
		}
		room -= len(a.encoded)
		return deliver(a)
	}
	for progress := true; progress; {
		progress = false
		for origin, q := range p.queues {
			if cover.Covers(q.awaited) {
				progress = p.releaseFrom(origin, cover, offer) || progress
			}
			if room <= 0 {
				return true
			}
		}
	}
	return false
}

// releaseFrom reports whether any of an origin's batches have left.
func (p *parking) releaseFrom(origin causal.Origin, cover *history, deliver func(*arrival) bool) bool {
	q, a, n := p.queues[origin], &p.next, 0
	var awaited causal.Dot
	for ; n < len(q.batches); n++ {
		a.Reset()
		a.encoded = q.batches[n]
		_ = a.Parse(a.encoded) // it has been parsed once
		var readiness causal.Readiness
		readiness, awaited = a.Readiness(cover.Last)
		if readiness != causal.Duplicate && (readiness != causal.Ready || !deliver(a)) {
			break
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	q.first, q.awaited = a.First.Counter, awaited
	a.encoded = nil
	a.Reset()
	p.drop(origin, n)
	return n > 0
}

// drop forgets the first n batches of an origin. It needs mu.
func (p *parking) drop(origin causal.Origin, n int) {
	q := p.queues[origin]
	for _, b := range q.batches[:n] {
		p.bytes -= parkedSize(b)
	}
	clear(q.batches[:n])
	if q.batches = q.batches[n:]; len(q.batches) == 0 {
		delete(p.queues, origin)
	}
}
