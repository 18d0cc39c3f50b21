package fleet

import (
	"math"
	"math/rand/v2"
	"time"
)

// stallMax is the longest pause or sync. Two hundred real machines had one longer in five minutes.
const stallMax = 170 * time.Millisecond

// A machine is one core and a disk. The core does one job at a time, in order. A job's
// effects begin when it does, but no other member can see them until its cost is paid.
type machine struct {
	f        *fleet
	slowness float64
	stolen   float64

	// The host takes more than its usual share until crowdEnd, or less.
	crowded  bool
	crowdEnd time.Duration
	spells   *rand.Rand

	jobs   []func()
	freeAt time.Duration
	// pauseAt is when the next pause begins. Compaction runs until spellEnd, or rests until then.
	pauseAt, spellEnd time.Duration
	compacting        bool
	allowance         float64 // the share of the core that it may take
	noLull            bool    // edits are waiting, so it has no turn
	// used is the time spent on jobs, lost the time of pauses, and reviewed their sum at the last round.
	used, lost, reviewed time.Duration
}

func newMachine(f *fleet, slowness, stolen float64) *machine {
	const fastest = 0.75
	c := &machine{f: f, slowness: max(slowness, fastest), stolen: stolen, pauseAt: math.MaxInt64, allowance: f.Compaction}
	c.spells = rand.New(rand.NewPCG(f.Seed, uint64(2+len(f.members))))
	if c.crowded = len(f.members)%2 == 0; stolen > 0 {
		c.pauseAt = c.betweenPauses()
	}
	return c
}

// run does a job as soon as the core is free.
func (c *machine) run(job func()) {
	if c.jobs = append(c.jobs, job); len(c.jobs) == 1 {
		c.work()
	}
}

func (c *machine) work() {
	for ; len(c.jobs) > 0; c.jobs = c.jobs[1:] {
		if c.pause(); c.freeAt > c.f.now {
			c.f.at(c.freeAt, c.work)
			return
		}
		c.freeAt = c.f.now
		c.jobs[0]()
		c.jobs[0] = nil
	}
}

// pause takes the pauses that have begun.
func (c *machine) pause() {
	for c.pauseAt <= c.f.now {
		lasts := min(c.f.logNormal(c.f.Pause, c.f.PauseP99), stallMax)
		c.freeAt, c.lost = max(c.freeAt, c.pauseAt)+lasts, c.lost+lasts
		c.pauseAt += lasts + c.betweenPauses()
	}
}

func (c *machine) betweenPauses() time.Duration {
	sigma := math.Log(float64(c.f.PauseP99)/float64(c.f.Pause)) / z99
	stolen := c.stolenNow()
	return c.f.exponential(scale(c.f.Pause, math.Exp(sigma*sigma/2)*(1-stolen)/stolen))
}

// stolenNow has a source of chance of its own, so that a seed's spells are the same whatever the protocol does.
func (c *machine) stolenNow() float64 {
	const most, swingMax = 0.8, 0.9
	if c.f.StolenSpell == 0 {
		return c.stolen
	}
	for c.crowdEnd <= c.f.now {
		c.crowded, c.crowdEnd = !c.crowded, c.crowdEnd+scale(c.f.StolenSpell, 0.5+c.spells.Float64())
	}
	swing := max(0, min(swingMax*c.stolen, most-c.stolen))
	if c.crowded {
		return c.stolen + swing
	}
	return c.stolen - swing
}

// charge adds to the cost of the job in hand.
func (c *machine) charge(cost time.Duration) {
	cost = scale(cost, c.slowness)
	c.used += cost
	c.freeAt += scale(cost, 1/(1-c.background()))
}

// compactionShare is the part of the core that flushes and compaction take in the long run.
func (c *machine) compactionShare() float64 {
	return min(c.f.Compaction, c.f.Rate*c.f.CompactionCost.Seconds()*c.slowness)
}

// background returns the share of the core that compaction has now.
func (c *machine) background() float64 {
	f := c.f
	if c.compactionShare() == 0 {
		return 0
	}
	for c.spellEnd <= f.now {
		mean := f.CompactionSpell
		if c.compacting = !c.compacting; !c.compacting {
			mean = scale(mean, f.Compaction/c.compactionShare()-1)
		}
		c.spellEnd += f.exponential(mean)
	}
	if c.compacting && !c.noLull {
		return c.allowance
	}
	return 0
}

// review fits compaction into what the last round left of the core, as package budget does, and returns the share that a repair could have.
func (c *machine) review() (spare float64) {
	const idleKept, floor = 0.15, 0.08 // flushes never give way
	spare = max(0, 1-float64(c.used+c.lost-c.reviewed)/float64(c.f.tuning.Round))
	c.reviewed, c.allowance = c.used+c.lost, min(c.f.Compaction, max(floor, (spare-idleKept)/(1-idleKept)))
	return max(0, spare-floor)
}

// sync runs a job once all that has been done so far is on the disk.
func (c *machine) sync(then func()) {
	c.f.at(c.freeAt+c.f.delayed(min(c.f.logNormal(c.f.Sync, c.f.SyncP99), stallMax)), func() { c.run(then) })
}
