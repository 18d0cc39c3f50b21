// Package purge takes deleted data off a member's disk, where no ordinary compaction would.
//
// A compaction copies a live value's bytes as they are, and comes only where there have been many edits. So a patch
// would keep its removed fields for as long as it had any other, and a quiet part of the store its deleted records.
// A pass rewrites every partition in spare time, and respells each value. That also frees
// the values from retired dictionaries, which are then dropped. See journal/purging.md.
package purge

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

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
	Ended time.Time
	// Cut says that a document may have lost a field since the last pass began.
	Cut bool
	// Banned says that a document may have lost a field that is yet to arrive.
	Banned bool
	// Recoded are the dictionaries that had been retired when the last pass began.
	Recoded []string
	// Next is the key from which the pass in progress goes on, or nil between passes.
	Next []byte
}

// A Purger decides when a replica's store is rewritten, and has that done.
type Purger struct {
	eng          *engine.Engine
	dictionaries *dictionary.Dictionaries
	cut, banned  atomic.Bool // as in saved, since the last round
	passes       atomic.Uint64

	// These are Run's.
	state    saved
	unsaved  bool
	installs uint64 // the engine's count, as of the last round
	leaving  leaving
	bans     stableWait
}

// A stableWait tells when all the edits that a replica had at some moment have become stable. By then it also has
// every edit that any member had made before it heard of those, unless that member has expired.
type stableWait struct{ mark causal.Clock }

// over takes the moment at its first call, and again at the call after it has reported true.
func (w *stableWait) over(eng *engine.Engine) bool {
	if w.mark == nil {
		w.mark = eng.Clock()
	}
	if len(eng.Origins().With(eng.Watermark()).Lacking(w.mark)) > 0 {
		return false
	}
	w.mark = nil
	return true
}

// New returns the purger of an engine. It must be shown each edit from the engine's recovery on.
func New(eng *engine.Engine, dictionaries *dictionary.Dictionaries) *Purger {
	return &Purger{eng: eng, dictionaries: dictionaries}
}

// Applying is shown each edit, while the write lock is held.
func (p *Purger) Applying(e *causal.Edit) {
	takes := func(a causal.Awaited) bool { return a.Effect != causal.Leaves }
	switch {
	case !document.IsKey(e.Key):
	case len(e.Bans) > 0:
		p.banned.Store(true)
		p.cut.Store(true)
	case !p.cut.Load() && slices.ContainsFunc(e.Awaits, takes):
		p.cut.Store(true)
	}
}

// Passes counts those that have ended since this start.
func (p *Purger) Passes() uint64 { return p.passes.Load() }

// Run purges until the replica stops.
func (p *Purger) Run() {
	ctx, round := p.eng.Context(), p.eng.Options().Round
	if disk.Load(p.eng.Volume(), p.eng.Path(FileName), &p.state) != nil {
		p.state, p.unsaved = saved{Ended: time.Now(), Cut: p.hasDocuments()}, true
	}
	for rest := round; signal.Sleep(ctx, rest); {
		began := time.Now()
		if rest = round; p.round(ctx) != nil { // which has changed nothing that a reader sees
			rest = min(max(restPerWork*time.Since(began), failureRounds*round), dictionary.PassRest(p.eng))
		}
	}
}

func (p *Purger) round(ctx context.Context) error {
	p.observe()
	if p.eng.Volume().Full() || p.eng.Damage().Any() { // a damaged block may yet be read
		return nil
	}
	if retired := p.observeRetired(); p.state.Next == nil && (retired || p.due()) {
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

// observe brings the state up to date with what has happened since the last round.
func (p *Purger) observe() {
	state, installs := &p.state, p.eng.Installs()
	installed := installs != p.installs // another member's patches come as that member had them
	if p.installs = installs; (p.cut.Swap(false) || installed && p.hasDocuments()) && !state.Cut {
		state.Cut, p.unsaved = true, true
	}
	if state.Banned && p.bans.over(p.eng) { // so the banned fields have come
		state.Banned, state.Cut, p.unsaved = false, true, true
	}
	if !state.Banned && p.banned.Swap(false) {
		state.Banned, p.unsaved = true, true
	}
	if state.Ended.After(time.Now()) { // the clock has been set back
		state.Ended, p.unsaved = time.Now(), true
	}
}

func (p *Purger) hasDocuments() bool {
	records := p.eng.Store().SoundRecords(document.Prefix)
	found := records.Valid() && strings.HasPrefix(records.Key(), document.Prefix)
	return records.Close() != nil || found
}

func (p *Purger) due() bool {
	since := time.Since(p.state.Ended)
	return since >= dictionary.Lifetime || p.state.Cut && since >= dictionary.PassRest(p.eng)
}

// begin starts a pass over all that has been applied so far.
func (p *Purger) begin(ctx context.Context) error {
	var recoded []string
	for _, id := range p.dictionaries.Retired() {
		recoded = append(recoded, id.String())
	}
	if err := p.flush(ctx); err != nil {
		return err
	}
	p.state.Next, p.state.Cut, p.state.Recoded, p.unsaved = []byte{}, false, recoded, true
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
	if p.state.Next, p.unsaved = []byte(next), true; next == "" {
		p.state.Next, p.state.Ended = nil, time.Now()
		p.passes.Add(1)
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
	if !p.unsaved {
		return nil
	}
	err := disk.Save(disk.Impatient(p.eng.Volume()), p.eng.Path(FileName), p.state)
	p.unsaved = err != nil
	return err
}
