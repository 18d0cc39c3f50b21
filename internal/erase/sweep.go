package erase

import (
	"errors"
	"maps"
	"strings"
	"time"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/files"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/system/dictionary"
)

const (
	// FileName is the file in the data folder that says for which erasures a start owes no sweep. No answer relies on it.
	FileName = "erased.json"
	// earlyRounds is how long a member hopes for an erasure to settle, before it sweeps for it all the same.
	earlyRounds = 60
	// A sweep that fails is followed by retryRounds, or by restPerWork times as long as it took.
	retryRounds, restPerWork = 5, 10
)

// A job is this member's part in one erasure. It *settles* once no live dictionary is suspect, and every member has
// had all of that. The member then has any edit that was made without knowing of the erasure, whose index terms may
// repeat an erased value. Only a sweep that begins later is final.
type job struct {
	scope Scope
	dots  causal.Clock

	// These are the sweeper's.
	hadAt  time.Time    // when the store was seen to have the deletes, or zero
	mark   causal.Clock // that must be stable for it to settle, or nil
	early  bool         // it has had a sweep
	passed pass         // the last one for it

	// The service's mutex guards the rest.
	wanted  bool    // somebody has asked, and there was no result for the present epoch
	settled bool    // as of the last round
	result  *result // of the last final sweep
	failure error   // of the last sweep
}

// A pass says when a rewrite of the store began.
type pass struct {
	epoch   epoch
	settled bool
	// logged is the position of the log's last edit of the scope, or of a suspect dictionary.
	logged uint64
}

// A result is what a final sweep has left.
type result struct {
	epoch  epoch
	logged uint64 // as in its pass
	// doubtfulFiles are as in a files.Erasure.
	doubtfulFiles int
}

// An epoch changes with each way in which erased bytes can come back into a member's store or its shelves.
type epoch struct {
	start                  causal.Origin
	installs, damage       uint64
	salvages, dictionaries int
}

func (s *Service) epoch(c census, dots causal.Clock) epoch {
	r := s.Replica
	return epoch{r.Incarnation(), r.Installs(), r.Engine.Damage().Found(), len(r.Roster().Salvages()), c.count(dots)}
}

// A sweeper does the jobs.
type sweeper struct {
	*Service
	reservedEdits uint64
	beacon        causal.Clock // nil until it has been read
	finished      causal.Clock // covers the erasures that have had a final sweep at some time
	open          []*job       // those that have not, or are wanted
}

func (w *sweeper) run() {
	for rest := w.round; signal.Sleep(w.ctx, rest); {
		began := time.Now()
		if rest = w.round; w.Replica.Format().Level() < format.Current || w.Host.CanRead() != nil {
			continue
		} else if err := w.step(); err != nil {
			w.Logger.Debug("an erasure cannot go on, and will be tried again", "error", err)
			rest = min(max(retryRounds*w.round, restPerWork*time.Since(began)), time.Hour)
		}
	}
}

func (w *sweeper) step() error {
	if err := w.refresh(); err != nil {
		return err
	} else if w.asked.Swap(false) {
		w.reopen()
	}
	if len(w.open) == 0 {
		return nil
	}
	c, err := w.census()
	if err == nil {
		err = w.noteDeliveries()
	}
	if err != nil {
		return err
	}
	var due []*job
	for _, j := range w.open {
		if !j.hadAt.IsZero() && (w.settles(j, c) || !j.early && time.Since(j.hadAt) >= earlyRounds*w.round) {
			due = append(due, j)
		}
	}
	if len(due) == 0 {
		return nil
	}
	return w.sweepFor(due, c)
}

// refresh reads the records, if any may be new.
func (w *sweeper) refresh() error {
	edits := w.Replica.ReservedEdits()
	if w.beacon != nil && edits == w.reservedEdits {
		return nil
	} else if err := w.Replica.Barrier(w.ctx); err != nil {
		return err
	}
	stored, err := w.stored(beaconKey)
	if err != nil {
		return err
	}
	beacon := dotsOf(stored)
	if !maps.Equal(beacon, w.beacon) {
		if w.finished == nil && disk.Load(w.Replica.Volume(), w.Replica.Path(FileName), &w.finished) != nil {
			w.finished = causal.Clock{}
		}
		jobs := map[Scope]*job{}
		err := w.eachRecord(func(r record) {
			if jobs[r.Scope] = w.jobs[r.Scope]; jobs[r.Scope] == nil || !maps.Equal(jobs[r.Scope].dots, r.dots) {
				jobs[r.Scope] = &job{scope: r.Scope, dots: r.dots, early: w.finished.CoversAll(r.dots)}
			}
		})
		if err != nil {
			return err
		}
		w.mu.Lock()
		w.jobs = jobs
		w.mu.Unlock()
		w.reopen()
		if err := w.noteDeliveries(); err != nil {
			return err
		}
	}
	w.beacon, w.reservedEdits = beacon, edits
	return nil
}

func (w *sweeper) reopen() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.open = nil
	for _, j := range w.jobs {
		if j.wanted || j.result == nil && !w.finished.CoversAll(j.dots) {
			w.open = append(w.open, j)
		}
	}
}

// noteDeliveries finds the jobs whose deletes have all come, and tells the trainer.
func (w *sweeper) noteDeliveries() error {
	delivered, err := w.delivered(w.ctx)
	if err != nil {
		return err
	}
	had, awaited := causal.Clock{}, causal.Clock{}
	for _, j := range w.jobs {
		if j.hadAt.IsZero() {
			if r, err := w.record(j.scope); err != nil {
				return err
			} else if covers(delivered, r.Clock) && covers(delivered, j.dots) {
				j.hadAt = time.Now()
			}
		}
		if j.hadAt.IsZero() {
			awaited.Join(j.dots)
		} else {
			had.Join(j.dots)
		}
	}
	maps.DeleteFunc(had, func(o causal.Origin, _ uint64) bool { return awaited[o] > 0 })
	if !maps.Equal(had, *w.had.Load()) {
		w.had.Store(&had)
	}
	return nil
}

func (w *sweeper) settles(j *job, c census) bool {
	if c.suspectsLive(j.dots) {
		j.mark = nil
	} else if j.mark == nil {
		j.mark = w.Replica.Clock()
	}
	settled := j.mark != nil && covers(w.Replica.Origins().With(w.Replica.Watermark()), j.mark)
	w.mu.Lock()
	defer w.mu.Unlock()
	j.settled = settled
	return settled
}

// sweepFor makes one sweep for several jobs, and notes how it has ended.
func (w *sweeper) sweepFor(due []*job, c census) error {
	results := make([]result, len(due))
	for i, j := range due {
		results[i].epoch = w.epoch(c, j.dots)
	}
	err := w.sweep(due, results, c)
	w.mu.Lock()
	for i, j := range due {
		if j.failure, j.early = err, j.early || err == nil; err == nil && j.settled {
			j.result, j.wanted, j.mark = &results[i], false, nil
		}
	}
	w.mu.Unlock()
	if w.reopen(); err != nil || len(w.open) > 0 {
		return err
	}
	finished := causal.Clock{}
	for _, j := range w.jobs {
		finished.Join(j.dots)
	}
	if maps.Equal(finished, w.finished) {
		return nil
	}
	w.finished = finished
	return disk.Save(disk.Impatient(w.Replica.Volume()), w.Replica.Path(FileName), finished)
}

// sweep takes the erased bytes out of all that a member can rewrite. A part that fails holds up no other.
func (w *sweeper) sweep(due []*job, results []result, c census) error {
	copies, rows := make([]files.Erasure, len(due)), make([]folder.Erasure, len(due))
	for i, j := range due {
		r, err := w.record(j.scope)
		if err != nil {
			return err
		}
		copies[i], rows[i] = files.Erasure{Key: r.Key, Has: r.Has, Clock: r.Clock}, w.inArchive(r)
	}
	err := errors.Join(w.Files.Erase(w.ctx, copies), w.Archives.Erase(w.ctx, rows), w.Indexes.Rewrite(w.ctx), w.pass(due, results, c))
	for i, j := range due {
		results[i].logged, results[i].doubtfulFiles = j.passed.logged, copies[i].Doubtful
	}
	return err
}

// pass reads the log and has the store rewritten, unless that part of an earlier sweep will do.
func (w *sweeper) pass(due []*job, results []result, c census) error {
	var owed []*job
	var passes []pass
	for i, j := range due {
		if j.passed.epoch != results[i].epoch || j.passed.settled != j.settled {
			owed, passes = append(owed, j), append(passes, pass{epoch: results[i].epoch, settled: j.settled})
		}
	}
	if len(owed) == 0 {
		return nil
	} else if err := w.readLog(owed, passes, c); err != nil {
		return err
	} else if err := w.Replica.Purger().Pass(w.ctx); err != nil { // which begins new files of the log, so that all that can go
		return err
	}
	for i, j := range owed {
		j.passed = passes[i]
	}
	return nil
}

// readLog finds the last edit in the log that may have some of each job's bytes.
func (w *sweeper) readLog(due []*job, passes []pass, c census) error {
	task := budget.Task{Budget: w.Replica.Options().Budget, Priority: budget.Scrubbing}
	var keys codec.Texts
	for entry, err := range w.Replica.Log().After(0) {
		if err = errors.Join(err, w.ctx.Err()); err != nil {
			return err
		} else if entry.Hole() {
			continue
		}
		for key := range causal.BatchKeys(entry.Batch, &keys) {
			name, declares := strings.CutPrefix(key, dictionary.Prefix)
			for i, j := range due {
				if declares && c.suspectsNamed(name, j.dots) || j.scope.Has(kv.ClientKey(key)) {
					passes[i].logged = entry.Position
				}
			}
		}
		task.Yield(w.ctx)
	}
	return nil
}
