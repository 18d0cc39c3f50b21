package engine

import (
	"slices"
	"sync"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/prefetch"
)

// parking holds, for each origin, a batch that waits for a dependency and the batches that
// follow it without a gap. Much of a catch-up passes through it, so it keeps only their bytes.
//
// Every delivery looks at what each queue awaits. With hundreds of queues that takes about a microsecond, since they
// lie in one slice, and it needs no list of waiters that installs, retirements and own writes must all keep right.
type parking struct {
	// To change the set of queues, their ends or what they await takes the write lock and mu. Either is enough to read those.
	mu          sync.Mutex
	queues      []queue
	numbers     causal.Table[int32] // of each origin's queue, from 1
	bytes, room int64
	// releasers counts the deliveries in progress. Each ends only once it has released all that is ready.
	releasers atomic.Int32

	// These need the write lock.
	turn int     // the queue at which the next release begins, so that none is starved
	next arrival // memory to parse in
	keys codec.Texts
}

// A queue is one origin's parked batches, of which there is at least one.
type queue struct {
	awaited     causal.Dot // what the first batch lacked when it was last looked at
	origin      causal.Origin
	first, last uint64 // the counters of its edits
	batches     []packed.Batch
	early       bool // a batch before the first has been refused
}

// A Wait says that an origin's edits are parked until a dot arrives (R3).
type Wait struct {
	Origin causal.Origin
	For    causal.Dot
}

// parkedSize allows for a batch's place in its queue. Links are given credit by the plain bytes, so it leaves out the
// packed ones, which are about half as many again.
func parkedSize(b *packed.Batch) int64 { return int64(len(b.Plain) + 64) }

// queue returns nil for an origin that has none. The result lasts until a queue is added or dropped.
func (p *parking) queue(o causal.Origin) *queue {
	if number := p.numbers.Get(o); number > 0 {
		return &p.queues[number-1]
	}
	return nil
}

func (p *parking) holds(d causal.Dot) bool {
	q := p.queue(d.Origin)
	return q != nil && q.first <= d.Counter && d.Counter <= q.last
}

func (p *parking) any() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.queues) > 0
}

func (p *parking) waits(last func(causal.Origin) uint64) (waits []Wait) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.queues {
		if q := &p.queues[i]; q.awaited.Counter > last(q.awaited.Origin) && !p.holds(q.awaited) {
			waits = append(waits, Wait{q.origin, q.awaited})
		}
	}
	return waits
}

// ends returns the last edit of each chosen queue that follows from a clock, and is waiting for some other origin's.
// While a delivery is in progress, one that is ready counts too: it is being released in pieces, and need not come again.
func (p *parking) ends(last func(causal.Origin) uint64, chosen func(causal.MemberID) bool) causal.Clock {
	p.mu.Lock()
	defer p.mu.Unlock()
	ends, releasing := causal.Clock{}, p.releasers.Load() > 0
	for i := range p.queues {
		q := &p.queues[i]
		if !chosen(q.origin.Member()) {
			continue
		} else if releasing && !q.early || q.first <= last(q.origin)+1 && q.awaited.Counter > last(q.awaited.Origin) {
			ends[q.origin] = q.last
		}
	}
	return ends
}

// park keeps a batch that is not Ready, if it has a place and there is room. One large batch may overfill that,
// or it would be sent again and again.
func (p *parking) park(a *arrival, readiness causal.Readiness, awaited causal.Dot) (parked bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	origin := a.First.Origin
	q := p.queue(origin)
	if q != nil && q.last+1 != a.First.Counter && readiness == causal.Dependent {
		p.drop(q, len(q.batches)) // overtaken by another path, or cut off from it
		q = nil
	}
	hasPlace := q == nil && readiness == causal.Dependent || q != nil && q.last+1 == a.First.Counter
	size := parkedSize(&a.form)
	if hasRoom := p.bytes+size <= p.room || size > p.room/2 && p.bytes <= p.room; !hasPlace || !hasRoom {
		return false
	} else if q == nil {
		p.queues = append(p.queues, queue{awaited: awaited, origin: origin, first: a.First.Counter})
		*p.numbers.At(origin), q = int32(len(p.queues)), &p.queues[len(p.queues)-1]
	}
	q.batches, q.last, p.bytes = append(q.batches, a.form), a.Last().Counter, p.bytes+size
	const ahead = 2 // places. Unlocking waits for every store, and so would for the next batch's cache miss
	prefetch.All(q.batches[len(q.batches):min(len(q.batches)+ahead, cap(q.batches))])
	return true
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
		room -= len(a.form.Plain)
		return deliver(a)
	}
	// It ends once it has looked at every queue since the last one moved.
	for unmoved := 0; unmoved < len(p.queues); p.turn, unmoved = p.turn+1, unmoved+1 {
		if p.turn >= len(p.queues) {
			p.turn = 0
		}
		if q := &p.queues[p.turn]; cover.Covers(q.awaited) && p.releaseFrom(q, cover, offer) {
			unmoved = -1
		}
		if room <= 0 {
			return true
		}
	}
	return false
}

// releaseFrom reports whether any of a queue's batches have left.
func (p *parking) releaseFrom(q *queue, cover *history, deliver func(*arrival) bool) bool {
	const ahead, aheadBytes = 2, 256 // a batch has waited long enough to leave the processor's cache
	a, n := &p.next, 0
	var awaited causal.Dot
	var readiness causal.Readiness
	for ; n < len(q.batches); n++ {
		if n+ahead < len(q.batches) {
			plain := q.batches[n+ahead].Plain
			prefetch.All(plain[:min(len(plain), aheadBytes)])
		}
		a.Reset()
		_ = a.parse(q.batches[n], &p.keys) // it has been parsed once
		readiness, awaited = a.Readiness(cover.Last)
		if readiness != causal.Duplicate && (readiness != causal.Ready || !deliver(a)) {
			break
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	q.first, q.awaited, q.early = a.First.Counter, awaited, readiness == causal.Early
	a.reset()
	p.drop(q, n)
	return n > 0
}

// drop forgets the first n batches of a queue, and the queue if that is all. It needs mu.
func (p *parking) drop(q *queue, n int) {
	for i := range q.batches[:n] {
		p.bytes -= parkedSize(&q.batches[i])
	}
	clear(q.batches[:n])
	if q.batches = q.batches[n:]; len(q.batches) > 0 {
		return
	}
	dropped, last := q.origin, len(p.queues)-1
	number := p.numbers.Get(dropped)
	*q = p.queues[last]
	*p.numbers.At(q.origin) = number
	*p.numbers.At(dropped) = 0
	p.queues = slices.Delete(p.queues, last, last+1)
}
