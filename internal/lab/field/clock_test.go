package field

import (
	"testing"
	"time"
)

func TestADriftingClockIsFollowedThroughQueuesAndACut(t *testing.T) {
	const ms = time.Millisecond
	began := time.Unix(1e9, 0)
	truth := func(second int) time.Duration { return -30*ms + time.Duration(second)*ms/10 }
	var c clockWatch
	for second := range 600 {
		var queued time.Duration
		switch {
		case second >= 200 && second < 300:
			continue
		case second%3 != 0 || second >= 300 && second < 400: // the link is full while it catches up
			queued = 80 * ms
		}
		c.exchanges = append(c.exchanges, exchange{at: began.Add(time.Duration(second) * time.Second), offset: truth(second) - queued/2, trip: 60*ms + queued})
	}
	for second := range 580 {
		if got := c.offsets().at(began.Add(time.Duration(second) * time.Second)); (got - truth(second)).Abs() > ms/100 {
			t.Fatalf("at %d s the offset is %v, want %v", second, got, truth(second))
		}
	}
}
