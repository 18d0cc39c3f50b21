package index

import (
	"context"
	"errors"
	"math"
	"runtime"
	"slices"
	"sort"
	"strings"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
	"depotledger.example/depot/internal/system/dictionary"
)

// One hold of the lock follows edits for a budget.Slice, or until it has followed stepEdits.
// Passing over skippedPerEdit counts as following one.
const stepEdits, skippedPerEdit = 4096, 8

// roomEvents is as many as the log gives at once.
const roomEvents = 1024

// A follower applies the log's entries to all the indexes. The set's lock guards it.
type follower struct {
	set     *Set
	log     *engine.Subscription     // nil while there is no index
	reached uint64                   // the position of the last event that every index has followed
	pending []engine.Event           // read, and not yet followed
	room    [roomEvents]engine.Event // for pending
	skipped []wal.Skipped            // the batches among the pending ones that change no index
	catalog *catalog                 // of the set's indexes, in their order
	carried carried
	rewinds rewinds

	// These are empty between two steps.
	run   *kv.Run
	queue queue
}

// restart makes the follower go on from whichever of the set's indexes is furthest behind.
func (f *follower) restart() {
	old := f.log
	f.log, f.pending, f.skipped, f.reached = nil, nil, nil, math.MaxUint64
	var declarations []Declaration
	for _, ix := range f.set.all() {
		f.reached, declarations = min(f.reached, ix.Position), append(declarations, ix.Declaration)
	}
	if c := newCatalog(declarations); f.catalog == nil || c.id != f.catalog.id {
		f.catalog = c
		f.set.annotator.setCatalog(c)
	}
	if f.forget(); len(declarations) > 0 {
		if old == nil {
			f.rewindToSaved()
		}
		f.log = f.set.eng.SubscribeAfter(f.reached)
		f.retain(false)
	}
	if old != nil {
		old.Release()
	}
}

// retain has the log keep what any index would need after a restart.
func (f *follower) retain(full bool) {
	needed := f.reached
	for _, ix := range f.set.all() {
		if !full {
			needed = min(needed, ix.saved().rewindTo())
		} else if !ix.failed() { // one that has no room for its checkpoint is built again
			needed = min(needed, ix.saved().Position)
		}
	}
	for _, c := range f.set.copies() {
		if !full {
			needed = min(needed, c.Position)
		}
	}
	if f.log != nil {
		f.log.Retain(needed)
	}
}

// advance follows the log for one step, and reports whether the indexes are then at just a moment's position.
func (f *follower) advance(ctx context.Context, now *kv.Moment) (reached bool, err error) {
	indexes, seen := f.set.all(), now.Session()
	began := time.Now()
	defer func() {
		for _, ix := range indexes {
			ix.redo += min(time.Since(began), 4*budget.Slice) // a longer step has waited for a core
		}
		if reached {
			f.set.caughtUpAt.Store(int64(time.Since(f.set.opened)))
		}
	}()
	if len(indexes) == 0 {
		return true, nil
	}
	for _, ix := range indexes {
		ix.Seen = seen
	}
	f.set.unsynced.forgetUpTo(f.set.eng.Log().Synced())
	for edits := 0; edits < stepEdits && time.Since(began) < budget.Slice; {
		if len(f.pending) == 0 {
			f.pending, f.skipped, err = f.log.Skim(causal.BriefTerms(f.catalog.id), now.Position, f.room[:])
			if err != nil {
				return false, err
			} else if len(f.pending)+len(f.skipped) == 0 {
				if f.reached != now.Position {
					runtime.Gosched() // the moment's last edit has yet to be announced
				}
				break
			}
		}
		if len(f.pending) > 0 {
			for _, ix := range indexes {
				if err := ix.makeRoom(ctx, f.set.memtableBytes(len(indexes))); err != nil {
					return false, f.set.eng.Explain(err)
				}
			}
			events, followed := f.followRun(now, indexes)
			edits, f.reached = edits+max(followed, 1), f.pending[events-1].Position
			clear(f.pending[:events]) // which would keep the log's buffers alive
			f.pending = f.pending[events:]
		}
		if len(f.pending) == 0 {
			edits += len(f.skipped) / skippedPerEdit
			f.reached = max(f.reached, f.passSkipped(math.MaxUint64))
		}
		for _, ix := range indexes {
			ix.Position = max(ix.Position, f.reached)
		}
	}
	return f.reached == now.Position, nil
}

// passSkipped notes the skipped batches that come before a position. It returns that of the last, or zero.
func (f *follower) passSkipped(before uint64) (last uint64) {
	n := 0
	for ; n < len(f.skipped) && f.skipped[n].Position < before; n++ {
		*f.carried.seen.At(f.skipped[n].Last.Origin), last = f.skipped[n].Last.Counter, f.skipped[n].Position
	}
	f.skipped = f.skipped[n:]
	return last
}

// followRun applies at least the first of the pending events. It returns how many it has applied, and their edits.
func (f *follower) followRun(now *kv.Moment, indexes []*index) (events, edits int) {
	defer f.run.Reset()
	f.reached = max(f.reached, f.passSkipped(f.pending[0].Position))
	if events, _ = f.run.Read(f.pending, nil); events == 0 {
		f.followReset(&f.pending[0], now, indexes)
		return 1, 0
	}
	f.settle()
	f.run.ExpandEdits(func(e *causal.Edit) bool { // the few whose terms prove to be of no use are decoded one by one
		return len(e.Terms) == 0 && slices.ContainsFunc(indexes, func(ix *index) bool { return ix.follows(e.Key) })
	})
	f.carried.prefetch(f.run.Batches)
	for n := range f.run.Batches {
		b := &f.run.Batches[n]
		f.passSkipped(f.pending[b.Event].Position)
		f.carried.noteBatch(&b.Batch)
		for i := range b.Edits {
			if f.queue.full() {
				f.drain(now, indexes)
			}
			e, position := &b.Edits[i], f.pending[b.Event].Position
			if strings.HasPrefix(e.Key, DeclarationPrefix) {
				f.set.reconciled = false
			}
			if f.catalog.mayChange(e) && !f.take(e, b.Dot(i), position, indexes) {
				f.enqueue(&b.Batch, i, position, indexes)
			}
		}
		edits += len(b.Edits)
	}
	f.drain(now, indexes) // while the run has their patches
	return events, edits
}

// followReset applies a reset. A batch that cannot be parsed stands for a reset of every key.
func (f *follower) followReset(event *engine.Event, now *kv.Moment, indexes []*index) {
	f.set.reconciled = false
	f.set.unsynced.noteAll(now.Position)
	f.forget()
	reset := event.Reset
	var listed []staleKeys
	if event.Batch != nil {
		reset = []store.Range{{}}
	} else if !event.Repaired && event.Position == f.reached+1 { // and so it stands for no other entry
		reset, listed = f.set.changedAt(event.Position, now)
	}
	scanned, sparse := f.set.scanWhereDense(reset, slices.Clone(listed), now)
	for _, ix := range indexes {
		if !event.Repaired && event.Position == ix.Previewed && event.Position > ix.Position {
			ix.uncheck(reset...)
		} else if event.Repaired || event.Position > ix.Position {
			ix.uncheck(scanned...)
			ix.noteStale(sparse)
		}
	}
}

// parse returns the size of the decoded patch. Several calls may run at once.
func (f *follower) parse(e *edit) (bytes int) {
	var patch []byte
	var err error
	if len(e.Value) > 0 {
		patch, err = f.set.db.Decode(e.Value)
	}
	e.parse(patch, err != nil, f.catalog.names)
	return len(patch)
}

// follows reports whether a key's row is kept right, edit by edit.
func (ix *index) follows(key string) bool {
	i := sort.Search(len(ix.Unchecked), func(i int) bool { return key < ix.Unchecked[i].To })
	return ix.keys.Holds(key) && (i == len(ix.Unchecked) || key < ix.Unchecked[i].From)
}

// applyEdit changes a document's row by an edit alone, and reports whether it could.
func (ix *index) applyEdit(e *edit, old *row) bool {
	next, known := ix.rowAfter(e, old)
	if known {
		ix.replace(e.Key, old, &next, e.position)
	}
	return known
}

// rowAfter returns what an edit makes of a row, unless that takes a read of the document.
func (ix *index) rowAfter(e *edit, old *row) (next row, known bool) {
	if e.position <= ix.rereadTo || e.position <= ix.emptiedAt && old.sameCells(&row{}) {
		return next, false // the row may have this edit already, and a later one that removed its value
	}
	next.cells = old.cells
	known = ix.follow(e, &next)
	return next, known
}

// follow changes a row as an edit does. If that takes a read of the document it returns false, and the row is of no use.
func (s *shape) follow(e *edit, r *row) (known bool) {
	for i, path := range s.Fields {
		if !e.touches(s.anchors[i]) {
			continue
		} else if r.cells[i], known = e.follow(r.cells[i], path); !known || path != s.anchors[i] {
			return false
		}
	}
	r.bound(len(s.Fields))
	return true
}

// reread gives a document the rows that it has at a moment, which may be later than the edit in hand.
func (f *follower) reread(e *edit, now *kv.Moment, rows []*lookup) {
	key := e.Key
	if last := f.set.eng.EditedAt(key); last > e.position { // the entries that it had in between are never listed
		f.set.unsynced.noteAll(min(last, now.Position))
	}
	f.noteAhead(key, now.Position) // EditedAt knows nothing of the edits before this start
	replace := func(doc *document.Document) {
		for i := range rows {
			next := rowOf(doc, rows[i].ix.Fields)
			next.readAt = now.Position
			rows[i].ix.replace(key, &rows[i].old, &next, e.position)
		}
	}
	var err error
	if e.hasRecord {
		err = now.Merge(f.set.ctx, key, e.record, replace)
	} else {
		err = now.Document(f.set.ctx, key, replace)
	}
	if errors.As(err, new(dictionary.Undecodable)) {
		replace(nil)
	} else if err != nil {
		for _, r := range rows {
			r.ix.uncheck(only(strings.Clone(key)))
		}
	}
}

func only(key string) store.Range { return store.Range{From: key, To: key + "\x00"} }
