// Package budget shares out the processor and the line. Clients' requests and pushed
// edits are live work, which may have all of them, and takes turns by a Scheduler. All else is
// a background task with a priority, which works in short slices and rests
// between them. See journal/protocol-core.md.
package budget

import (
	"runtime"
	"sync"
	"time"
)

// A Priority says who has the first call on spare time.
type Priority int

// The priorities, from the highest. A depot is waiting for a repair, where putting
// off an index delays only queries, and putting off compaction costs only disk.
const (
	Repair Priority = iota
	Indexing
	Compaction
	Scrubbing
)

// floors are the shares of a core that the tasks of each priority have between
// them, however full it is, unless the member is starved.
var floors = [...]float64{Repair: 0.2, Indexing: 0.1, Compaction: 0.03, Scrubbing: 0.01}

// idleKept is the share of the cores that the tasks of each priority leave idle. With less than a repair
// leaves, live work queues. Compaction and scrubbing can wait, and so leave room for bursts too. See journal/a-full-core.md.
// An index that is behind refuses queries, and works only in lulls, so it leaves hardly any.
var idleKept = [...]float64{Repair: 0.15, Indexing: 0.03, Compaction: 0.28, Scrubbing: 0.33}

const (
	// chargeMax bounds what one slice is charged. A longer one was waiting for something.
	chargeMax = 20 * Slice
	// restMax bounds a rest, however many tasks share an allowance.
	restMax = 250 * Slice
	// roomyCores is enough that a task can have one to itself.
	roomyCores = 3
	// Live work is gathered once less than gatherBelow of the cores is spare, for up to gatherMax.
	gatherBelow, gatherMax = 0.5, 5 * time.Millisecond
	// Work that would take all the spare time begins to give way with less than giveWayBelow of the cores spare.
	// With crowdedBelow it works only for dutyMin of the time.
	giveWayBelow, crowdedBelow, dutyMin = 0.45, 0.25, 0.05
)

// A Budget holds an allowance for each priority. The zero value holds nothing back
// until its first Review. It is safe for concurrent use.
type Budget struct {
	// Cores is how much processor the process may use. Zero means what Go uses.
	Cores float64
	// Used is the Machine's. Without it, a task's waits for the disk count as work.
	Used func() time.Duration
	// Live is the Machine's Scheduler.
	Live *Scheduler

	mu         sync.Mutex
	allowances [len(floors)]allowance
	late       time.Duration // of what compaction has spent since the last review
	taken      float64       // the share of the cores that was not spare at the last review
	full       bool          // less than starvedIdle was idle then
	lateness   lateness
}

// An allowance is the share of a core that the tasks of one priority have between them.
type allowance struct {
	withheld float64
	spent    time.Duration // since the last review
	paidAt   time.Time     // when the rests that they owe will end
}

// Shared reports whether tasks must share a core with live work. b may be nil.
func (b *Budget) Shared() bool {
	if b == nil || b.Cores == 0 {
		return runtime.GOMAXPROCS(0) < roomyCores
	}
	return b.Cores < roomyCores
}

// Scheduler returns that of live work. b may be nil.
func (b *Budget) Scheduler() *Scheduler {
	if b == nil {
		return nil
	}
	return b.Live
}

func (b *Budget) used() (_ time.Duration, known bool) {
	if b == nil || b.Used == nil {
		return 0, false
	}
	return b.Used(), true
}

// Review is told what share of the cores stood idle in the time since the last. Each
// priority may then have that, what it had, and what those below it had. Review returns
// the share that was idle, or that other tasks could have done without. A late compaction could not.
func (b *Budget) Review(idle float64, since time.Duration) (spare float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	idle = min(max(idle, 0), 1) // one failed reading of the kernel's counts is off by the whole uptime
	b.full = idle < starvedIdle
	below := 0.0
	for p := Scrubbing; p >= Repair; p-- {
		a := &b.allowances[p]
		spare = min(idle+below, 1)
		below += min(float64(a.spent)/float64(since), 1) // slices overlap when they wait for the core
		a.withheld, a.spent = 1-below-(idle-idleKept[p])/(1-idleKept[p]), 0
	}
	spare, b.late = max(idle, spare-float64(b.late)/float64(since)), 0
	b.taken = 1 - spare
	return spare
}

// Gather returns how far apart to keep live work whose cost does not grow with its size, such as
// syncs. On a core that is nearly full, the queue that this avoids is longer than the wait. b may be nil.
func (b *Budget) Gather() time.Duration {
	if b.Starved() {
		return starvedGather
	}
	return time.Duration(float64(gatherMax) * max(0, 1-b.spare()/gatherBelow))
}

// GiveWay returns the rest after a step of background work that takes turns as a long call, such as an index's build.
// Turns alone leave the core no idle time, and if it is nearly full without them, live work then queues.
// They would also give it half of what a repair could have, though that comes first. b may be nil.
func (b *Budget) GiveWay(step time.Duration) time.Duration {
	duty := min(max((b.spare()-crowdedBelow)/(giveWayBelow-crowdedBelow), dutyMin), 1)
	if b.Shared() && b.Scheduler().copying() {
		duty = dutyMin
	}
	return time.Duration(float64(min(step, chargeMax)) * (1/duty - 1))
}

func (b *Budget) spare() float64 {
	if b == nil {
		return 1
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return 1 - b.taken
}

// Deference returns the rest after each slice that would keep a task within a priority's allowance. It charges nothing,
// and so suits a task that has a deadline of its own, and may rest for less. b may be nil.
func (b *Budget) Deference(p Priority) time.Duration {
	if b == nil {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if p != Repair && b.starved() {
		return starvedRest
	}
	return max(0, time.Duration(float64(Slice)/max(1-b.allowances[p].withheld, floors[p]))-Slice)
}

// Charge counts some work against a priority, and returns how long its task must now rest.
func (b *Budget) Charge(p Priority, worked time.Duration) time.Duration {
	return b.ChargeUrgent(p, worked, 0)
}

// ChargeLate is ChargeUrgent for a compaction that has fallen behind. Its time is not spare, since it must all be made up.
func (b *Budget) ChargeLate(worked time.Duration, least float64) time.Duration {
	if b != nil {
		b.mu.Lock()
		b.late += worked
		b.mu.Unlock()
	}
	return b.ChargeUrgent(Compaction, worked, least)
}

// ChargeUrgent is Charge for a task that needs at least the given share of a core.
func (b *Budget) ChargeUrgent(p Priority, worked time.Duration, least float64) (rest time.Duration) {
	if b == nil {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	a, now := &b.allowances[p], time.Now()
	worked = min(worked, chargeMax)
	if a.spent += worked; p != Repair && b.starved() {
		return min(time.Duration(float64(worked)/max(least, starvedShare))-worked, starvedRest)
	} else if a.withheld <= 0 {
		return 0
	}
	share := max(1-a.withheld, floors[p], least)
	rest = min(max(a.paidAt.Sub(now), -worked)+time.Duration(float64(worked)/share), restMax)
	a.paidAt = now.Add(rest)
	return rest
}
