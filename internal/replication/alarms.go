package replication

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

// alarms wake all the links that wait for the same time with one timer. The zero value is ready.
type alarms struct {
	mu      sync.Mutex
	pending []*alarm
}

// An alarm wakes its readers first, so that what they bring is relayed at once.
type alarm struct {
	at               time.Time
	readers, writers chan struct{}
}

func (s *alarms) alarmAt(at time.Time) *alarm {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range s.pending {
		if a.at.Equal(at) {
			return a
		}
	}
	a := &alarm{at, make(chan struct{}), make(chan struct{})}
	s.pending = append(s.pending, a)
	time.AfterFunc(time.Until(at), func() { s.ring(a) })
	return a
}

func (s *alarms) ring(a *alarm) {
	s.mu.Lock()
	s.pending = slices.DeleteFunc(s.pending, func(other *alarm) bool { return other == a })
	s.mu.Unlock()
	close(a.readers)
	runtime.Gosched()
	close(a.writers)
}
