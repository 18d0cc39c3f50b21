package replica

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

const (
	// While the replica is busy, the index rests this many times as long as it has worked:
	// after checking suspects, after a step of a routine sweep, and when catching up on either.
	suspectsRest, routineRest, urgentRest = 200, 100, 10
	restRoundsMax                         = 30
	// routineRounds pass between the starts of two routine sweeps, however small the store is.
	routineRounds = 600
	// checkpointRounds pass between two saves of the checkpoint, which holds whole clocks.
	checkpointRounds = 60
	// A step of a sweep ends at either of these. It keeps the memtables that it began with in memory.
	stepRecordsMax, stepWorkMax = 1 << 15, 10 * budget.Slice
	// candidatesMax bounds the records that one page of conflicts reads.
	candidatesMax = 2048
)

// Conflicts is the index of the records that have one (R26). Edits are applied without reading
// their records, so one goroutine keeps it afterwards: it reads the suspects at once, and sweeps
// the whole store for the rest. See journal/conflict-index.md.
type Conflicts struct {
	r        *Replica
	suspects suspects
	count    atomic.Int64
	counted  atomic.Bool

	mu sync.Mutex // is taken after the write lock
	conflictState

	// These are the goroutine's own.
	task   budget.Task
	rested time.Duration // by the task, in all
}

type conflictState struct {
	// checked covers the edits whose effects the table is known to show.
	checked causal.Clock
	sweep   *sweep    // in progress
	owed    bool      // something has changed unchecked since that began
	urgent  bool      // and is likely to have made conflicts
	exactAt time.Time // when the table was last known to be right

	sweptAt, savedAt time.Time // when the last sweep began, and the checkpoint was last saved
}

// A sweep is a pass over the records. When it ends, its clock is checked.
type sweep struct {
	clock  causal.Clock
	from   string // the first key that it has yet to reach
	began  time.Time
	urgent bool
}

// Conflicts returns the index of the records that have one.
func (r *Replica) Conflicts() *Conflicts { return &r.conflicts }

func (c *Conflicts) init(r *Replica) {
	c.r, c.task = r, budget.Task{Budget: r.opts.Budget, Priority: budget.Scrubbing}
	c.suspects.init(r.opts.Memory)
	c.exactAt = time.Now()
}

func (c *Conflicts) table() store.ConflictTable { return store.ConflictsIn(c.r.store) }

// Count returns how many records are listed. Once Lag is zero, those are exactly the ones that have a conflict.
func (c *Conflicts) Count() int64 { return c.count.Load() }

// Lag returns the time since the index was last exact, or zero if it is now.
func (c *Conflicts) Lag() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, none := c.suspects.unchecked(0); none && !c.behind() && c.counted.Load() {
		return 0
	}
	return max(time.Since(c.exactAt), time.Millisecond)
}

func (s *conflictState) behind() bool { return s.owed || s.sweep != nil }

// expect must be called before records change by no edit, with the write lock. If even old ones
// may change, as in a repair, then nothing counts as checked any more.
func (c *Conflicts) expect(oldToo bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.behind() {
		c.exactAt = time.Now()
	}
	b := c.r.store.NewBatch()
	if b.SetConflictsExact(0); oldToo {
		c.checked, c.sweep = nil, nil
		c.save(b)
	}
	b.Commit(0)
	c.owed, c.urgent = true, true
	c.suspects.wake.Send()
}

// A shortlist is the only keys that a scan need visit. A nil one stands for every key.
type shortlist struct {
	keys    []string
	through string // is set if there are more beyond it
}

// shortlist returns the keys of a range that may have a conflict. It leaves the range to a
// plain scan if that has a hole to report, or if the index is behind and one page covers the store.
func (c *Conflicts) shortlist(keys store.Range) (*shortlist, error) {
	s := c.r.store
	c.mu.Lock()
	found, current := c.suspects.unchecked(candidatesMax) // before the table, to which they move
	current = current && !c.behind()
	c.mu.Unlock()
	if !current && s.Entries() <= pageRecordsMax || len(overlapping(s.Holes(), keys)) > 0 || s.Holes().InQueue() {
		return nil, nil
	}
	found = slices.DeleteFunc(found, func(key string) bool { return !keys.Holds(key) })
	room := candidatesMax
	err := c.table().Each(keys, func(key string) bool {
		found, room = append(found, key), room-1
		return room >= 0
	})
	slices.Sort(found)
	if found = slices.Compact(found); len(found) > candidatesMax {
		return &shortlist{found[:candidatesMax], found[candidatesMax-1]}, err
	}
	return &shortlist{keys: found}, err
}

// seek moves a walk forward to the next key on the list, and reports whether it stands at a record.
func (l *shortlist) seek(records *store.Records) bool {
	if l != nil && records.Valid() {
		passed, _ := slices.BinarySearch(l.keys, records.Key())
		if l.keys = l.keys[passed:]; len(l.keys) == 0 {
			return false
		}
		records.SkipTo(l.keys[0])
	}
	return records.Valid()
}

// tend keeps the index until the replica stops. After an error it tries again in the next round.
func (c *Conflicts) tend() {
	ctx, round := c.r.ctx, c.r.opts.Round
	c.recount()
	for c.rest(round); ctx.Err() == nil; {
		if !c.counted.Load() {
			c.recount()
		}
		worked := c.work()
		h := c.checkSuspects()
		until := time.Now().Add(max(round, c.restAfter(worked(), h.busy, h.late, suspectsRest)))
		for more, urgent := true, false; more && time.Now().Before(until); {
			worked = c.work()
			more, urgent = c.step()
			c.rest(c.restAfter(worked(), h.busy, urgent, routineRest))
		}
		if c.rest(time.Until(until)); c.Lag() == 0 {
			select {
			case <-c.suspects.wake:
			case <-ctx.Done():
			}
			c.mu.Lock()
			c.exactAt = time.Now()
			c.mu.Unlock()
			c.rest(0)
		}
	}
}

func (c *Conflicts) restAfter(worked time.Duration, busy, urgent bool, times time.Duration) time.Duration {
	if !busy {
		return 0
	} else if urgent {
		times = urgentRest
	}
	return min(times*worked, restRoundsMax*c.r.opts.Round)
}

func (c *Conflicts) rest(d time.Duration) { c.task.Rest(c.r.ctx, d) }

// yield is the task's Yield, which work does not count.
func (c *Conflicts) yield() {
	if c.task.Due() {
		began := time.Now()
		c.task.Yield(c.r.ctx)
		c.rested += time.Since(began)
	}
}

// work returns a function that says for how long the goroutine has worked since.
func (c *Conflicts) work() func() time.Duration {
	began, rested := time.Now(), c.rested
	return func() time.Duration { return time.Since(began) - (c.rested - rested) }
}

// locked calls change with the write lock and the state, unless the replica has stopped. Waiting for those is not work.
func (c *Conflicts) locked(change func(*store.Batch)) error {
	began := time.Now()
	if err := c.task.Wait(func() error { return c.r.lock.Lock(c.r.ctx) }); err != nil {
		return err
	}
	defer c.r.lock.Unlock()
	c.rested += time.Since(began)
	c.mu.Lock()
	defer c.mu.Unlock()
	b := c.r.store.NewBatch()
	change(b)
	b.Commit(0)
	return nil
}

// checkSuspects reads the records of the waiting keys, and begins a sweep if one is due.
func (c *Conflicts) checkSuspects() (h haul) {
	var now sweep
	var position uint64
	err := c.locked(func(*store.Batch) {
		h, now, position = c.suspects.take(c.r.opts.Round), sweep{clock: c.r.history.Clock.Clone(), began: time.Now()}, c.r.applied.Load()
		c.owed, c.urgent = c.owed || h.passedOver, c.urgent || h.ebbed
		if c.sweep != nil {
			c.sweep.urgent = c.sweep.urgent || c.urgent
		} else if c.owed && (c.urgent || !h.busy || time.Since(c.sweptAt) >= routineRounds*c.r.opts.Round) {
			c.sweep = &sweep{clock: now.clock, began: now.began, urgent: c.urgent}
			c.owed, c.urgent, c.sweptAt = false, false, now.began
		}
	})
	if err != nil {
		return h
	}
	err = c.check(slices.Sorted(slices.Values(h.keys)))
	_ = c.locked(func(b *store.Batch) {
		if c.owed = c.owed || err != nil; !c.behind() {
			c.checked, c.exactAt = now.clock, now.began
			b.SetConflictsExact(position)
		}
		if c.suspects.checked(); time.Since(c.savedAt) >= checkpointRounds*c.r.opts.Round {
			c.save(b)
		}
	})
	return h
}

// check makes the table right for some keys. An edit that changes one meanwhile is noticed on its own account.
func (c *Conflicts) check(keys []string) error {
	for keys := range slices.Chunk(keys, trimBatch) {
		changed := map[string]bool{}
		for _, key := range keys {
			c.yield()
			record, err := c.r.store.Read(key)
			if store.IsHole(err) {
				continue // a sweep will follow its repair
			} else if err != nil {
				return err
			}
			has, err := c.conflicted(key, record)
			record.Close()
			listed, unread := c.table().Has(key)
			if err != nil || unread != nil && !store.IsHole(unread) {
				return errors.Join(err, unread)
			} else if has != listed {
				changed[key] = has
			}
		}
		if err := c.list(changed); err != nil {
			return err
		}
	}
	return nil
}

func (c *Conflicts) list(changed map[string]bool) error {
	if len(changed) == 0 {
		return c.r.ctx.Err()
	}
	return c.locked(func(b *store.Batch) {
		for key, has := range changed {
			if b.ListConflict(key, has); has {
				c.count.Add(1)
			} else {
				c.count.Add(-1)
			}
		}
	})
}

// conflicted is [Item.Conflicted] for a record. One that no client can read has no conflict.
func (c *Conflicts) conflicted(key string, record store.Record) (has bool, err error) {
	values, versions := 0, record.Cursor()
	for ; versions.Valid() && values < 2; versions.Next() {
		if !versions.Head().Tombstone {
			values++
		}
	}
	if err, has = versions.Err(), values > 1 && !roster.Reserved(key); has && document.IsKey(key) {
		has = false
		err = c.r.documents.merge(c.r.ctx, Op{Key: key}, record, func(doc *document.Document) { has = doc.Conflicted() })
	}
	if store.IsHole(err) || errors.Is(err, envelope.ErrUndecodable) || errors.Is(err, ErrDamaged) || errors.Is(err, codec.ErrMalformed) {
		return false, nil
	}
	return has, err
}

// step takes the sweep some way further, if there is one, and reports whether there is more to do.
func (c *Conflicts) step() (more, urgent bool) {
	c.mu.Lock()
	s, checked := c.sweep, c.checked
	c.mu.Unlock()
	if s == nil {
		return false, false
	}
	keys, next, err := c.search(s.from, checked)
	if err == nil { // what is listed there may have been resolved
		found := len(keys)
		err = c.table().Each(store.Range{From: s.from, To: next}, func(key string) bool {
			if len(keys) > found+stepRecordsMax {
				next = key
				return false
			}
			keys = append(keys, key)
			return true
		})
	}
	if slices.Sort(keys); err == nil {
		err = c.check(slices.Compact(keys))
	}
	if err != nil {
		return false, false
	} else if next == "" {
		c.recount()
	}
	err = c.locked(func(b *store.Batch) {
		if s.from = next; c.sweep == s && next == "" {
			c.checked, c.exactAt, c.sweep = s.clock, s.began, nil
			if !c.owed && c.suspects.edits == 0 {
				b.SetConflictsExact(c.r.applied.Load())
			}
			c.save(b)
		}
	})
	return next != "" && err == nil, s.urgent
}

// search returns the next keys that have a conflict, and where it stopped unless that is the end.
// Only a new version makes a conflict, so it passes over the records that have none.
func (c *Conflicts) search(from string, checked causal.Clock) (keys []string, next string, err error) {
	records, worked := c.r.store.Remnants(from), c.work()
	isNew := func(v causal.Version) bool { return !checked.Covers(v.Dot) }
	for read, tired := 1, false; records.Valid() && err == nil; records.Next() {
		if tired {
			next = records.Key()
			break
		}
		record := records.Peek()
		whole, narrow := record.Narrow()
		suspect := !narrow || len(whole.Versions) > 1 && slices.ContainsFunc(whole.Versions, isNew)
		if suspect {
			var has bool
			if has, err = c.conflicted(records.Key(), record); has {
				keys = append(keys, records.Key())
			}
		}
		if read++; suspect || read%256 == 0 {
			c.yield()
			tired = read >= stepRecordsMax || worked() >= stepWorkMax
		}
	}
	return keys, next, errors.Join(err, records.Close())
}

// recount counts the table, which a start or a hole leaves unknown.
func (c *Conflicts) recount() {
	var n int64
	err := c.table().Each(store.Range{}, func(string) bool {
		if n++; n%256 == 0 {
			c.yield()
		}
		return true
	})
	if err == nil {
		c.count.Store(n)
	}
	c.counted.Store(err == nil)
}

// save adds the checkpoint to a batch. It needs mu.
func (c *Conflicts) save(b *store.Batch) {
	appendMoment := func(b []byte, clock causal.Clock, at time.Time) []byte {
		return codec.AppendUint(clock.Append(b), max(0, at.UnixMilli()))
	}
	checkpoint := appendMoment(nil, c.checked, c.exactAt)
	if s := c.sweep; s != nil {
		checkpoint = codec.AppendBytes(appendMoment(checkpoint, s.clock, s.began), s.from)
	}
	b.SetConflictCheckpoint(checkpoint)
	c.savedAt = time.Now()
}

// load goes on from the checkpoint, or from nothing if that cannot be read. It comes before the log is replayed.
func (c *Conflicts) load() {
	c.owed = !c.table().Exact() // the last incarnation's suspects are lost
	checkpoint, _ := c.table().Checkpoint()
	r := codec.NewReader(checkpoint)
	checked, exactAt := causal.ReadClock(r), time.UnixMilli(int64(r.Uint()))
	var resumed *sweep
	if r.More() {
		resumed = &sweep{clock: causal.ReadClock(r), began: time.UnixMilli(int64(r.Uint())), from: string(r.Bytes())}
	}
	if r.Done() != nil {
		return
	}
	if c.checked, c.sweep = checked, resumed; c.owed {
		c.exactAt = exactAt
	}
}
