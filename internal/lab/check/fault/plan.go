// Package fault draws a schedule of faults from a seed, and inflicts it on a local cluster. It records each
// fault, and for each disk that it wipes or rolls back, exactly which stretch of time was lost.
package fault

import (
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/lab/shaper"
)

// action is one thing done to a member or to the network. Its text is the fault's kind in the record.
type action string

const (
	kill     action = "kill"
	stop     action = "stop"
	start    action = "start"
	pause    action = "pause"
	resume   action = "resume"
	cut      action = "cut"
	mend     action = "mend"
	snapshot action = "snapshot"
	wipe     action = "wipe"
	restore  action = "restore"  // from a snapshot, as new files
	rollBack action = "rollback" // to a snapshot, in place

	flip       action = "flip"         // one bit in one file of a running member
	flipAtRest action = "flip at rest" // the same, after a clean stop
)

const (
	// secondsPerEpisode keeps about a quarter of the members in trouble at any moment.
	secondsPerEpisode = 14
	// rest is the least time between a member's episodes, so that each of its processes is sampled.
	rest = time.Second
)

// step is an action, at a time from the start of the phase.
type step struct {
	at     time.Duration
	action action
	breach *breach // for cut and mend
	dice   uint64  // for a flip
}

// breach is a set of paths that fail together.
type breach struct {
	from, to []int
	oneWay   bool
	state    shaper.State
}

// Plan is the faults of one phase. Every episode that begins in it ends with the member running and its
// links open, though perhaps only after the phase is over.
type Plan struct {
	members [][]step
	network []step
	spared  []int // the members whose disks are left alone
}

// span is a range of lengths of time, in units of the retention limit.
type span struct{ least, most float64 }

var (
	instant = span{0, 0}
	brief   = span{0.02, 0.2}
	// middling overruns a tiny log but not the retention limit, so it ends in a state delta.
	middling = span{0.45, 0.75}
	// long ends in expiry and a full resync.
	long = span{1.5, 2}
)

// beat is an action, and the wait that follows it.
type beat struct {
	action action
	wait   span
}

// episodes are what may befall one member.
var episodes = [][]beat{
	{{kill, brief}, {start, instant}},
	{{kill, middling}, {start, instant}},
	{{kill, long}, {start, instant}},
	{{kill, middling}, {start, span{0, 0.04}}, {kill, brief}, {start, instant}}, // dies again while catching up
	{{stop, brief}, {start, instant}},
	{{pause, middling}, {resume, instant}},
	{{pause, long}, {resume, instant}},
	{{cut, middling}, {mend, instant}},
	{{cut, long}, {mend, instant}},
	{{cut, middling}, {kill, brief}, {start, brief}, {mend, instant}}, // crashes holding writes that no peer has
	{{wipe, brief}, {start, instant}},
	{{cut, brief}, {wipe, brief}, {start, brief}, {mend, instant}},
	{{snapshot, middling}, {restore, brief}, {start, instant}},
	{{snapshot, middling}, {rollBack, brief}, {start, instant}},
	{{snapshot, brief}, {cut, brief}, {rollBack, brief}, {start, middling}, {mend, instant}}, // with no peer to tell it
	{{restore, brief}, {start, instant}},                                                     // to a snapshot that may be phases old
	{{rollBack, brief}, {start, instant}},
}

// flipEpisodes are dealt with the others if bits are to be flipped. Damage is often found only later, so most go on to another fault.
var flipEpisodes = [][]beat{
	{{flip, brief}, {flip, brief}, {flip, instant}},
	{{flip, instant}, {kill, brief}, {start, instant}},
	{{flip, instant}, {kill, long}, {start, instant}},
	{{flipAtRest, brief}, {start, instant}},
	{{flipAtRest, middling}, {start, brief}, {flip, instant}},
	{{flip, instant}, {cut, middling}, {mend, instant}},
	{{flip, instant}, {cut, long}, {mend, instant}},
	{{flip, instant}, {cut, middling}, {kill, brief}, {start, brief}, {mend, instant}}, // holds writes that no peer has, beyond the damage
	{{kill, middling}, {start, brief}, {flip, brief}, {flip, instant}},
}

// Planner draws one phase after another. The same seed and arguments give the same plans.
type Planner struct {
	random    *rand.Rand
	members   int
	retention time.Duration
	episodes  [][]beat
	deck      []int // episodes are dealt like cards, so that a short run meets every kind that it can
}

// NewPlanner returns a planner for a cluster of at least two members.
func NewPlanner(seed uint64, members int, retention time.Duration) *Planner {
	return &Planner{random: rand.New(rand.NewPCG(seed, uint64(members))), members: members, retention: retention, episodes: episodes}
}

// AddFlips makes about half of the episodes flip bits.
func (p *Planner) AddFlips() { p.episodes = slices.Concat(episodes, flipEpisodes, flipEpisodes) }

// Next draws a phase of the given length.
func (p *Planner) Next(length time.Duration) Plan {
	plan := Plan{members: make([][]step, p.members), network: p.partitions(length)}
	// Half of the members keep their disks, since an old disk waits for a peer that is ready.
	order := p.random.Perm(p.members)
	mayLoseDisk := order[:p.members/2]
	plan.spared = order[p.members/2:]
	count := max(int(length.Seconds())*p.members/secondsPerEpisode, 1)
	for i := range count {
		episode, candidates := p.deal(), order
		if slices.ContainsFunc(episode, beat.losesDisk) {
			candidates = mayLoseDisk
		}
		p.assign(&plan, episode, candidates, length*time.Duration(i)/time.Duration(count))
	}
	// Now and then the phase ends with every member that is not otherwise engaged dying at once.
	if p.random.IntN(3) == 0 {
		at := length - p.draw(brief)
		for member, steps := range plan.members {
			if freeAt(steps) <= at {
				plan.members[member] = append(steps, step{at: at, action: kill}, step{at: length, action: start})
			}
		}
	}
	return plan
}

func (b beat) losesDisk() bool {
	return b.action == wipe || b.action == restore || b.action == rollBack || b.action.flips()
}

func (a action) flips() bool { return a == flip || a == flipAtRest }

func (p *Planner) deal() []beat {
	if len(p.deck) == 0 {
		p.deck = p.random.Perm(len(p.episodes))
	}
	episode := p.episodes[p.deck[0]]
	p.deck = p.deck[1:]
	return episode
}

// assign gives an episode to a candidate that is free at the time, or else to the one that is free soonest.
func (p *Planner) assign(plan *Plan, episode []beat, candidates []int, at time.Duration) {
	member := candidates[0]
	soonest := time.Duration(1<<63 - 1)
	for _, i := range p.random.Perm(len(candidates)) {
		if free := max(freeAt(plan.members[candidates[i]]), at); free < soonest {
			member, soonest = candidates[i], free
		}
	}
	others := slices.DeleteFunc(p.random.Perm(p.members), func(other int) bool { return other == member })
	isolation := p.breach([]int{member}, others)
	for _, b := range episode {
		s := step{at: soonest, action: b.action}
		if b.action == cut || b.action == mend {
			s.breach = isolation
		} else if b.action.flips() {
			s.dice = p.random.Uint64()
		}
		plan.members[member] = append(plan.members[member], s)
		soonest += p.draw(b.wait)
	}
}

func freeAt(steps []step) time.Duration {
	if len(steps) == 0 {
		return 0
	}
	return steps[len(steps)-1].at + rest
}

// partitions splits the cluster from time to time. Some splits leave a few members in touch with both sides.
func (p *Planner) partitions(length time.Duration) []step {
	var steps []step
	between := span{0.2, 3}
	for at := p.draw(between); at < length; at += p.draw(between) {
		order := p.random.Perm(p.members)
		split := 1 + p.random.IntN(p.members-1)
		bridges := p.random.IntN(2) * p.random.IntN(p.members-split)
		b := p.breach(order[:split], order[split+bridges:])
		steps = append(steps, step{at: at, action: cut, breach: b})
		at += p.draw([]span{brief, brief, middling, middling, long}[p.random.IntN(5)])
		steps = append(steps, step{at: at, action: mend, breach: b})
	}
	return steps
}

func (p *Planner) breach(a, b []int) *breach {
	if p.random.IntN(2) == 0 {
		a, b = b, a
	}
	state := []shaper.State{shaper.BlackHole, shaper.Reset}[p.random.IntN(2)]
	return &breach{from: a, to: b, oneWay: p.random.IntN(4) == 0, state: state}
}

func (p *Planner) draw(s span) time.Duration {
	return time.Duration((s.least + p.random.Float64()*(s.most-s.least)) * float64(p.retention))
}
