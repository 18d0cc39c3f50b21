// Package conflicts keeps the index of the records that have a conflict. It is derived from the records, and can be made again.
package conflicts

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/prefetch"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/seal"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/system/declared"
	"depotledger.example/depot/internal/system/required"
)

const (
	// While the replica is busy, the index rests this many times as long as it has worked:
	// before it looks at restless keys again, after a step of a routine sweep, and after all else.
	restlessRest, routineRest, urgentRest = 200, 100, 10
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
// the whole store for the rest. A document that is amended, or lacks a required field, is listed too.
// See journal/conflict-index.md.
type Conflicts struct {
	eng      *engine.Engine
	db       *kv.DB
	suspects suspects
	declared *declared.Store
	view     *declared.View[*required.Fields]
	count    atomic.Int64
	counted  atomic.Bool
	// anySeal says that the store may have one. Until then no record with one value need be decoded.
	anySeal  atomic.Bool
	required atomic.Pointer[required.Fields] // as of the last look at the suspects. A state delta reads it too

	mu sync.Mutex // is taken after the write lock
	conflictState

	// These are the goroutine's own.
	task   budget.Task
	rested time.Duration // by the task, in all
}

type conflictState struct {
	// The routine sweeps answer for every change that has not been read, and merge every record that has two values.
	// The urgent ones only list likely conflicts sooner: they pass over the records that have no edit beyond checked.
	urgent, routine sweeps
	checked         causal.Clock
	exactAt         time.Time // when the table was last known to be right
	requiredDigest  string    // of the required fields by which the table is being kept

	sweptAt, savedAt time.Time // when the last routine sweep began, and the checkpoint was last saved
}

// sweeps is the state of one kind of them.
type sweeps struct {
	sweep *sweep // in progress
	owed  bool   // something has changed unchecked since that began

	restsUntil time.Time // is the goroutine's own
}

func (s *sweeps) behind() bool { return s.owed || s.sweep != nil }

func (s *conflictState) behind() bool { return s.urgent.behind() || s.routine.behind() }

func (s *conflictState) kinds() []*sweeps { return []*sweeps{&s.urgent, &s.routine} }

// A sweep is a pass over the records. When an urgent one ends, its clock is checked.
type sweep struct {
	clock causal.Clock
	from  string // the first key that it has yet to reach
	began time.Time
}

// New returns an engine's index, as of its last checkpoint. It comes before the log is replayed,
// which must be with Applying, Prefetch and Installing as the engine's hooks.
func New(eng *engine.Engine, db *kv.DB, declarations *declared.Store) *Conflicts {
	c := &Conflicts{eng: eng, db: db, task: budget.Task{Budget: eng.Options().Budget, Priority: budget.Scrubbing}}
	c.declared, c.view = declarations, required.NewView()
	c.required.Store(c.view.Of(declared.None))
	c.suspects.init(eng.Options().Memory)
	c.exactAt = time.Now()
	c.load()
	return c
}

// Applying is engine.Hooks.Applying.
func (c *Conflicts) Applying(e *causal.Edit, dot causal.Dot, made int64) {
	c.suspects.notice(e, dot, made)
}

// Prefetch is engine.Hooks.Prefetch.
func (c *Conflicts) Prefetch(key string) {
	bucket, _ := c.suspects.recent.bucket(key)
	prefetch.Of(bucket)
}

// Lagging reports whether most edits have lately arrived late, so that this member's own may conflict with some that it lacks.
func (c *Conflicts) Lagging() bool { return c.suspects.lagging.Load() }

func (c *Conflicts) table() store.ConflictTable { return c.eng.Store().Conflicts() }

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

// Installing is engine.Hooks.Installing: records are about to change by no edit. If even old ones
// may change, as in a repair, then nothing counts as checked any more.
func (c *Conflicts) Installing(b engine.Tables, oldToo bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.oweSweeps(b, oldToo)
}

// oweSweeps needs mu.
func (c *Conflicts) oweSweeps(b engine.Tables, oldToo bool) {
	if _, none := c.suspects.unchecked(0); none && !c.behind() {
		c.exactAt = time.Now()
	}
	if b.SetConflictsExact(0); oldToo {
		c.checked, c.urgent.sweep, c.routine.sweep = nil, nil, nil
		c.save(b)
	}
	c.urgent.owed, c.routine.owed = true, true
	c.suspects.wake.Send()
}

// Shortlist returns the keys of a range that may have a conflict. It returns nil, and leaves the
// range to a plain scan, if that has a hole to report, or if the index is behind and one page covers the store.
func (c *Conflicts) Shortlist(keys store.Range, reverse bool) (*kv.Shortlist, error) {
	s := c.eng.Store()
	c.mu.Lock()
	found, current := c.suspects.unchecked(candidatesMax) // before the table, to which they move
	current = current && !c.behind()
	c.mu.Unlock()
	if !current && s.Entries() <= kv.PageRecordsMax || s.Holes().Overlap(keys) || s.Holes().InQueue() {
		return nil, nil
	}
	found = slices.DeleteFunc(found, func(key string) bool { return !keys.Holds(key) })
	room, each := candidatesMax, c.table().Each
	if reverse {
		each = c.table().EachBack
	}
	err := each(keys, func(key string) bool {
		found, room = append(found, key), room-1
		return room >= 0
	})
	if store.IsHole(err) {
		return nil, nil
	}
	if slices.Sort(found); reverse {
		slices.Reverse(found)
	}
	if found = slices.Compact(found); len(found) > candidatesMax {
		return &kv.Shortlist{Keys: found[:candidatesMax], Through: found[candidatesMax-1]}, err
	}
	return &kv.Shortlist{Keys: found}, err
}

// Run keeps the index until the replica stops. After an error it tries again in the next round.
func (c *Conflicts) Run() {
	ctx, round := c.eng.Context(), c.eng.Options().Round
	var restlessDue time.Time
	c.recount()
	for c.rest(round); ctx.Err() == nil; {
		if !c.counted.Load() {
			c.recount()
		}
		worked, all := c.work(), !time.Now().Before(restlessDue)
		h := c.checkSuspects(all)
		h.busy = h.busy || c.eng.Staging() // which may apply no edits, but needs the core
		if all {
			restlessDue = time.Now().Add(c.restAfter(worked(), h.busy, restlessRest))
		}
		until := time.Now().Add(max(round, c.restAfter(worked(), h.busy, urgentRest)))
		c.sweepUntil(until, &c.urgent, h.busy, urgentRest)
		c.sweepUntil(until, &c.routine, h.busy, routineRest)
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

// sweepUntil goes on with a kind of sweep until a time, or until it has ended. A rest
// that is owed then is taken on the next call, so that no suspect waits for it.
func (c *Conflicts) sweepUntil(until time.Time, kind *sweeps, busy bool, times time.Duration) {
	for more := true; more && time.Now().Before(until); {
		if !busy {
			kind.restsUntil = time.Time{}
		} else if kind.restsUntil.After(until) {
			return
		}
		c.rest(time.Until(kind.restsUntil))
		worked := c.work()
		more = c.step(kind)
		kind.restsUntil = time.Now().Add(c.restAfter(worked(), busy, times))
	}
}

func (c *Conflicts) restAfter(worked time.Duration, busy bool, times time.Duration) time.Duration {
	if !busy {
		return 0
	}
	return min(times*worked, restRoundsMax*c.eng.Options().Round)
}

func (c *Conflicts) rest(d time.Duration) { c.task.Rest(c.eng.Context(), d) }

// yield is the task's Yield, which work does not count.
func (c *Conflicts) yield() {
	if c.task.Due() {
		began := time.Now()
		c.task.Yield(c.eng.Context())
		c.rested += time.Since(began)
	}
}

// work returns a function that says for how long the goroutine has worked since.
func (c *Conflicts) work() func() time.Duration {
	began, rested := time.Now(), c.rested
	return func() time.Duration { return time.Since(began) - (c.rested - rested) }
}

// locked calls change between two edits and with the state, unless the replica has stopped. Waiting for those is not work.
func (c *Conflicts) locked(change func(engine.Tables)) error {
	began := time.Now()
	err := c.task.Wait(func() error {
		return c.eng.UpdateTables(c.eng.Context(), func(tables engine.Tables) {
			c.rested += time.Since(began)
			c.mu.Lock() // until the tables show the change too
			change(tables)
		})
	})
	if err == nil {
		c.mu.Unlock()
	}
	return err
}

// checkSuspects reads the records of the waiting keys, and begins a sweep if one is due.
func (c *Conflicts) checkSuspects(all bool) (h haul) {
	var now sweep
	var position uint64
	err := c.locked(func(engine.Tables) {
		h, now, position = c.suspects.take(c.eng.Options().Round, all), sweep{clock: c.eng.Clock(), began: time.Now()}, c.eng.Applied()
		urgent, routine := &c.urgent, &c.routine
		urgent.owed, routine.owed = urgent.owed || h.dropped, routine.owed || h.passedOver
		due := !h.busy || time.Since(c.sweptAt) >= routineRounds*c.eng.Options().Round
		if urgent.owed && urgent.sweep == nil && !h.flooded {
			urgent.sweep, urgent.owed = new(now), false
			if routine.sweep == nil && (!h.busy || len(c.checked) == 0) { // one pass does for both
				routine.sweep, routine.owed, c.sweptAt = urgent.sweep, false, now.began
			}
		}
		if routine.owed && routine.sweep == nil && due {
			routine.sweep, routine.owed, c.sweptAt = new(now), false, now.began
		}
	})
	if err != nil {
		return h
	}
	err = errors.Join(c.followSchemas(), c.check(h.keys))
	_ = c.locked(func(b engine.Tables) {
		for _, kind := range c.kinds() {
			kind.owed = kind.owed || err != nil
		}
		if !c.urgent.behind() && !h.partial {
			c.checked = now.clock
		}
		if !c.behind() && !h.partial {
			c.exactAt = now.began
			b.SetConflictsExact(position)
		}
		if c.suspects.checked(); time.Since(c.savedAt) >= checkpointRounds*c.eng.Options().Round {
			c.save(b)
		}
	})
	return h
}

// followSchemas takes up the required fields that are in force. If those have changed, every record is owed a look.
// It comes after the suspects are taken, since a schema's edit is one of them.
func (c *Conflicts) followSchemas() error {
	now, err := c.declared.Current(c.eng.Context())
	if err != nil && !errors.Is(err, engine.ErrDamaged) { // a sweep will follow the repair
		return err
	}
	fields := c.view.Of(now)
	if c.required.Store(fields); fields.Digest() == c.requiredDigest {
		return nil
	}
	return c.locked(func(b engine.Tables) {
		c.requiredDigest = fields.Digest()
		c.oweSweeps(b, true)
	})
}

// check makes the table right for some keys. An edit that changes one meanwhile is noticed on its own account.
func (c *Conflicts) check(keys []string) error {
	if slices.ContainsFunc(keys, document.IsKey) {
		c.lookForSeals()
	}
	for keys := range slices.Chunk(keys, engine.TrimBatch) {
		changed := map[string]bool{}
		for _, key := range keys {
			c.yield()
			record, err := c.eng.Store().Read(key)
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
		return c.eng.Context().Err()
	}
	return c.locked(func(b engine.Tables) {
		for key, has := range changed {
			if b.ListConflict(key, has); has {
				c.count.Add(1)
			} else {
				c.count.Add(-1)
			}
		}
	})
}

// conflicted is [kv.Query.Chooses] for a record and a scan of conflicts. One that no client can read has no conflict.
func (c *Conflicts) conflicted(key string, record store.Record) (has bool, err error) {
	versions := record.Cursor()
	values := len(versions.Header.Sums) // an increment may conflict with a value, or with another inside its field
	for copied := (causal.Dot{}); versions.Valid() && values < 2; versions.Next() {
		if v := versions.Head(); !v.Tombstone && (copied == causal.Dot{} || v.CopyOf() != copied || document.IsKey(key)) {
			values, copied = values+1, v.CopyOf()
		}
	}
	names := c.required.Load().Of(key)
	err, has = versions.Err(), values > 1 && !roster.Reserved(key) && !seal.IsKey(key)
	if has && document.IsKey(key) || err == nil && values > 0 && (len(names) > 0 || c.mayBeSealed(key, record)) {
		has = false
		err = c.db.Merge(c.eng.Context(), key, record, func(doc *document.Document) {
			if has = doc.Conflicted(); !has && (len(names) > 0 || doc.Sealed()) {
				v := doc.View()
				has = seal.Amended(v) || len(v.Missing(names)) > 0
			}
		})
	}
	if store.IsHole(err) || errors.Is(err, envelope.ErrUndecodable) || errors.Is(err, engine.ErrDamaged) || errors.Is(err, codec.ErrMalformed) {
		return false, nil
	}
	return has, err
}

// mayBeSealed is for a record with one value. That is all that an unseen delete leaves of a sealed document.
func (c *Conflicts) mayBeSealed(key string, record store.Record) bool {
	if !c.anySeal.Load() || !document.IsKey(key) {
		return false
	}
	whole, narrow := record.Narrow()
	return !narrow || c.db.MayBeSealed(key, whole)
}

// lookForSeals sets anySeal. A first seal that comes after the look is noticed as an edit, or else its state
// delta owes a sweep.
func (c *Conflicts) lookForSeals() {
	if c.anySeal.Load() {
		return
	}
	now := c.eng.Store().Moment()
	seals := now.List(kv.Query{Prefix: seal.Prefix}.Keys(), false, func() {})
	found := seals.Valid()
	c.anySeal.Store(errors.Join(seals.Close(), now.Close()) != nil || found) // a hole may hide one
}

// step takes a sweep some way further, if there is one, and reports whether there is more to do.
func (c *Conflicts) step(kind *sweeps) (more bool) {
	c.mu.Lock()
	s, checked := kind.sweep, c.checked
	thorough := s == c.routine.sweep
	c.mu.Unlock()
	if s == nil {
		return false
	}
	found, next, err := c.search(s.from, func(r *causal.Record) bool { return thorough || editedSince(r, checked) })
	var doubtful []string
	if err == nil { // what is listed there may have been resolved
		err = c.table().Each(store.Range{From: s.from, To: next}, func(key string) bool {
			if found[key] {
				delete(found, key)
			} else if len(doubtful) < stepRecordsMax {
				doubtful = append(doubtful, key)
			} else {
				next = key
			}
			return next != key
		})
	}
	if err == nil {
		maps.DeleteFunc(found, func(key string, _ bool) bool { return next != "" && key >= next })
		if len(c.eng.Store().Holes()) > 0 { // the search may have seen remnants, and the list has gaps
			doubtful, found = slices.AppendSeq(doubtful, maps.Keys(found)), nil
		}
		err = errors.Join(c.list(found), c.check(doubtful))
	}
	if err != nil {
		return false
	} else if next == "" {
		c.recount()
	}
	err = c.locked(func(b engine.Tables) {
		if s.from = next; next != "" {
			return
		} else if c.routine.sweep == s {
			c.exactAt = s.began
		}
		if c.urgent.sweep == s {
			c.checked = s.clock
		}
		for _, kind := range c.kinds() {
			if kind.sweep == s {
				kind.sweep = nil
			}
		}
		if _, none := c.suspects.unchecked(0); none && !c.behind() {
			b.SetConflictsExact(c.eng.Applied())
		}
		c.save(b)
	})
	return next != "" && err == nil
}

// editedSince reports whether a record has a version or an increment that a clock lacks. A record with neither
// may still have a new conflict, since a removal can uncover one and its tombstone can then be trimmed.
func editedSince(r *causal.Record, clock causal.Clock) bool {
	return r.HasSumBeyond(clock.Covers) || slices.ContainsFunc(r.Versions, func(v causal.Version) bool { return !clock.Covers(v.Dot) })
}

// search returns the next keys that have a conflict, and where it stopped unless that is the end.
// It passes over the narrow records that are not wanted.
func (c *Conflicts) search(from string, wanted func(*causal.Record) bool) (keys map[string]bool, next string, err error) {
	keys = map[string]bool{}
	c.lookForSeals()
	records, worked := c.eng.Store().SoundRecords(from), c.work()
	var whole causal.Record
	for read, tired := 1, false; records.Valid() && err == nil; records.Next() {
		if tired {
			next = records.Key()
			break
		}
		record := records.Peek()
		var narrow bool
		whole, narrow = record.Narrow()
		listable := len(whole.Versions)+len(whole.Sums) > 1 || c.anySeal.Load() && document.IsKey(records.Key()) ||
			c.required.Load().Digest() != "" && len(c.required.Load().Of(records.Key())) > 0
		suspect := !narrow || listable && wanted(&whole)
		if suspect {
			var has bool
			if has, err = c.conflicted(records.Key(), record); has {
				keys[records.Key()] = true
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
