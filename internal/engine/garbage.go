package engine

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wide"
)

const (
	// TrimBatch is how many tombstones go in one hold of the write lock: about a millisecond's
	// work, which is all that a live edit should wait.
	TrimBatch = 512
	// toCollapseMax bounds the records waiting to be rewritten. One that finds no
	// place is noticed again when it next costs a read as much.
	toCollapseMax = 256
	// collapseEveryBytes is how much is written to a document, on average, between two looks for what to collapse.
	collapseEveryBytes = 256 << 10
	// catchUpBytesMax is some milliseconds' worth of new versions, each of which counts as catchUpVersionBytes beside its value.
	catchUpBytesMax, catchUpVersionBytes = 16 << 20, 4 << 10
)

// Garbage is what the engine offers a collector: the queue of tombstones, and the records that are
// worth rewriting whole. Neither trimming nor rewriting changes what a client reads.
type Garbage struct {
	eng              *Engine
	due              signal.Nudge
	toCollapse       chan string
	changes, refills atomic.Uint64
}

// Garbage returns the engine's.
func (eng *Engine) Garbage() *Garbage { return &eng.garbage }

// Due is sent when there may be more to trim.
func (g *Garbage) Due() signal.Nudge { return g.due }

// Changes returns a count that rises just before the queue changes.
func (g *Garbage) Changes() uint64 { return g.changes.Load() }

// Refills returns a count that rises once a state delta or a repair has queued tombstones, which may be long stable.
func (g *Garbage) Refills() uint64 { return g.refills.Load() + g.eng.installs.Load() }

func (g *Garbage) refilled() {
	g.changes.Add(1)
	g.refills.Add(1)
	g.due.Send()
}

// ToCollapse has the keys that CollapseSoon was given.
func (g *Garbage) ToCollapse() <-chan string { return g.toCollapse }

// CollapseSoon asks for a record to be rewritten whole. It never waits, and may drop the request.
func (g *Garbage) CollapseSoon(key string) {
	select {
	case g.toCollapse <- key:
	default:
	}
}

// notice is told of every edit. A patch stays whole while any of its fields lives, and most replicas
// never read a given document, so they choose patches by lot, the large ones more often.
func (g *Garbage) notice(dot causal.Dot, e *causal.Edit) {
	const spread = 0x9e3779b97f4a7c15
	lot := (uint64(dot.Origin) + dot.Counter) * spread >> 32 % collapseEveryBytes
	if document.IsKey(e.Key) && len(e.Awaits)+len(e.Bans) > 0 && lot < uint64(wide.Length(e.Value)) {
		g.CollapseSoon(strings.Clone(e.Key))
	}
}

// Enqueue adds tombstones that no edit has queued.
func (g *Garbage) Enqueue(ctx context.Context, tombstones []store.Queued) error {
	for some := range slices.Chunk(tombstones, TrimBatch) {
		err := g.eng.update(ctx, func(b *store.Batch) {
			for _, q := range some {
				b.Enqueue(q.Dot, q.Key)
			}
			g.changes.Add(1)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Trim takes stable tombstones off the queue. A read ignores those of a settled record, and a compaction drops them.
// Each gets an empty change, to bring that compaction on. It reports false, and does nothing, if the engine has
// stopped, or while a state delta is staged: its tombstones are queued before its records are installed.
func (g *Garbage) Trim(queued []store.Queued) (done bool) {
	eng := g.eng
	if len(queued) == 0 {
		return true
	}
	_ = eng.update(eng.ctx, func(b *store.Batch) {
		if done = !eng.staging.Load(); !done {
			return
		}
		stable := eng.Watermark()
		for _, q := range queued {
			if !stable.Covers(q.Dot) && eng.history.listed(q.Dot.Origin) > 0 { // an origin leaves both clocks together
				panic(fmt.Sprintf("trim %s, past its watermark %d", q.Dot, stable[q.Dot.Origin]))
			}
			b.Change(q.Key, causal.Change{})
			b.Dequeue(q.Dot)
		}
		g.changes.Add(1)
	})
	return done
}

// Rewrite stores a record whole, without what is stable and useless. The record must show what the key did when it was
// read, after the moment at and the frontier f. If the key may have been edited since, its present record is rewritten instead.
func (g *Garbage) Rewrite(key string, whole causal.Record, at Moment, f *causal.Frontier) (err error) {
	eng := g.eng
	_ = eng.update(eng.ctx, func(b *store.Batch) { // which fails only if the engine has stopped
		if !eng.UnchangedSince(key, at) {
			if eng.installs.Load() != at.installs || at.installs%2 != 0 { // a repair may have taken back a cut
				whole = causal.Record{}
			}
			var caughtUp bool
			if whole, caughtUp, err = g.catchUp(key, whole); err != nil || !caughtUp {
				return
			}
		}
		for i := 0; i < len(whole.Versions) && eng.hooks.Admit != nil; i++ {
			if eng.hooks.Admit(key, whole.Versions[i].Value) != nil {
				return
			}
		}
		trimmed := whole.Change().Clone()
		trimmed.Trim(f, f.Stable)
		b.Put(key, trimmed.Record())
	})
	return err
}

// catchUp returns a key's present record, with the values and cuts of an earlier one that has been collapsed. It needs the write lock,
// so it gives up if too much is new. To begin again instead would never collapse a document that is always being edited.
func (g *Garbage) catchUp(key string, earlier causal.Record) (now causal.Record, caughtUp bool, _ error) {
	record, err := g.eng.store.ReadToRewrite(key)
	if err != nil {
		return now, false, err
	}
	defer record.Close()
	cursor, known, room := record.Cursor(), earlier.Versions, catchUpBytesMax
	for now.Header = cursor.Header; cursor.Valid() && room > 0; {
		i, found := slices.BinarySearchFunc(known, cursor.Head().Dot, func(v causal.Version, d causal.Dot) int { return v.Dot.Compare(d) })
		v, _ := cursor.Take(!found)
		if !found {
			room -= catchUpVersionBytes + len(v.Value)
		} else if !v.Tombstone {
			v.Value, v.Tombstone = known[i].Value, known[i].Tombstone
			v.Apply(known[i].Cut)
		}
		now.Versions = append(now.Versions, v)
	}
	return now, !cursor.Valid(), cursor.Err()
}

// dequeueBeyondClock drops those of the queue's entries that the clock does not cover and that
// no watermark will ever reach, which stranded says with the write lock held.
func (g *Garbage) dequeueBeyondClock(stranded func(causal.Dot) bool) error {
	eng := g.eng
	return eng.store.QueuedBeyond(eng.Clock(), func(d causal.Dot) error {
		return eng.update(eng.ctx, func(b *store.Batch) {
			if stranded(d) {
				b.Dequeue(d)
				g.changes.Add(1)
			}
		})
	})
}
