package signal

import (
	"maps"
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

// Slack shares out the time that live work leaves. Repair has the first call on
// it, since a depot is waiting, where putting off upkeep costs only disk.
// The zero value holds nothing back. See journal/slack.md.
type Slack struct{ Repair, Upkeep Allowance }

// Review is told what share of the cores stood idle in the time since the last.
// It returns the share of a core that was idle, or that upkeep could give up.
func (s *Slack) Review(idle float64, since time.Duration) (spare float64) {
	idle = min(max(idle, 0), 1) // one failed reading of the kernel's counts is off by the whole uptime
	repair, upkeep := s.Repair.collect(since), s.Upkeep.collect(since)
	more := (idle - idleKept) / (1 - idleKept)
	s.Repair.allow(repair + upkeep + more)
	s.Upkeep.allow(upkeep + more)
	return min(upkeep+idle, 1)
}

// An Allowance is the share of a core that some chores have between them.
type Allowance struct {
	mu       sync.Mutex
	withheld float64
	spent    time.Duration // since the last review
	// These say when the rests that are owed will be over: by all the chores at the
	// share that is allowed, and by those that have the same least share, at that.
	paidAt      time.Time
	leastPaidAt map[float64]time.Time
}

// Spend charges a slice of work, and returns how long the chore must now rest. So that
// they end, the chores that name one least share get it between them, whatever else is waiting.
func (a *Allowance) Spend(worked time.Duration, least float64) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	worked = min(worked, chargeMax)
	a.spent += worked
	if a.withheld <= 0 {
		return 0
	}
	now := time.Now()
	charge := func(paidAt time.Time, share float64) time.Time {
		return now.Add(min(max(paidAt.Sub(now), -worked)+time.Duration(float64(worked)/share), owedMax))
	}
	a.paidAt, a.leastPaidAt[least] = charge(a.paidAt, max(1-a.withheld, least)), charge(a.leastPaidAt[least], least)
	return min(a.paidAt.Sub(now), a.leastPaidAt[least].Sub(now))
}

func (a *Allowance) collect(since time.Duration) (share float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	share, a.spent = float64(a.spent)/float64(since), 0
	return min(share, 1) // slices overlap when they wait for the core
}

func (a *Allowance) allow(share float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.withheld = 1 - share; a.leastPaidAt == nil {
		a.leastPaidAt = map[float64]time.Time{}
	}
	maps.DeleteFunc(a.leastPaidAt, func(_ float64, paidAt time.Time) bool { return time.Until(paidAt) < 0 })
}
