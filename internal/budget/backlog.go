package budget

import "time"

const (
	// backlogMin is the fewest waiting calls that count as a backlog. Fewer may only have met a pause of the host.
	backlogMin = 256
	// drainWindow is how long a backlog is watched for each measure of its speed.
	drainWindow = 50 * time.Millisecond
	// amidRefusals is how long calls go on between two bouts of refusals. Both are cheaper in long bouts, but a crew waits for each.
	// See journal/overload-without-collapse.md.
	amidRefusals = 8 * Slice
	// refusalMost is several times what a refusal takes.
	refusalMost = 100 * time.Microsecond
)

// A drain measures how fast a backlog of calls is served.
type drain struct {
	since  time.Time // when this window began; zero while there is no backlog
	served int       // in this window
	gap    time.Duration
}

// meanGap returns the time between two calls' turns in the last whole window, or zero if there has been none.
func (d *drain) meanGap(now time.Time) time.Duration {
	if elapsed := now.Sub(d.since); d.since.IsZero() {
		*d = drain{since: now}
	} else if elapsed >= drainWindow && d.served > 0 {
		*d = drain{since: now, gap: elapsed / time.Duration(d.served)}
	}
	return d.gap
}

// Backlog returns about how long a new call of a client would wait for its turn, or zero if few would go before it.
// Clients take turns, so one that has few calls waiting has no backlog, however many another has.
func (s *Scheduler) Backlog(client string) time.Duration {
	if s == nil {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queues[calls].Len() < backlogMin {
		s.drain = drain{}
		return 0
	}
	gap, ahead := s.drain.meanGap(time.Now()), s.queues[calls].Ahead(client)
	if ahead < backlogMin {
		return 0
	}
	return time.Duration(ahead) * gap
}

// Refuse is told of each call that is refused for its backlog.
func (s *Scheduler) Refuse() {
	if s != nil {
		s.refused.Add(1)
	}
}

// callsQuantum returns how long calls may go on in a round, given how long the last look at the sockets took, and how many calls that refused.
//
// They get as long as the look took, so that work which takes no turns cannot have over half of the core. But refusals may have more.
// Otherwise, once they needed half, each round would be longer than the last, until callers gave up before their calls were read.
func callsQuantum(look time.Duration, refused int64) time.Duration {
	return max(quanta[calls], min(look, amidRefusals), look-time.Duration(refused)*refusalMost)
}

// lookGap returns how long the classes take turns between two looks at the sockets, given how many calls the last refused.
func lookGap(refused int64) time.Duration {
	if refused > 0 {
		return amidRefusals
	}
	return liveSlice
}
