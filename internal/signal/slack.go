package signal

import (
	"sync"
	"time"
)

const (
	// idleKept is the share of the cores that chores leave idle. With less, live edits begin to queue.
	idleKept = 0.15
	// chargeMax bounds what one slice is charged. A longer one was waiting for something.
	chargeMax = 20 * Slice
	// owedMax bounds a rest, however many chores share an allowance.
	owedMax = 250 * Slice
)

// A Kind is one of the chores that repair a replica.
type Kind int

// The kinds of repair.
const (
	SendingDelta Kind = iota
	SendingReplay
	SendingBacklog
	CatchingUp
)

// floors are the shares of a core that the chores of each kind have between them,
// however full it is and whatever else is waiting.
var floors = [...]float64{
	SendingDelta:   1.0 / 10, // it only has to end
	SendingReplay:  1.0 / 6,  // with less, it would not gain on a full load
	SendingBacklog: 1,        // nobody else has a returning member's own edits, and the asker paces them
	CatchingUp:     1.0 / 3,
}

// Slack shares out the time that live work leaves. Repair has the first call on
// it, since a depot is waiting, where putting off upkeep costs only disk.
// The zero value holds nothing back. See journal/slack.md.
type Slack struct {
	mu             sync.Mutex
	repair, upkeep allowance
	atFloor        [len(floors)]queue
}

// An allowance is the share of a core that some chores have between them.
type allowance struct {
	withheld float64
	spent    time.Duration // since the last review
	queue
}

// A queue is the rests that some chores owe.
type queue struct{ paidAt time.Time }

// Review is told what share of the cores stood idle in the time since the last.
// It returns the share of a core that was idle, or that upkeep could give up.
func (s *Slack) Review(idle float64, since time.Duration) (spare float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	idle = min(max(idle, 0), 1) // one failed reading of the kernel's counts is off by the whole uptime
	repair, upkeep := s.repair.collect(since), s.upkeep.collect(since)
	more := (idle - idleKept) / (1 - idleKept)
	s.repair.withheld, s.upkeep.withheld = 1-(repair+upkeep+more), 1-(upkeep+more)
	for kind, q := range s.atFloor {
		if time.Until(q.paidAt) < 0 {
			s.atFloor[kind] = queue{} // a kind that has paid starts afresh
		}
	}
	return min(upkeep+idle, 1)
}

// Repair charges a slice of work, and returns how long the chore must now rest: in turn
// with all repairs at their allowance, or with its own kind at its floor, whichever is sooner.
func (s *Slack) Repair(kind Kind, worked time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	worked = min(worked, chargeMax)
	rest := s.repair.spend(worked, floors[kind])
	if s.repair.withheld > 0 {
		rest = min(rest, s.atFloor[kind].charge(worked, floors[kind]))
	}
	return rest
}

// Upkeep charges one Slice of compaction, and returns how long it must now rest.
// Only one runs at a time, so it needs no queue of its own to get its floor.
func (s *Slack) Upkeep(floor float64) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.upkeep.spend(Slice, floor)
}

func (a *allowance) spend(worked time.Duration, floor float64) (rest time.Duration) {
	if a.spent += worked; a.withheld <= 0 {
		return 0
	}
	return a.charge(worked, max(1-a.withheld, floor))
}

func (a *allowance) collect(since time.Duration) (share float64) {
	share, a.spent = float64(a.spent)/float64(since), 0
	return min(share, 1) // slices overlap when they wait for the core
}

func (q *queue) charge(worked time.Duration, share float64) (rest time.Duration) {
	now := time.Now()
	rest = min(max(q.paidAt.Sub(now), -worked)+time.Duration(float64(worked)/share), owedMax)
	q.paidAt = now.Add(rest)
	return rest
}
