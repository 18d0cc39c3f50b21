// Package purge takes deleted data off a member's disk, where no ordinary compaction would.
//
// A compaction copies a live value's bytes as they are, and comes only where there have been many edits. So a patch
// would keep its removed fields for as long as it had any other, and a quiet part of the store its deleted records.
// A pass rewrites every partition in spare time, and respells each value. That also frees
// the values from retired dictionaries, which are then dropped. See journal/purging.md.
package purge

import (
	"bytes"
	"context"
	"errors"
	"math/bits"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/system/dictionary"
)

// FileName is the file in the data folder that says when the last pass ended, and how far this one has come.
const FileName = "purge.json"

// Work that fails, or that finds it is too early, is followed by restPerWork times as much rest.
// A failure is followed by failureRounds at least.
const restPerWork, failureRounds = 100, 10

// saved is what a restart goes on from.
type saved struct {
	// Ended is when the last pass did, or else when this file was first needed.
	Ended  time.Time
	Streak budget.Streak
	// Cut says that a document may have lost a field, or have a sum that can go, since the last pass began.
	Cut bool
	// Unsettled says that there will be more to purge once the edits so far are stable: a field that
	// was banned before it arrived, or a spent sum.
	Unsettled bool
	// Level is the member's, as of the last round.
	Level int
	// Spent is about how many sums have been spent since the last urgent pass. Those can go once their
	// origins have ended. It is at least 1 for a store that may have some.
	Spent uint64
	// Urgent says that those are so many that the pass need not rest, once the edits so far are stable.
	Urgent bool
	// Recoded are the dictionaries that had been retired when the last pass began.
	Recoded []string
	// Next is the key from which the pass in progress goes on, or nil between passes.
	Next []byte
}

// outdates reports whether a restart from an older state would miss some work, or repeat part of a pass.
// A flag that has only been cleared is not worth a sync, since under load that happens every few rounds.
func (s *saved) outdates(old *saved) bool {
	raised := s.Cut && !old.Cut || s.Unsettled && !old.Unsettled || s.Urgent && !old.Urgent
	moved := !s.Ended.Equal(old.Ended) || (s.Next == nil) != (old.Next == nil) || !bytes.Equal(s.Next, old.Next)
	return raised || moved || s.Level != old.Level || bits.Len64(s.Spent) > bits.Len64(old.Spent)
}

// A Purger decides when a replica's store is rewritten, and has that done.
type Purger struct {
	eng            *engine.Engine
	dictionaries   *dictionary.Dictionaries
	cut, unsettled atomic.Bool // as in saved, since the last round
	spent          atomic.Uint64
	passes         atomic.Uint64
	asked, served  atomic.Uint64 // calls of Pass

	// These are Run's.
	state, stored saved  // as it is, and as the file has it
	installs      uint64 // the engine's count, as of the last round
	leaving       leaving
	ends          int // origins that had ended, at the last look
	lookIn        int // rounds until the next
	settling      stableWait
	serving       uint64 // the calls of Pass that came before the last pass began
}

// New returns the purger of an engine. It must be shown each edit from the engine's recovery on.
func New(eng *engine.Engine, dictionaries *dictionary.Dictionaries) *Purger {
	return &Purger{eng: eng, dictionaries: dictionaries}
}

// Passes counts those that have ended since this start.
func (p *Purger) Passes() uint64 { return p.passes.Load() }

// Run purges until the replica stops.
func (p *Purger) Run() {
	ctx, round := p.eng.Context(), p.eng.Options().Round
	if disk.Load(p.eng.Volume(), p.eng.Path(FileName), &p.state) != nil {
		p.state = saved{Ended: time.Now()}
	} else {
		p.stored = p.state
	}
	for rest := round; signal.Sleep(ctx, rest); {
		began := time.Now()
		if rest = round; p.round(ctx) != nil { // which has changed nothing that a reader sees
			rest = min(max(restPerWork*time.Since(began), failureRounds*round), dictionary.PassRest(p.eng, 0))
		}
	}
	if p.cut.Load() && p.eng.Failure() == nil { // the next start may have no such edit to replay
		p.state.Cut = true
		_ = p.save() // or the field waits for the next pass
	}
}

func (p *Purger) round(ctx context.Context) error {
	p.observe()
	if p.eng.Volume().Full() || p.eng.Damage().Any() { // a damaged block may yet be read
		return nil
	}
	if retired := p.observeRetired(); p.state.Next == nil && (retired || p.due() || p.asked.Load() > p.served.Load()) {
		if err := p.begin(ctx); err != nil {
			return err
		}
	}
	for p.state.Next != nil {
		if err := errors.Join(p.save(), p.step(ctx)); err != nil {
			return err
		}
	}
	return errors.Join(p.save(), p.dropRetired(ctx))
}

// begin starts a pass over all that has been applied so far.
func (p *Purger) begin(ctx context.Context) error {
	var recoded []string
	asked := p.asked.Load()
	for _, id := range p.dictionaries.Retired() {
		recoded = append(recoded, id.String())
	}
	if err := p.flush(ctx); err != nil {
		return err
	}
	p.state.Streak = p.state.Streak.Next(time.Since(p.state.Ended), dictionary.PassRest(p.eng, p.state.Streak))
	p.state.Next, p.state.Cut, p.state.Recoded = []byte{}, false, recoded
	p.serving = asked
	return nil
}

// flush puts every edit so far into the store's tables, and does not wait for room. The log begins
// new files, so that it can drop those edits once they are stable, however slowly others follow.
func (p *Purger) flush(ctx context.Context) error {
	ctx, cancel := p.eng.Volume().UnlessFull(ctx)
	defer cancel()
	log := p.eng.Log()
	if err := errors.Join(p.eng.Barrier(ctx), log.Sync(ctx, log.Head())); err != nil {
		return err
	}
	_ = log.Roll() // whose failure stops the replica, unless it is only put off for want of room
	return p.eng.Store().Flush(ctx)
}

// step rewrites the pass's next partition.
func (p *Purger) step(ctx context.Context) error {
	next, err := p.rewrite(ctx, string(p.state.Next))
	if err != nil {
		return err
	}
	if p.state.Next = []byte(next); next == "" {
		p.state.Next, p.state.Ended = nil, time.Now()
		p.passes.Add(1)
		p.served.Store(p.serving)
	}
	return nil
}

// rewrite purges the partition that holds a key, and returns the key at which the next begins, or "" after the last.
func (p *Purger) rewrite(ctx context.Context, key string) (next string, _ error) {
	if p.eng.Damage().Any() {
		return "", engine.ErrDamaged
	}
	values := p.dictionaries.Values()
	return p.eng.Store().Rewrite(ctx, key, func(key []byte, v causal.Version, bans causal.Bans) causal.Version {
		v, _ = values.Purged(document.IsKey(string(key[:1])), v, bans) // a read reports one that cannot be decoded
		return v
	})
}

// save does not wait for room.
func (p *Purger) save() error {
	if !p.state.outdates(&p.stored) {
		return nil
	} else if err := disk.Save(disk.Impatient(p.eng.Volume()), p.eng.Path(FileName), p.state); err != nil {
		return err
	}
	p.stored = p.state
	return nil
}
