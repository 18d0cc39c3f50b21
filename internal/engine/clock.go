package engine

import (
	"context"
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

// An indexedClock is a clock with a list of each member's origins, since each change of route asks for those of a few.
type indexedClock struct {
	all     causal.Clock
	origins map[causal.MemberID][]causal.Origin
	// raised has the entries that all has yet to take in. Most origins make many edits between two looks at the clock.
	raised causal.Table[uint64]
}

// raise is given each origin's dots in order.
func (c *indexedClock) raise(d causal.Dot) { *c.raised.At(d.Origin) = d.Counter }

// current brings all and origins up to date, and returns the first.
func (c *indexedClock) current() causal.Clock {
	for origin, counter := range c.raised.All {
		c.add(causal.Dot{Origin: origin, Counter: counter})
	}
	c.raised.Clear()
	return c.all
}

func (c *indexedClock) add(d causal.Dot) {
	before := len(c.all)
	if c.all.Raise(d); len(c.all) > before {
		c.origins[d.Origin.Member()] = append(c.origins[d.Origin.Member()], d.Origin)
	}
}

func (c *indexedClock) join(other causal.Clock) {
	for _, d := range other.Entries() {
		c.add(d)
	}
}

func (c *indexedClock) reset(to causal.Clock) {
	*c = indexedClock{all: causal.Clock{}, origins: map[causal.MemberID][]causal.Origin{}}
	c.join(to)
}

// ClockOf returns the chosen members' part of the current clock.
func (eng *Engine) ClockOf(chosen func(causal.MemberID) bool) causal.Clock {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	of, all := causal.Clock{}, eng.clock.current()
	for m, origins := range eng.clock.origins {
		if chosen(m) {
			for _, o := range origins {
				of[o] = all[o]
			}
		}
	}
	return of
}
