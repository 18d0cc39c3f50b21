package index

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// LeaseIdle is how long a query's next page may take to be asked for. Entries that have gone since its first page are kept for it,
	// and every other query steps over them, so leaseMax ends it however often it is renewed.
	LeaseIdle, leaseMax = 2 * time.Minute, time.Hour
)

// leases keeps the versions of an index that queries are reading.
//
// All the pages of a query walk the entries as they were at its first. So a document that moves between two pages is neither missed nor given twice.
type leases struct {
	// oldest is no later than any version that is leased, or will be.
	oldest atomic.Uint64

	mu   sync.Mutex
	held map[version]lease
}

type lease struct{ began, renewed time.Time }

// begin leases the index's current version.
func (l *leases) begin(v version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	l.held[v] = lease{now, now}
}

// renew reports whether a version can still be read, and if so keeps it for longer.
func (l *leases) renew(v version) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	held, ok := l.held[v]
	if ok = ok && time.Since(held.began) < leaseMax; ok {
		l.held[v] = lease{held.began, time.Now()}
	}
	return ok
}

// expire ends the leases that are idle. No page takes as long as that, so none is being read.
func (l *leases) expire(current version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.held, func(_ version, held lease) bool { return time.Since(held.renewed) > LeaseIdle })
	for v := range l.held {
		current = min(current, v)
	}
	l.oldest.Store(current)
}
