package engine

import (
	"context"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// Inspect calls look with the current clock, which may be ahead of the disk.
// look must be brief, and must neither keep nor change the clock.
func (eng *Engine) Inspect(look func(causal.Clock)) {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	look(eng.clock.current())
}

// Clock returns a copy of the current clock, which may be ahead of the disk. It leaves out
// retired origins, so ask about an old dot through Origins().With (R17).
func (eng *Engine) Clock() (c causal.Clock) {
	eng.Inspect(func(clock causal.Clock) { c = clock.Clone() })
	return c
}

// DurableClock returns a copy of the current clock once it is on the disk, without what a read-only start cannot vouch for.
func (eng *Engine) DurableClock(ctx context.Context) (causal.Clock, error) {
	c := eng.Clock()
	if err := eng.log.Sync(ctx, eng.log.Head()); err != nil {
		return nil, eng.Explain(err)
	}
	eng.log.LeaveOutUnproven(c)
	return c, nil
}

// SyncedClock is DurableClock for those who must go on though the log has failed, waits for room or hangs.
// They then get as much of the clock as is on the disk, which has all that was ever acknowledged.
// A routine caller asks again and again. While others are syncing the log, it waits a little for their next sync, and so needs none of its own.
func (eng *Engine) SyncedClock(ctx context.Context, routine bool) causal.Clock {
	const routineGapMax = 250 * time.Millisecond
	var gap time.Duration
	if routine {
		gap = min(eng.opts.Round/4, routineGapMax)
	}
	ctx, cancel := eng.volume.Patience(ctx, eng.opts.Round)
	defer cancel()
	if c := eng.Clock(); eng.log.SyncSoon(ctx, eng.log.Head(), gap) == nil {
		return c
	}
	eng.mu.Lock()
	defer eng.mu.Unlock()
	c := eng.clock.current().Clone()
	eng.log.LeaveOutUnsynced(c)
	return c
}

// An indexedClock is a clock that is cheap to raise, and to ask about a few origins or members.
type indexedClock struct {
	counters causal.Table[uint64]
	origins  []causal.Origin // that have a counter, in order, and so by member
	// all is the same as a map, which is brought up to date only when it is wanted.
	all   causal.Clock
	stale bool
}

func (c *indexedClock) raise(d causal.Dot) {
	if d.Counter == 0 {
		return
	}
	counter := c.counters.At(d.Origin)
	if *counter == 0 {
		i, _ := slices.BinarySearch(c.origins, d.Origin)
		c.origins = slices.Insert(c.origins, i, d.Origin)
	}
	*counter, c.stale = max(*counter, d.Counter), true
}

// current brings all up to date, and returns it.
func (c *indexedClock) current() causal.Clock {
	if c.stale {
		for _, origin := range c.origins {
			c.all[origin] = c.counters.Get(origin)
		}
		c.stale = false
	}
	return c.all
}

func (c *indexedClock) join(other causal.Clock) {
	for _, d := range other.Entries() {
		c.raise(d)
	}
}

func (c *indexedClock) reset(to causal.Clock) {
	*c = indexedClock{all: causal.Clock{}}
	c.join(to)
}

// lastPublished is causal.Cover.Last for the current clock. It needs mu.
func (eng *Engine) lastPublished(o causal.Origin) uint64 {
	if counter := eng.clock.counters.Get(o); counter > 0 {
		return counter
	}
	return eng.origins.Last(o)
}

// Last returns the counter up to which an origin's edits have been delivered, even if it has left the clock.
// That may be ahead of the disk. It is far cheaper than Inspect.
func (eng *Engine) Last(o causal.Origin) uint64 {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	return eng.lastPublished(o)
}

// Received is ClockOf and Parked for some members, at one moment. It is cheap enough for every acknowledgement.
func (eng *Engine) Received(members []causal.MemberID) (delivered, parked causal.Clock) {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	delivered, origins := make(causal.Clock, len(members)), eng.clock.origins
	for _, m := range members {
		first, _ := slices.BinarySearch(origins, causal.NewOrigin(m, 0))
		for i := first; i < len(origins) && origins[i].Member() == m; i++ {
			delivered[origins[i]] = eng.clock.counters.Get(origins[i])
		}
	}
	var mask uint64 // spares most queues a search
	for _, m := range members {
		mask |= 1 << (m % 64)
	}
	chosen := func(m causal.MemberID) bool { return mask>>(m%64)&1 != 0 && slices.Contains(members, m) }
	return delivered, eng.parked.ends(eng.lastPublished, chosen)
}

// ClockOf returns the chosen members' part of the current clock.
func (eng *Engine) ClockOf(chosen func(causal.MemberID) bool) causal.Clock {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	of := causal.Clock{}
	for _, o := range eng.clock.origins {
		if chosen(o.Member()) {
			of[o] = eng.clock.counters.Get(o)
		}
	}
	return of
}
