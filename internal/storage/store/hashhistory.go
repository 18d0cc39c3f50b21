package store

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/sstable"
)

const (
	// A hashRun never crosses a multiple of pageEdits, so a lookup knows where to seek.
	pageEdits = 256
	slotBytes = 4
	// cachedPagesMax keeps the hashes that nearly all contexts name in memory, in about 1 MiB.
	cachedPagesMax = 1024
	// The table may take a share of the store, or this much. At 25,000 edits a second
	// among 600 members, a week of three members' hashes is 380 MB of a store of some 9 GB.
	hashBytesMin, hashStoreShare = 4 << 20, 16
	// pruneBatch runs are dropped in one hold of the write lock, which is then about 50 µs.
	pruneBatch = 512
)

// A HashHistory keeps four bytes of the hash of each batch of a few members, for long after the log has dropped it.
// It is only evidence: what damage or a state delta has left out of it is Unknown, and is never repaired.
type HashHistory struct {
	s *Store
	// These need the store's mu.
	members  []causal.MemberID       // whose hashes are kept; nil means all
	cached   map[causal.Dot]*hashRun // the latest run of some pages, by pageStart
	order    []causal.Dot            // cached's keys, the oldest first
	unpruned int64                   // bytes added since the last Prune
}

// A hashRun has a slot for each of some consecutive edits of one origin. The slot
// is the short hash of the batch that ends with that edit, or zero if none does.
type hashRun struct {
	first   causal.Dot
	slots   []byte
	unsaved bool
}

func pageStart(d causal.Dot) causal.Dot {
	return causal.Dot{Origin: d.Origin, Counter: d.Counter - d.Counter%pageEdits}
}

func (r *hashRun) next() uint64 { return r.first.Counter + uint64(len(r.slots)/slotBytes) }

func (r *hashRun) has(d causal.Dot) bool {
	return r != nil && r.first.Counter <= d.Counter && d.Counter < r.next()
}

func (r *hashRun) slot(d causal.Dot) uint32 {
	return binary.BigEndian.Uint32(r.slots[(d.Counter-r.first.Counter)*slotBytes:])
}

// entry has the time of saving ahead of the slots, for Prune.
func (r *hashRun) entry() sstable.Entry {
	value := append(codec.AppendFixed(nil, uint64(time.Now().Unix())), r.slots...)
	return sstable.Entry{Key: dotKey(tableHashes, r.first), Value: value, Whole: true}
}

func parseHashRun(key, value []byte) (run hashRun, saved time.Time) {
	r := codec.NewReader(value)
	saved = time.Unix(int64(r.Fixed()), 0)
	return hashRun{first: parseDotKey(key), slots: r.Rest()}, saved
}

// Keep says whose hashes to keep from now on. Until it is called all are kept, so that a replay of the log misses none.
func (t *HashHistory) Keep(members []causal.MemberID) {
	t.s.mu.Lock()
	defer t.s.mu.Unlock()
	t.members = members
}

func (t *HashHistory) keeps(o causal.Origin) bool {
	return t.members == nil || slices.Contains(t.members, o.Member())
}

// add takes in a batch that has been committed. It needs the store's mu.
func (t *HashHistory) add(b *batchEnd) {
	if !t.keeps(b.Origin) {
		return
	}
	var run *hashRun
	for d := (causal.Dot{Origin: b.Origin, Counter: b.Counter - uint64(b.edits) + 1}); d.Counter <= b.Counter; d.Counter++ {
		if run == nil || d.Counter%pageEdits == 0 {
			run = t.runEndingBefore(d)
		}
		var slot uint32
		if d.Counter == b.Counter {
			slot = b.Digest.Short()
		}
		run.slots, run.unsaved = binary.BigEndian.AppendUint32(run.slots, slot), true
	}
	t.unpruned += int64(b.edits) * slotBytes
}

// runEndingBefore returns the cached run whose next slot is d's, and begins one if there is none.
func (t *HashHistory) runEndingBefore(d causal.Dot) *hashRun {
	page := pageStart(d)
	if run := t.cached[page]; run == nil {
		t.order = append(t.order, page)
	} else if run.next() == d.Counter {
		return run
	} else {
		t.save(run)
	}
	if len(t.order) > cachedPagesMax {
		t.save(t.cached[t.order[0]])
		delete(t.cached, t.order[0])
		t.order = t.order[1:]
	}
	t.cached[page] = &hashRun{first: d}
	return t.cached[page]
}

func (t *HashHistory) save(run *hashRun) {
	if run.unsaved {
		t.s.tree.Apply([]sstable.Entry{run.entry()})
		run.unsaved = false
	}
}

// saveAll comes before each flush, so that the table is as durable as the clock. It needs the store's mu.
func (t *HashHistory) saveAll() {
	for _, page := range t.order {
		t.save(t.cached[page])
	}
}

// Judge compares a head with the store's own, or else with the table. It says Lacked of an origin
// that is not in the clock, unless the table knows better: the caller must look among the retired ones.
func (t *HashHistory) Judge(h causal.Head) causal.Finding {
	t.s.mu.Lock()
	last, hash := t.s.heads.head(h.Origin)
	t.s.mu.Unlock()
	switch {
	case last == h.Counter:
		return hash.Judge(h.Digest)
	case last > 0 && last < h.Counter:
		return causal.Lacked
	}
	switch slot, kept := t.slot(h.Dot); {
	case kept && h.Digest != 0 && slot == h.Digest.Short():
		return causal.Same
	case kept && h.Digest != 0:
		return causal.Forked
	case last == 0:
		return causal.Lacked
	}
	return causal.Unknown
}

// Short returns the short hash of the batch that ends at a dot, or zero.
func (t *HashHistory) Short(d causal.Dot) causal.Hash {
	slot, _ := t.slot(d)
	return causal.Hash(slot)
}

// HeadFrom returns the first head at or after a dot whose hash is in memory, or zero. It reads no file.
func (t *HashHistory) HeadFrom(d causal.Dot) causal.Head {
	t.s.mu.Lock()
	defer t.s.mu.Unlock()
	for run, end := t.cached[pageStart(d)], d; run.has(end); end.Counter++ {
		if slot := run.slot(end); slot != 0 {
			return causal.Head{Dot: end, Digest: causal.Hash(slot)}
		}
	}
	if last, hash := t.s.heads.head(d.Origin); last >= d.Counter {
		return causal.Head{Dot: causal.Dot{Origin: d.Origin, Counter: last}, Digest: hash}
	}
	return causal.Head{}
}

// After returns a slot for each edit that follows a dot, up to the first that the stored table lacks. The slot
// is the short hash of the batch that ends with that edit, or zero if none does. The store must be read-only.
func (t *HashHistory) After(d causal.Dot) (slots []uint32) {
	w := lenientWalk(t.s.tree)
	defer w.Close() // what cannot be read is not kept
	d.Counter++
	end := causal.Dot{Origin: d.Origin, Counter: math.MaxUint64}
	for w.Seek(dotKey(tableHashes, pageStart(d)), dotKey(tableHashes, end)); w.Valid(); w.Next() {
		for run, _ := parseHashRun(w.Key(), w.Value()); run.has(d); d.Counter++ {
			slots = append(slots, run.slot(d))
		}
	}
	return slots
}

func (t *HashHistory) slot(d causal.Dot) (_ uint32, kept bool) {
	t.s.mu.Lock()
	if run := t.cached[pageStart(d)]; run.has(d) {
		defer t.s.mu.Unlock()
		return run.slot(d), true
	}
	mayBeStored := t.keeps(d.Origin)
	t.s.mu.Unlock()
	if !mayBeStored {
		return 0, false
	}
	w := lenientWalk(t.s.tree)
	defer w.Close() // what cannot be read is not kept
	end := causal.Dot{Origin: d.Origin, Counter: d.Counter + 1}
	for w.Seek(dotKey(tableHashes, pageStart(d)), dotKey(tableHashes, end)); w.Valid(); w.Next() {
		if run, _ := parseHashRun(w.Key(), w.Value()); run.has(d) {
			return run.slot(d), true
		}
	}
	return 0, false
}

func (t *HashHistory) bytesMax() int64 { return max(hashBytesMin, t.s.Size()/hashStoreShare) }

// Overgrown reports whether so much has been added that a Prune is due.
func (t *HashHistory) Overgrown() bool {
	limit := t.bytesMax() / 8
	t.s.mu.Lock()
	defer t.s.mu.Unlock()
	return t.unpruned > limit
}

// Prune drops the hashes that were saved before some time, and the oldest of the rest while the table is over its size.
// It reads the whole table, and gives way throughout. It gives commit a batch for every pruneBatch runs that it drops.
func (t *HashHistory) Prune(ctx context.Context, before time.Time, commit func(*Batch) error) error {
	t.s.mu.Lock()
	t.unpruned = 0
	t.s.mu.Unlock()

	var task budget.Task
	yield := func() { task.Yield(ctx) }
	var runs []storedRun
	excess := -t.bytesMax()
	w := lenientWalk(t.s.tree)
	for w.Seek([]byte{tableHashes}, []byte{tableHashes + 1}); w.Valid() && ctx.Err() == nil; w.Next() {
		run, saved := parseHashRun(w.Key(), w.Value())
		bytes := int64(len(w.Key()) + len(w.Value()))
		runs, excess = append(runs, storedRun{first: run.first, saved: saved.Unix(), bytes: bytes}), excess+bytes
		yield()
	}
	if err := errors.Join(w.Close(), ctx.Err()); err != nil {
		return err
	}
	last, ofLast := lastToDrop(runs, excess, yield)
	b := t.s.NewBatch()
	for i, run := range runs {
		if run.saved < last || run.saved == last && ofLast > 0 || time.Unix(run.saved, 0).Before(before) {
			b.setOnce(dotKey(tableHashes, run.first), nil)
		}
		if run.saved == last {
			ofLast -= run.bytes
		}
		if len(b.entries) == pruneBatch || len(b.entries) > 0 && i == len(runs)-1 {
			if err := commit(b); err != nil {
				return err
			}
			b = t.s.NewBatch()
		}
		yield()
	}
	return nil
}

// A storedRun is what Prune needs of a hashRun in the table.
type storedRun struct {
	first        causal.Dot
	saved, bytes int64 // saved is in Unix seconds
}

// lastToDrop returns the second in which the oldest runs reach excess bytes, and how many bytes of that second's it takes.
// It bisects the time, since a sort could not give way.
func lastToDrop(runs []storedRun, excess int64, yield func()) (second, bytes int64) {
	if excess <= 0 {
		return 0, 0
	}
	const secondBits = 34 // until the year 2514
	bytes = excess
	for step := int64(1) << (secondBits - 1); step > 0; step /= 2 {
		left := excess
		for i := range runs {
			if runs[i].saved < second+step {
				left -= runs[i].bytes
			}
		}
		if left > 0 {
			second, bytes = second+step, left
		}
		yield()
	}
	return second, bytes
}
