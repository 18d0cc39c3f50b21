package index

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/storage/lsm"
)

const (
	// LeaseIdle is how long a query's next page may take to be asked for. Entries that have gone since its first page are kept for it,
	// so leaseMax ends it however often it is renewed.
	LeaseIdle, leaseMax = 2 * time.Minute, time.Hour
	// retainedMax bounds the old sets of tables that an index keeps for leases.
	retainedMax = 8
)

// leases keeps the versions of an index that queries are reading.
//
// All the pages of a query walk the entries as they were at its first. So a document that moves between two pages is neither missed nor given twice.
//
// The tree usually keeps those states, and other queries step over them. But most cursors are never used, as when a
// queue's first page is polled. So before a purge the leases are moved to the tables as they are then, and the tree forgets them.
type leases struct {
	// leased has the versions that are held, in order. Any later lease is of a version that no stored event is beyond.
	// inTree has those of them that have not been moved.
	leased, inTree versionList

	mu       sync.Mutex
	held     map[version]lease
	retained []*lsm.Snapshot
}

type lease struct {
	began, renewed time.Time
	holders        int           // the queries that may ask for another page
	tables         *lsm.Snapshot // nil unless it has been moved to one of the retained
}

// A versionList is in order. It may be read at any time, and changed with the leases' mu.
type versionList struct{ list atomic.Pointer[[]version] }

func (l *versionList) get() []version {
	if list := l.list.Load(); list != nil {
		return *list
	}
	return nil
}

// add takes a version that is above all the others.
func (l *versionList) add(v version) { l.list.Store(new(append(l.get(), v))) }

func (l *versionList) remove(chosen func(version) bool) {
	if slices.ContainsFunc(l.get(), chosen) {
		l.list.Store(new(slices.DeleteFunc(slices.Clone(l.get()), chosen)))
	}
}

// begin leases the index's current version.
func (l *leases) begin(v version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	held, now := l.held[v], time.Now()
	if l.held[v] = (lease{now, now, held.holders + 1, held.tables}); held.holders == 0 {
		l.leased.add(v)
		l.inTree.add(v)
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
	l.unlist(func(leased version) bool { return leased == v })
}

func (l *leases) unlist(chosen func(version) bool) {
	l.leased.remove(chosen)
	l.inTree.remove(chosen)
}

// renew returns the entries that have a version, if it can still be read, and keeps it for longer. They must be closed.
func (l *leases) renew(v version, tree *lsm.Tree) (_ *lsm.Snapshot, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	held, ok := l.held[v]
	if !ok || time.Since(held.began) >= leaseMax {
		return nil, false
	}
	held.renewed = time.Now()
	if l.held[v] = held; held.tables != nil {
		return held.tables.Clone(), true
	}
	return tree.Snapshot(), true
}

// move has the leases below a version read the tree's present tables from now on. Those must have every event below it.
func (l *leases) move(below version, tree *lsm.Tree) {
	l.mu.Lock()
	defer l.mu.Unlock()
	n, _ := slices.BinarySearch(l.inTree.get(), below)
	if n == 0 || len(l.retained) == retainedMax {
		return
	}
	tables := tree.Flushed()
	for _, v := range l.inTree.get()[:n] {
		held := l.held[v]
		held.tables = tables
		l.held[v] = held
	}
	l.retained = append(l.retained, tables)
	l.inTree.remove(func(v version) bool { return v < below })
}

// expire ends the leases that have been idle for some time, and lets go of their tables.
// No page takes as long as LeaseIdle, so none of those is being read.
func (l *leases) expire(idle time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now, used := time.Now(), map[*lsm.Snapshot]bool{}
	maps.DeleteFunc(l.held, func(_ version, held lease) bool {
		expired := now.Sub(held.renewed) >= idle
		used[held.tables] = used[held.tables] || !expired
		return expired
	})
	l.unlist(func(v version) bool { return l.held[v].holders == 0 })
	l.retained = slices.DeleteFunc(l.retained, func(tables *lsm.Snapshot) bool {
		if !used[tables] {
			tables.Close()
		}
		return !used[tables]
	})
}
