package index

import (
	"maps"
	"slices"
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
	// leased has the versions that are held, in order. Any later lease is of a version that no stored event is beyond.
	leased atomic.Pointer[[]version]

	mu   sync.Mutex
	held map[version]lease
}

type lease struct {
	began, renewed time.Time
	holders        int // the queries that may ask for another page
}

// versions returns those that a query may still read, beside the present one.
func (l *leases) versions() []version {
	if leased := l.leased.Load(); leased != nil {
		return *leased
	}
	return nil
}

// publish needs mu.
func (l *leases) publish() { l.leased.Store(new(slices.Sorted(maps.Keys(l.held)))) }

// begin leases the index's current version.
func (l *leases) begin(v version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, holders := time.Now(), l.held[v].holders
	if l.held[v] = (lease{now, now, holders + 1}); holders == 0 {
		leased := append(slices.Clip(l.versions()), v)
		l.leased.Store(&leased)
	}
}

// end undoes begin, for a query that has given out no cursor.
func (l *leases) end(v version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if held := l.held[v]; held.holders > 1 {
		held.holders--
		l.held[v] = held
		return
	}
	delete(l.held, v)
	l.leased.Store(new(slices.DeleteFunc(slices.Clone(l.versions()), func(leased version) bool { return leased == v })))
}

// renew reports whether a version can still be read, and if so keeps it for longer.
func (l *leases) renew(v version) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	held, ok := l.held[v]
	if ok = ok && time.Since(held.began) < leaseMax; ok {
		held.renewed = time.Now()
		l.held[v] = held
	}
	return ok
}

// expire ends the leases that are idle. No page takes as long as that, so none is being read.
func (l *leases) expire() {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.held, func(_ version, held lease) bool { return time.Since(held.renewed) > LeaseIdle })
	l.publish()
}
