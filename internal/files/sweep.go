package files

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/files/fileref"
	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/signal"
)

// changedKeysMax bounds the keys that wait to be reviewed. Past it, a sweep does their work.
const changedKeysMax = 1 << 14

// changes is what has happened to the records since the shelves were last compared with them.
type changes struct {
	wake, sweep signal.Nudge

	mu   sync.Mutex
	keys map[string]bool
}

func (c *changes) add(key string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.keys) == changedKeysMax {
		c.keys = nil
		c.sweep.Send()
	}
	if c.keys == nil {
		c.keys = map[string]bool{}
	}
	c.keys[key] = true
	c.wake.Send()
}

func (c *changes) take() (keys map[string]bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	keys, c.keys = c.keys, nil
	return keys
}

// follow notes the edits of files' records, until ctx ends.
func (s *Site) follow(ctx context.Context) {
	for more := true; more; more = signal.Sleep(ctx, s.Round) {
		err := s.Ledger.Follow(ctx, s.changes.add, s.changes.sweep.Send)
		s.Logger.Debug("no longer following the records of files", "error", err)
	}
}

// reviewChanges compares the shelves with the keys that have changed, at most once a round.
func (s *Site) reviewChanges() {
	for s.changes.wake.Await(s.ctx, s.Sweep) {
		byShard, task := map[int][]string{}, s.task()
		for key := range s.changes.take() {
			shard := shelf.NameOf(key, fileref.ID{}).Shard()
			byShard[shard] = append(byShard[shard], key)
		}
		for shard, keys := range byShard {
			if s.review(shard, keys, task) != nil {
				for _, key := range keys {
					s.changes.add(key)
				}
			}
		}
		signal.Sleep(s.ctx, s.Round)
	}
}

// review places the copies of some keys that share a shard, and expects those that the site lacks.
func (s *Site) review(shard int, keys []string, task *budget.Task) (failed error) {
	rules, err := s.rules(s.ctx)
	if err != nil {
		return err
	}
	hashes := map[[8]byte]bool{}
	for _, key := range keys {
		hashes[shelf.NameOf(key, fileref.ID{}).KeyHash] = true
		if versions, err := s.Ledger.Versions(s.ctx, key); err != ErrNotHeld {
			failed = cmp.Or(failed, err, s.expect(rules, key, versions))
		}
		task.Yield(s.ctx)
	}
	for _, on := range shelf.All {
		failed = cmp.Or(failed, s.placeShard(on, shard, task, func(n shelf.Name) bool { return hashes[n.KeyHash] }))
	}
	return failed
}

// placeShard places the chosen copies of one shard. It leaves out those that a queue is working on: it places them itself.
func (s *Site) placeShard(on shelf.Shelf, shard int, task *budget.Task, chosen func(shelf.Name) bool) error {
	names, failed := s.Store.Names(on, shard)
	for _, name := range names {
		if !chosen(name) || s.ctx.Err() != nil {
			continue
		}
		if err := s.tryPlace(s.ctx, on, name); err != errClaimed || on != shelf.Unsent && on != shelf.Partial {
			failed = cmp.Or(failed, err)
		}
		task.Yield(s.ctx)
	}
	task.Yield(s.ctx)
	return cmp.Or(failed, s.ctx.Err())
}

func everyName(shelf.Name) bool { return true }

// expect puts on the Partial shelf each of a key's versions that the site is to hold, and has no whole copy of.
func (s *Site) expect(rules keepers.Rules, key string, versions []Version) (failed error) {
	rule := rules.For(key)
	for _, v := range versions {
		if label := (shelf.Label{Key: key, Ref: v.Ref}); (s.keeps(rule, v.ID) || s.Pins.Has(key)) && s.lacks(label.Name()) {
			failed = cmp.Or(failed, s.expectOne(label, v))
		}
	}
	return failed
}

func (s *Site) lacks(name shelf.Name) bool {
	on := s.Store.Find(name)
	return on == shelf.Nowhere || on == shelf.Partial
}

func (s *Site) expectOne(label shelf.Label, v Version) error {
	release, free := s.Store.Claims.Try(v.ID)
	if !free { // probably by a transfer, which may yet fail before it has begun
		s.changes.add(label.Key)
		return nil
	}
	defer release()
	if !s.lacks(label.Name()) {
		return nil
	}
	defer s.wants.hurry()
	err := s.Store.Expect(label, v.Dot)
	if errors.Is(err, shelf.ErrNoRoom) {
		s.starved.Store(true)
		return nil
	}
	return err
}

// keepSweeping sweeps whenever that is asked for, and otherwise every Sweep, or when files that did not fit may.
// It rests for as long as it has worked.
func (s *Site) keepSweeping() {
	const starvedRounds = 4 * restRoundsMax
	began := time.Now()
	for rest := s.Round; s.ctx.Err() == nil; {
		asked := s.changes.sweep.Came(s.ctx, min(starvedRounds*s.Round, s.Sweep))
		if mayFit := s.starved.Load() && !s.Store.Full(); !asked && !mayFit && time.Since(began) < s.Sweep {
			continue
		}
		began = time.Now()
		s.starved.Store(false)
		if err := s.sweep(); err == nil {
			rest = s.Round
		} else {
			s.Logger.Debug("a sweep of the files is incomplete, and will be repeated", "error", err)
			s.changes.sweep.Send()
			rest = min(2*rest, restRoundsMax*s.Round)
		}
		signal.Sleep(s.ctx, max(rest, time.Since(began)))
	}
}

// sweep compares every record with the shelves, and every copy with its record.
func (s *Site) sweep() (failed error) {
	rules, err := s.rules(s.ctx)
	if err != nil {
		return err
	}
	task := s.task()
	for _, prefix := range s.prefixes(rules) {
		err := s.Ledger.Walk(s.ctx, prefix, func(key string, versions []Version) {
			failed = cmp.Or(failed, s.expect(rules, key, versions))
			task.Yield(s.ctx)
		})
		failed = cmp.Or(failed, err)
	}
	for shard := 0; shard < shelf.Shards && s.Store.Used(); shard++ {
		if _, err := s.rules(s.ctx); err != nil || s.ctx.Err() != nil { // no record can be read now
			return errors.Join(err, s.ctx.Err())
		}
		for _, on := range shelf.All {
			failed = cmp.Or(failed, s.placeShard(on, shard, task, everyName))
		}
	}
	return failed
}
