package fleet

import (
	"math"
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

	jobs   []func()
	freeAt time.Duration
	// pauseAt is when the next pause begins. Compaction runs until spellEnd, or rests until then.
	pauseAt, spellEnd time.Duration
	compacting        bool
	// used is the time spent on jobs, and lost the time of pauses.
	used, lost time.Duration
}

func newMachine(f *fleet) *machine {
	c := &machine{f: f, slowness: f.spread(f.Slowest), pauseAt: math.MaxInt64}
	if f.Stolen > 0 {
		c.stolen = f.Stolen * f.spread(f.StolenMax/f.Stolen)
		c.pauseAt = c.betweenPauses()
	}
	return c
}

// spread draws a log-normal factor whose median is 1, and which one machine in some hundreds reaches most.
func (f *fleet) spread(most float64) float64 {
	const sigmas = 2.8
	return math.Pow(most, max(-0.5, min(1, f.rand.NormFloat64()/sigmas)))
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
	return c.f.exponential(scale(c.f.Pause, math.Exp(sigma*sigma/2)*(1-c.stolen)/c.stolen))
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
	if c.compacting {
		return f.Compaction
	}
	return 0
}

// sync runs a job once all that has been done so far is on the disk.
func (c *machine) sync(then func()) {
	c.f.at(c.freeAt+min(c.f.logNormal(c.f.Sync, c.f.SyncP99), stallMax), func() { c.run(then) })
}
