package budget

import "time"

const (
	// backlogMin is the fewest waiting calls that count as a backlog. Fewer may only have met a pause of the host.
	backlogMin = 256
	// drainWindow is how long a backlog is watched for each measure of its speed.
	drainWindow = 50 * time.Millisecond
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
