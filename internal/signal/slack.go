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

// Slack shares out the time that live work leaves. Repair has the first call on
// it, since a depot is waiting, where putting off upkeep costs only disk.
// The zero value holds nothing back. See journal/slack.md.
type Slack struct{ Repair, Upkeep Allowance }

// Review is told what share of the cores stood idle in the time since the last.
// It returns the share of a core that was idle, or that upkeep could give up.
func (s *Slack) Review(idle float64, since time.Duration) (spare float64) {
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
	paidAt   time.Time     // when all the rests that are owed will be over
}

// Spend charges a slice of work, and returns how long the chore must now rest.
// It gets the least share whatever else is waiting, so that it ends.
func (a *Allowance) Spend(worked time.Duration, least float64) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	worked = min(worked, chargeMax)
	a.spent += worked
	share := max(1-a.withheld, least)
	if share >= 1 {
		return 0
	}
	now := time.Now()
	owed := min(max(a.paidAt.Sub(now), -worked)+time.Duration(float64(worked)/share), owedMax)
	a.paidAt = now.Add(owed)
	return owed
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
	a.withheld = 1 - share
}
