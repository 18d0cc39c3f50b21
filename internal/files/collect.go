package files

import (
	"cmp"
	"errors"
	"sync"
	"time"

	"depotledger.example/depot/internal/files/keepers"
	"depotledger.example/depot/internal/files/shelf"
	"depotledger.example/depot/internal/signal"
)

const (
	// The collector looks at the Deleted shelf looksPerWait times in the shortest keep_deleted, within these rounds.
	looksPerWait                 = 8
	lookRoundsMin, lookRoundsMax = 2, 3600
	// collectorRest is how many times as long as it has worked the collector rests, at the least.
	collectorRest = 10
)

// A collector removes the bytes of deleted files (F5). A copy on the Deleted shelf goes when all of these hold:
//
//  1. The site has had the edit that it noted for the copy, and no version of the key has the ID.
//     A copy whose edit it has not had is an orphan: its record was lost in a restore, and may yet be salvaged.
//  2. Every member has had all the edits that this site had when it saw that. So no member can still show the file.
//  3. The site has since run for keep_deleted, so that any backup which is younger has all its files.
//
// If the site's records go back in time, the test begins again.
type collector struct {
	site *Site
	wake signal.Nudge

	mu sync.Mutex
	// waiting has the copies that passed the first step when the site had no more than the edits in seenIn.
	waiting map[shelf.Name]bool
	seenIn  Edits
}

// A verdict is the next step for one copy.
type verdict int

const (
	stay verdict = iota
	awaitStability
	startTimer
	stopTimer
	remove
)

// A deletedCopy is what the verdict on a copy that no record shows depends on. Its times are of the site's running.
type deletedCopy struct {
	orphan bool
	// stable says that the second step has just been passed, and stableAt is as in a shelf.Note.
	stable   bool
	stableAt time.Duration
	// wentBackAt is when the records last went back in time.
	now, wentBackAt, keepDeleted time.Duration
}

func (d deletedCopy) verdict() verdict {
	timed := d.stableAt > d.wentBackAt && d.stableAt <= d.now // a later time is from before the state file was lost
	switch {
	case d.stableAt != 0 && (d.orphan || !timed):
		return stopTimer
	case d.orphan:
		return stay
	case !timed && d.stable:
		return startTimer
	case !timed:
		return awaitStability
	case d.now-d.stableAt >= d.keepDeleted:
		return remove
	}
	return stay
}

func (c *collector) run() {
	s := c.site
	for wait := s.Round; c.wake.Await(s.ctx, wait); {
		began := time.Now()
		rules, err := s.rules(s.ctx)
		if wait = lookRoundsMin * s.Round; err != nil {
			continue
		}
		wait = lookRoundsMax * s.Round
		for _, rule := range rules {
			wait = max(min(wait, rule.KeepDeleted/looksPerWait), lookRoundsMin*s.Round)
		}
		if !s.Store.Used() {
			continue
		} else if err := c.look(rules); err != nil {
			s.Logger.Debug("some deleted files could not be judged", "error", err)
		}
		s.Store.ExpireUploads()
		s.state.save(s)
		signal.Sleep(s.ctx, collectorRest*time.Since(began))
	}
}

// look takes each deleted copy one step on. It also drops the cached copies of deleted files, since a site that keeps
// nothing does not follow the edits.
func (c *collector) look(rules keepers.Rules) (failed error) {
	s, task := c.site, c.site.task()
	had, err := s.Ledger.Delivered(s.ctx) // first, so that it covers no edit which the records do not yet show
	if err != nil {
		return err
	}
	c.mu.Lock()
	seenIn, awaited := c.seenIn, len(c.waiting) > 0
	c.mu.Unlock()
	stable := awaited && seenIn.Stable(s.ctx)
	wentBackAt, next := s.state.wentBackAt(), map[shelf.Name]bool{}
	for shard := 0; shard < shelf.Shards && s.ctx.Err() == nil; shard++ {
		names, err := s.Store.Names(shelf.Deleted, shard)
		for _, name := range names {
			awaits, unjudged := c.judge(name, rules, had, stable)
			if err = cmp.Or(err, unjudged); awaits {
				next[name] = true
			}
			task.Yield(s.ctx)
		}
		if err = errors.Join(err, s.placeShard(shelf.Cached, shard, task, everyName)); err != nil {
			failed = err
		}
	}
	had, err = s.Ledger.Delivered(s.ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && (stable || len(c.waiting) == 0) && wentBackAt == s.state.wentBackAt() {
		c.waiting, c.seenIn = next, had
	}
	return errors.Join(failed, err)
}

// judge reports whether the copy awaits stability.
func (c *collector) judge(name shelf.Name, rules keepers.Rules, had Edits, stable bool) (bool, error) {
	s := c.site
	release, free := s.Store.Claims.Try(name.ID)
	if !free {
		return false, nil
	}
	defer release()
	h, err := s.place(s.ctx, shelf.Deleted, name)
	if err != nil || h.on != shelf.Deleted {
		return false, err
	}
	c.mu.Lock()
	stable = stable && c.waiting[name]
	c.mu.Unlock()
	d := deletedCopy{
		orphan: !had.Covers(h.note.Dot), stable: stable, stableAt: h.note.StableAt,
		now: s.state.ran(), wentBackAt: s.state.wentBackAt(), keepDeleted: rules.For(h.Key).KeepDeleted,
	}
	switch d.verdict() {
	case awaitStability:
		return true, nil
	case startTimer:
		h.note.StableAt = d.now
		err = s.Store.SetNote(shelf.Deleted, name, h.note, false)
	case stopTimer:
		h.note.StableAt = 0
		err = s.Store.SetNote(shelf.Deleted, name, h.note, true)
	case remove:
		err = s.move(name, shelf.Deleted, shelf.Nowhere)
	}
	return false, err
}

// forget is told of a copy that has moved, and so must begin the test again.
func (c *collector) forget(name shelf.Name) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.waiting, name)
}

// noteRestore begins every copy's test again, if the records may have gone back in time.
func (c *collector) noteRestore() {
	if s := c.site; s.Store.Used() && s.Ledger.WentBack() {
		c.mu.Lock()
		c.waiting = nil
		s.state.wentBack()
		c.mu.Unlock()
		s.state.save(s)
	}
}
