package overdue

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// leapMax is how far the clocks may be from the time that the members have seen pass, and still be believed.
	// It is also how long every member may be down at once.
	leapMax = time.Hour
	// noteEvery is how often a sweeper writes the present down, so that a restart loses little of the count.
	noteEvery = leapMax / 6
)

var errNoMajority = errors.New("too few members are in reach to agree on the time")

// A present is the time as far as a sweep can rely on it.
type present struct {
	// own is the sweeper's clock, and agreed is what most members' clocks have reached.
	own, agreed time.Time
	// believed is agreed, unless the clocks have leapt. It is then the time that was counted.
	believed time.Time
}

// reckon works the present out. clocks has those of the members that answered, of so many in all. counted is the
// time that was last believed, and as much more as some member has since run for.
func reckon(own time.Time, clocks []time.Time, members int, counted time.Time) (present, error) {
	if len(clocks) <= members/2 {
		return present{}, errNoMajority
	}
	latestFirst := slices.SortedFunc(slices.Values(clocks), func(a, b time.Time) int { return b.Compare(a) })
	agreed := latestFirst[members/2]
	if agreed.Sub(counted).Abs() > leapMax {
		return present{own, agreed, counted}, nil
	}
	return present{own, agreed, agreed}, nil
}

// cutoff returns the time before which a rule's documents are overdue. It goes by the earliest of the three.
func (p present) cutoff(r *rule) time.Time {
	return earlier(p.own, earlier(p.agreed, p.believed)).Add(-r.grace)
}

// lateness says why deletes may be much later than they should be. It is empty if the three times agree.
func (p present) lateness() string {
	switch leap, slow := p.agreed.Sub(p.believed), p.agreed.Sub(p.own); {
	case leap > 0:
		return fmt.Sprintf("most clocks are %s ahead of the time that the members have counted since it was declared", spell(leap))
	case leap < 0:
		return fmt.Sprintf("most clocks are %s behind the time that the members have counted since it was declared", spell(leap.Abs()))
	case slow > leapMax:
		return fmt.Sprintf("the sweeper's clock is %s behind most members'", spell(slow))
	}
	return ""
}

func spell(d time.Duration) string {
	const day = 24 * time.Hour
	if d < 2*day {
		return fmt.Sprintf("%.0fh", d.Hours())
	}
	return fmt.Sprintf("%dd", d/day)
}

// counted returns the present by a member's monotonic clock, which no setting of the date can move.
func (st standing) counted(r *rule) time.Time {
	from := st.Written
	if from.IsZero() {
		from = r.Declared
	}
	return from.Add(time.Since(st.seenAt))
}

// askTime asks the members for the present of each of some rules.
func (s *Service) askTime(ctx context.Context, rs []*rule) (map[*rule]present, error) {
	members := s.host.Awaited()
	var clocks []time.Time
	counted := map[string]time.Time{}
	for _, r := range s.askAll(ctx, members, question{}) {
		if r.err == nil {
			clocks = append(clocks, r.Now)
		}
		for id, t := range r.Counted {
			counted[id] = later(counted[id], t)
		}
	}
	presents := map[*rule]present{}
	for _, r := range rs {
		if counted[r.ID].IsZero() {
			return nil, errChanged
		}
		p, err := reckon(s.host.Now(), clocks, len(members), counted[r.ID])
		if err != nil {
			return nil, err
		}
		presents[r] = p
	}
	return presents, nil
}
