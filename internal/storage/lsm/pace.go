package lsm

import (
	"time"

	"depotledger.example/depot/internal/budget"
)

// Flushes and compactions are spread over the time in which their work builds up
// again, so that a steady load costs the same in every second. See journal/even-compaction.md.
const (
	// On a small machine they rest for at least restMin after a slice, unless they are behind.
	restMin = 2 * budget.Slice
	// restMax sees that they end soon although edits come slowly, or have stopped.
	restMax = 16 * budget.Slice
	// flushTimeMax bounds the spreading of a flush while the core has time to spare. Until it has ended, a start after a crash must replay two memtables.
	flushTimeMax = 4 * time.Second
	// However full the core, compaction takes up to shareMax of it as it falls behind.
	// One that an operator or a full disk waits for has awaitedShare, even at a starved member.
	shareMax, awaitedShare = 0.5, 0.03
	// Writes stall once memtables hold stallMemtables times MemtableBytes. With no time to spare, flushes wait until
	// they hold waitingMemtables, and meanwhile have flushShareMin, so that they soon see that end.
	waitingMemtables, stallMemtables, flushShareMin = 1.75, 2.5, 0.005
)

// An intake is how fast flushes bring bytes. Tree.mu guards it.
type intake struct {
	bytes int64         // in the last flush
	took  time.Duration // for its memtable to fill
	// credit is the flushed bytes that no compaction has yet been set against.
	credit int64
}

// tookIn notes the tables of a flush, and how long its memtable took to fill.
func (c *compactor) tookIn(flushed []virtualTable, took time.Duration) {
	c.tree.mu.Lock()
	defer c.tree.mu.Unlock()
	c.intake.bytes, c.intake.took = 0, took
	for _, p := range flushed {
		c.intake.bytes += p.bytes
	}
	c.intake.credit += c.intake.bytes
}

// timeFor returns how long that many more bytes will take to come.
func (i intake) timeFor(bytes int64) time.Duration {
	return time.Duration(min(float64(i.took)*float64(bytes)/float64(i.bytes+1), float64(time.Hour)))
}

// A timetable spreads a merge of about so many entries over some time.
type timetable struct {
	began   time.Time
	lasts   time.Duration
	entries float64
	restMin time.Duration
}

// rest returns how long a merge that has taken some of its entries can wait.
func (tt timetable) rest(taken int) time.Duration {
	due := tt.began.Add(time.Duration(float64(tt.lasts) * min(1, float64(taken)/(tt.entries+1))))
	return min(max(time.Until(due), tt.restMin), restMax)
}

// ifShared returns rest if background work shares a core with live work, and otherwise zero.
func (o *Options) ifShared(rest time.Duration) time.Duration {
	if o.Budget.Shared() {
		return rest
	}
	return 0
}

// flushRest gives a flush most of the time that the next memtable should take to fill,
// and hurries it if that fills sooner. One that is awaited, as for a snapshot, still leaves half
// of a shared core to the edits that come meanwhile.
func (t *Tree) flushRest(m *memtable) func(taken int) time.Duration {
	tt := timetable{time.Now(), min(m.filledIn*4/5, flushTimeMax), float64(m.keys), t.opts.ifShared(restMin)}
	latest := timetable{tt.began.Add(m.filledIn / 5), m.filledIn * 3 / 5, tt.entries, tt.restMin} // for a core with no time to spare
	return func(taken int) time.Duration {
		t.mu.RLock()
		defer t.mu.RUnlock()
		switch awaited := t.awaited.Load() > 0; {
		case awaited && (t.active.bytes == 0 || t.memtablesBytes() > 2*t.opts.MemtableBytes):
			return 0
		case awaited:
			return t.opts.ifShared(budget.Slice)
		case len(t.frozen) > 1 || t.opts.Budget.Starved():
			spare := max(t.opts.Budget.Deference(budget.Compaction), t.opts.ifShared(budget.Slice))
			return min(spare, t.restForRoom())
		case t.active.size() > t.opts.MemtableBytes*7/8:
			return t.opts.ifShared(restMin)
		}
		return max(tt.rest(taken), min(latest.rest(taken), t.opts.Budget.Deference(budget.Compaction)))
	}
}

// restForRoom is the longest rest of a flush that has fallen behind. It may wait for spare time while the memtables
// have room, and takes more of the core as that runs out. So a surge costs no flush at first, and a member that stays
// starved settles at the share that its flushes need, without a stall. It needs mu.
func (t *Tree) restForRoom() time.Duration {
	return time.Duration(float64(budget.Slice) * (1/t.shareForRoom() - 1))
}

// shareForRoom is the share of a core that goes with restForRoom. It needs mu.
func (t *Tree) shareForRoom() float64 {
	held := float64(t.memtablesBytes()) / float64(t.opts.MemtableBytes)
	return min(max((held-waitingMemtables)/(stallMemtables-waitingMemtables), flushShareMin), 1)
}

// flushNeed is a flush's budget.Task.Need. One that is awaited waits for no lull.
func (t *Tree) flushNeed() float64 {
	if t.awaited.Load() > 0 {
		return 1
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.shareForRoom()
}

// compactionRest shortens as compactions fall behind, and is none well before
// writes stall.
func (c *compactor) compactionRest(tables []virtualTable, lasts time.Duration) func(taken int) time.Duration {
	tt := timetable{began: time.Now(), lasts: lasts, restMin: c.tree.opts.ifShared(restMin)}
	for _, p := range tables {
		tt.entries += float64(p.file.Count()) * float64(p.bytes) / float64(p.file.Size())
	}
	return func(taken int) time.Duration {
		c.tree.mu.RLock()
		defer c.tree.mu.RUnlock()
		v, rest := c.tree.current, tt.rest(taken)
		least := c.leastShare(v)
		switch {
		case least >= 1:
			return 0
		case c.excess(v, l0Percent*3/2) > c.intake.bytes:
			rest = c.tree.opts.ifShared(restMin / 4)
		case c.excess(v, l0Percent) > c.intake.bytes || c.awaited():
			rest = c.tree.opts.ifShared(restMin)
		}
		if c.late(v) {
			return max(rest, c.tree.opts.Budget.ChargeLate(budget.Slice, least))
		}
		return max(rest, c.tree.opts.Budget.ChargeUrgent(budget.Compaction, budget.Slice, least))
	}
}

func (c *compactor) awaited() bool { return c.queued.Load() > 0 || c.pressed.Load() }

// leastShare returns how much of a core a compaction must have, however many edits wait. It needs the tree's mu.
func (c *compactor) leastShare(v *version) float64 {
	behind := c.behind(v)
	if behind >= 1 || v.stallsWrites() {
		return 1
	} else if c.awaited() {
		return max(shareMax*behind, awaitedShare)
	}
	return shareMax * behind
}

// need is a compaction's budget.Task.Need.
func (c *compactor) need() float64 {
	c.tree.mu.RLock()
	defer c.tree.mu.RUnlock()
	return c.leastShare(c.tree.current)
}

// behind is 0 while the tree is within its bounds, and 1 when live edits are no reason to wait any longer.
func (c *compactor) behind(v *version) float64 {
	deep := float64(v.depth-depthMax) / (depthMax * 3 / 4)
	over := c.excess(v, l0Percent)
	return max(deep, float64(over)/float64(over-c.excess(v, 3*l0Percent)+1), 0)
}
