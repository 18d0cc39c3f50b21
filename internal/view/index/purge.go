package index

import (
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/storage/lsm"
)

// An entry that has been removed stays in the tree until its partition is rewritten, and walks step over it meanwhile.
// The tree does that by its total bytes. But a small range can be nearly all dead, as that of a queue's open items is.
// So an index also asks for rewrites: where walks have lost time, once it falls quiet, and with each scrub.
// See journal/indexes-that-forget.md.
const (
	// usualSteps is more than a walk takes for each live entry of a range that is edited evenly.
	usualSteps = 8
	// wastedMin is about a millisecond of steps.
	wastedMin = 2048
	// A rewrite is worth its cost once there has been a wasted step for so many of the bytes that it reads, which is one
	// for each eight entries. With no walk to gain from it, it takes a removal for each four.
	bytesPerWaste, bytesPerRemoval = 256, 128
	// purgeRest is how long an index rests from rewrites for walks, for each unit of time that one has taken.
	purgeRest = 4
	// An index is quiet once it has removed no entry for quietTime.
	quietTime = time.Second
)

var allKeys, allEntries = lsm.Range{From: []byte{}}, lsm.Range{From: []byte{tableEntries}, To: []byte{tableRows}}

// A purger decides when an index's dead entries are dropped.
type purger struct {
	running atomic.Bool

	mu        sync.Mutex
	wasted    int       // steps, since the last rewrite for walks
	worst     int       // the most of those in one walk
	keys      lsm.Range // of that walk
	restUntil time.Time

	// The set's lock guards the rest.
	removed   uint64 // the index's count, when that was last seen to rise
	removedAt time.Time
	purged    uint64 // that count, when all the entries were last rewritten
	scrubbed  bool   // a scrub has begun since the last rewrite of everything
}

func (p *purger) noteWaste(keys lsm.Range, steps int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wasted += steps; steps > p.worst {
		p.keys, p.worst = keys, steps
	}
}

// dueForWalks returns the keys to rewrite, if walks have lost enough time there.
func (p *purger) dueForWalks(tree *lsm.Tree) (_ lsm.Range, due bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.keys, p.wasted > 0 && !time.Now().Before(p.restUntil) && int64(p.wasted)*bytesPerWaste >= tree.RewriteBytes(p.keys)
}

// finish forgets the walks that were made before a rewrite had ended.
func (p *purger) finish(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wasted, p.worst, p.restUntil = 0, 0, time.Now().Add(purgeRest*took)
	p.running.Store(false)
}

// duePurge returns the keys that should be rewritten now, if any. It needs the set's lock.
func (ix *index) duePurge() (_ lsm.Range, due bool) {
	p := &ix.purger
	if p.removed != ix.Removed {
		p.removed, p.removedAt = ix.Removed, time.Now()
	}
	dead := ix.Removed - p.purged
	quiet := dead > wastedMin && time.Since(p.removedAt) >= quietTime
	switch {
	case ix.failed() || !ix.complete() || p.running.Load():
		return lsm.Range{}, false
	case p.scrubbed && ix.Removed > 0:
		p.scrubbed, p.purged, ix.Removed = false, 0, 0
		return allKeys, true
	case quiet && int64(dead)*bytesPerRemoval >= ix.tree.RewriteBytes(allEntries):
		p.purged = ix.Removed
		return allEntries, true
	}
	p.scrubbed = false
	return p.dueForWalks(ix.tree)
}

// purge begins the rewrites that are due. It needs the lock.
func (s *Set) purge() {
	for _, ix := range s.all() {
		keys, due := ix.duePurge()
		if !due || s.eng.Volume().Full() {
			continue
		}
		// The tree's own compactions report a disk that fails.
		s.beginPurge(ix, func() error { return ix.tree.CompactRange(ix.ctx, keys) }, func(error) {})
	}
}

// beginPurge saves an index, and then rewrites it in the background. It needs the lock.
func (s *Set) beginPurge(ix *index, rewrite func() error, ended func(error)) {
	ix.flush()
	ix.purger.running.Store(true)
	began, flush, current := time.Now(), ix.lastFlush, ix.Version
	ix.queries.Go(func() {
		err := ix.tree.Await(ix.ctx, flush)
		if err == nil {
			ix.leases.move(current, ix.tree)
			err = rewrite()
		}
		ix.purger.finish(time.Since(began))
		ended(err)
	})
}
