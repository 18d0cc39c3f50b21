package engine

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// A ForkError refuses a batch or a head that proves its origin to have used some dots twice.
type ForkError struct{ causal.Dot }

func (e ForkError) Error() string {
	return fmt.Sprintf("%s is of another branch than is held here", e.Dot)
}

const (
	// hashLifeMin is how long hashes are kept if the retention is shorter. A member that has
	// expired is the likeliest to hold a forgotten branch, and the table's size has its own bound.
	hashLifeMin = 7 * 24 * time.Hour
	// pruneEvery spaces out the passes over that table, unless it grows fast.
	pruneEvery = time.Hour
	// forkHold lets the members of one branch refill, which ends the fork, and leaves the operator time to salvage them.
	forkHold = 24 * time.Hour
	// RecentEntries is a reach for JudgeByLog that takes some milliseconds.
	RecentEntries = 1 << 16
)

// Heads tells whether a peer means the same edits by its dots as this replica does. It may not,
// if a member was resumed from a snapshot of its memory, or has a clone.
//
// Each batch names the hash of its origin's batch before, so one hash vouches for all that came before it.
// The replica knows the hash at each origin's head, retired or not, those in its log, and those of the members that it
// keeps a history of.
type Heads struct {
	eng       *Engine
	unchecked atomic.Pointer[causal.Clock]
	forks     sync.Map    // when each origin's last showed
	anyFork   atomic.Bool // forks is not empty
	prunedAt  time.Time   // housekeeping's
}

// Heads returns what the replica knows of which edits its dots stand for.
func (eng *Engine) Heads() *Heads { return &eng.heads }

// Of returns the replica's heads in the origins of a clock.
func (h *Heads) Of(origins causal.Clock) []causal.Head { return h.eng.store.Heads(origins) }

// Retired returns the head at which an origin was retired, or zero.
func (h *Heads) Retired(origin causal.Origin) causal.Head { return h.eng.origins.table().Head(origin) }

// KeepHistoryOf says whose hashes to keep beside this member's own.
func (h *Heads) KeepHistoryOf(others []causal.MemberID) {
	h.eng.store.HashHistory.Keep(append(slices.Clone(others), h.eng.opts.Member))
}

// SetUnchecked is told of the heads that state deltas have passed unjudged. The replica may have gone on
// from each with another branch, so a hash that it has from before then proves no head to be the same.
func (h *Heads) SetUnchecked(heads []causal.Head) {
	clock := causal.Clock{}
	for _, head := range heads {
		clock.Raise(head.Dot)
	}
	h.unchecked.Store(&clock)
}

// NoteFork is told of an origin in which a fork has been found. For forkHold from then:
//   - a context's head of that origin counts as another branch's, unless the replica confirms it;
//   - a write that an edit of the other branch drops, or has dropped, goes into an escrow (crossings.go); and
//   - the log keeps stable edits too, as far as it has room, since only it may have a write that the other branch has cut.
func (h *Heads) NoteFork(origin causal.Origin) {
	last, known := h.forks.Swap(origin, time.Now())
	h.anyFork.Store(true)
	if eng := h.eng; (!known || time.Since(last.(time.Time)) >= forkHold) && eng.Enter() == nil {
		go func() {
			defer eng.Leave()
			_ = eng.escrowLoggedCrossings(origin) // a disk that is full or damaged keeps no escrow (W9)
		}()
	}
}

// forked returns the origins in which a fork has been found within forkHold.
func (h *Heads) forked() (origins []causal.Origin) {
	for origin, at := range h.forks.Range {
		if time.Since(at.(time.Time)) < forkHold {
			origins = append(origins, origin.(causal.Origin))
		}
	}
	return origins
}

// trusted returns what a finding is worth, for a head that the replica has gone past.
func (h *Heads) trusted(head causal.Head, finding causal.Finding) causal.Finding {
	if unchecked := h.unchecked.Load(); finding == causal.Same && unchecked != nil && unchecked.Covers(head.Dot) {
		return causal.Unknown
	}
	return finding
}

// head returns the replica's head in an origin, which may have left the clock. It needs the write lock.
func (h *Heads) head(origin causal.Origin) causal.Head {
	if tip := h.eng.history.tips.Get(origin); tip.counter > 0 {
		return causal.Head{Dot: causal.Dot{Origin: origin, Counter: tip.counter}, Digest: tip.hash}
	}
	return h.Retired(origin)
}

// link returns what the batch that begins at a dot must follow. It needs the write lock.
func (h *Heads) link(first causal.Dot) causal.Hash {
	if first.Counter == 1 {
		return causal.FirstLink(first.Origin)
	}
	return h.head(first.Origin).Digest
}

// check returns a ForkError if a batch and its origin's head here cannot be of one chain. It needs the write lock.
func (h *Heads) check(b *causal.Batch) error {
	head := h.head(b.First.Origin)
	last, hash := head.Counter, head.Digest
	if b.First.Counter == last+1 && hash.Differs(b.Follows) ||
		b.Last().Counter == last && hash.Differs(b.Hash) ||
		b.First.Counter <= last && last < b.Last().Counter {
		return ForkError{b.First}
	}
	return nil
}

// Judge says what the replica knows of a head, without reading the log.
// A closed replica says Lacked of every head, so Lacked is no proof that the disk lacks it.
func (h *Heads) Judge(head causal.Head) causal.Finding {
	if h.eng.Enter() != nil {
		return causal.Lacked
	}
	defer h.eng.Leave()
	return h.judge(head)
}

// judge is Judge for a caller that has entered the engine. Its finding is true even if Close has begun since.
func (h *Heads) judge(head causal.Head) causal.Finding {
	finding := h.eng.store.HashHistory.Judge(head)
	if end := h.Retired(head.Origin); finding <= causal.Unknown && head.Dot == end.Dot {
		return end.Digest.Judge(head.Digest)
	} else if finding == causal.Lacked && head.Counter < end.Counter {
		return causal.Unknown
	} else if worth := h.trusted(head, finding); worth != finding && !slices.Contains(h.Of(causal.Clock{head.Origin: 1}), head) {
		return worth
	}
	return finding
}

// JudgeByLog looks in the log for the batch that follows each head, which must be of distinct origins. It leaves out
// the heads that it cannot judge. If reach is not zero, it looks back only about that many entries.
func (h *Heads) JudgeByLog(heads []causal.Head, reach uint64) map[causal.Head]causal.Finding {
	findings, sought := map[causal.Head]causal.Finding{}, map[causal.Origin]causal.Head{}
	if len(heads) == 0 || h.eng.Enter() != nil {
		return findings
	}
	defer h.eng.Leave()
	var next []causal.Dot
	for _, head := range heads {
		sought[head.Origin], next = head, append(next, causal.Dot{Origin: head.Origin, Counter: head.Counter + 1})
	}
	cursor, missing := h.eng.log.Seek(next, reach)
	for _, d := range missing {
		delete(sought, d.Origin)
	}
	var task budget.Task
	for end := h.eng.log.Head(); len(sought) > 0 && h.eng.ctx.Err() == nil; task.Yield(h.eng.ctx) {
		entries, err := cursor.Next()
		for i := range entries {
			e := &entries[i]
			if head, wanted := sought[e.First.Origin]; wanted && !e.Hole() && e.Last().Counter > head.Counter {
				findings[head] = h.trusted(head, judgeByEntry(head, e))
				delete(sought, head.Origin)
			}
		}
		if err != nil || len(entries) == 0 || entries[len(entries)-1].Position >= end { // the rest stay unknown
			break
		}
	}
	return findings
}

// Compare returns a ForkError if any of some heads is known to be of another branch. It searches only the recent part of the log.
func (h *Heads) Compare(heads []causal.Head) error {
	passed := map[causal.Origin]causal.Head{}
	for _, head := range heads {
		switch h.Judge(head) {
		case causal.Forked:
			return ForkError{head.Dot}
		case causal.Unknown:
			passed[head.Origin] = head
		}
	}
	for head, finding := range h.JudgeByLog(slices.Collect(maps.Values(passed)), RecentEntries) {
		if finding == causal.Forked {
			return ForkError{head.Dot}
		}
	}
	return nil
}

// judgeByEntry is given the log's first entry of the head's origin that ends after the head.
func judgeByEntry(head causal.Head, e *wal.Entry) causal.Finding {
	if e.First.Counter <= head.Counter {
		return causal.Forked // no batch of this branch ends there
	} else if b, err := causal.ParseBatch(e.Batch); err == nil && b.First.Counter == head.Counter+1 {
		return b.Follows.Judge(head.Digest)
	}
	return causal.Unknown
}

// tend is part of each round of housekeeping.
func (h *Heads) tend() {
	eng := h.eng
	if h.prunedAt.IsZero() {
		h.prunedAt = time.Now()
	} else if time.Since(h.prunedAt) >= pruneEvery || eng.store.HashHistory.Overgrown() {
		h.prunedAt = time.Now()
		_ = h.Prune(time.Now().Add(-max(eng.opts.Retention, hashLifeMin))) // the next pass tries again
	}
}

// Prune drops the hashes from before some time, and any that there is no room for. The caller must keep the engine open.
func (h *Heads) Prune(before time.Time) error {
	return h.eng.store.HashHistory.Prune(h.eng.ctx, before, h.commit)
}

func (h *Heads) commit(b *store.Batch) error {
	ctx, cancel := context.WithTimeout(h.eng.ctx, h.eng.opts.Round) // housekeeping must go on while the disk is full
	defer cancel()
	if err := h.eng.lock.Lock(ctx); err != nil {
		return err
	}
	defer h.eng.lock.Unlock()
	b.Commit(0)
	return nil
}

// Renew ends the present origin. It is for any sign that the process was resumed from a snapshot of its memory,
// and so may have used its next dots already. A false alarm costs an entry in the clock.
func (eng *Engine) Renew() { eng.origin.Store(uint64(DrawOrigin(eng.opts.Member))) }
