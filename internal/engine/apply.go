package engine

import (
	"fmt"
	"strings"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/prefetch"
	"depotledger.example/depot/internal/remaking"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// A group is batches that are applied together, under one hold of the write lock. Local writes,
// other members' edits and recovery all go through it.
type group struct {
	eng         *Engine
	writes      *store.Batch
	entries     []wal.Entry
	slots       []*atomic.Uint64
	bytes       int
	roster      bool
	policy      bool
	othersWrote bool
	retires     []causal.Retirement
	mark        causal.Head                 // of its last batch that a client has written here
	change      causal.Change               // of the edit in hand
	notes       map[string][]causal.Version // of its remakings, which the store does not have yet
}

// newGroup needs the write lock, and lasts until the next.
func (eng *Engine) newGroup() *group {
	g := &eng.group
	clear(g.entries)
	*g = group{eng: eng, writes: eng.store.NewBatch(), entries: g.entries[:0], slots: g.slots[:0], change: g.change}
	return g
}

// A BatchObserver is called with the write lock.
type BatchObserver interface {
	// Note is shown each batch as it is applied.
	Note(*causal.Batch)
	// Prefetch is shown most edits a little earlier, and changes nothing.
	Prefetch(*causal.Edit)
}

// OnBatch sets the one observer.
func (eng *Engine) OnBatch(o BatchObserver) { eng.onBatch.Store(&o) }

// add delivers a Ready batch. Only this replica's own writes have a note.
func (g *group) add(b *causal.Batch, form *packed.Batch, note []byte) {
	if last := g.eng.history.listed(b.First.Origin); b.First.Counter <= last {
		panic(fmt.Sprintf("apply %s again: its origin is at %d", b.First, last))
	}
	entry := wal.Entry{First: b.First, Edits: len(b.Edits), Batch: form.Plain, Hash: b.Hash}
	entry.Packed, entry.Book, entry.Follows, entry.Terms = form.Bytes, form.Book, b.Follows, b.BriefTerms()
	entry.KeyAt = b.OnlyKeyAt(form.Plain)
	own, reserved := b.First.Origin.Member() == g.eng.opts.Member, roster.Reserved(b.Edits[0].Key)
	entry.Binding = own && reserved && !b.Edits[0].LeavesNoRecord() && !strings.HasPrefix(b.Edits[0].Key, roster.EdgePrefix)
	if !own && !reserved {
		g.othersWrote = true
	}
	if len(note) > 0 {
		entry.Note, entry.Sealed = note, g.eng.writer.sealed()
		if id := noteID(note); len(id) > 0 {
			g.writes.SaveIdempotencyRecord(g.eng.store.Idempotency.Era(), id, entry.Note)
			g.slots = append(g.slots, g.eng.touched.slot(string(id)))
		}
	} else if g.eng.writer.forgot(b.Last()) && !reserved { // a member makes those unasked
		g.writes.DoubtIdempotency()
	}
	for i := range b.Edits {
		if !reserved || !b.Edits[i].LeavesNoRecord() {
			g.record(b, i)
		} else if retirement, retires := b.Retirement(i); retires {
			g.writes.Retire(retirement)
			g.retires = append(g.retires, retirement)
		}
	}
	if observer := g.eng.onBatch.Load(); observer != nil {
		(*observer).Note(b)
	}
	head := causal.Head{Dot: b.Last(), Digest: b.Hash}
	*g.eng.history.tips.At(head.Origin) = tip{head.Counter, head.Digest}
	g.writes.RaiseClock(head, len(b.Edits), b.Life())
	if len(note) > 0 && !strings.HasPrefix(b.Edits[0].Key, causal.OriginPrefix) { // a client can have seen nothing of those
		g.mark = head
		g.writes.SetMark(head)
	}
	g.entries = append(g.entries, entry)
	g.bytes += len(form.Plain)
}

// record appends the merge operand of a batch's i-th edit. It reads nothing, unless that is a remaking's note.
func (g *group) record(b *causal.Batch, i int) {
	e, dot := &b.Edits[i], b.Dot(i)
	if len(e.Carried) > 0 { // by a salvage at a member that had expired, and lacked those sums
		e.Carried = e.Carried.NewTo(g.eng.history.Covers, func(o causal.Origin) bool { return g.eng.store.BorrowFrontier().HasEnded(o) })
	}
	b.ChangeInto(&g.change, i)
	if g.change.Removes = g.eng.removals.sift(e.Key, g.change.Removes); !g.change.Empty() {
		g.writes.Change(e.Key, g.change)
	}
	g.eng.garbage.notice(dot, e)
	if g.eng.hooks.Applying != nil {
		g.eng.hooks.Applying(e, dot, b.Time)
	}
	if e.Tombstone {
		g.writes.Enqueue(dot, e.Key)
		g.eng.garbage.changes.Add(1)
	}
	for _, a := range e.Awaits {
		if a.Effect == causal.DropsTombstone {
			g.writes.Dequeue(a.Dot)
			g.eng.garbage.changes.Add(1)
		}
	}
	g.slots = append(g.slots, g.eng.touched.slot(e.Key))
	if roster.Reserved(e.Key) && !strings.HasPrefix(e.Key, roster.EdgePrefix) {
		g.roster = true
		g.policy = g.policy || strings.HasPrefix(e.Key, roster.PolicyPrefix)
		g.writes.SetRosterDigest(0)
	} else if strings.HasPrefix(e.Key, remaking.NotePrefix) && !e.Tombstone {
		g.checkRemaking(e, dot)
	}
}

// replay adds an entry that is already in the log, and whose batch is b.
func (g *group) replay(e wal.Entry, b causal.Batch) error {
	readiness, _ := b.Readiness(g.eng.history.Last)
	if readiness != causal.Duplicate && g.eng.origins.Lost() { // it may follow edits that the store has, and cannot name
		readiness = causal.Ready
	}
	if readiness != causal.Ready {
		return fmt.Errorf("entry %d does not follow from the store: %w", e.Position, disk.ErrDamaged)
	}
	g.add(&b, &packed.Batch{Plain: e.Batch}, e.Note)
	return nil
}

// detach gives the log copies of the batches.
func (g *group) detach() {
	for i := range g.entries {
		e := &g.entries[i]
		form := packed.Batch{Plain: e.Batch, Bytes: e.Packed}
		form.Detach()
		e.Batch, e.Packed = form.Plain, form.Bytes
	}
}

// commit appends the group to the log and applies it to the store. It returns
// the position that must be synced before any of it is shown.
func (g *group) commit() (position uint64) {
	if g.roster {
		g.eng.reservedEdits.Add(1) // before the clock says so
	}
	g.eng.mu.Lock()
	for i := range g.entries {
		prefetch.Of(g.eng.clock.counters.Home(g.entries[i].First.Origin))
	}
	position = g.eng.log.Append(g.entries...)
	g.publish()
	g.eng.mu.Unlock()
	g.apply(position)
	return position
}

// commitAt applies a replayed group, whose last entry is at position.
func (g *group) commitAt(position uint64) {
	g.publish()
	g.apply(position)
}

func (g *group) publish() {
	for i := range g.entries {
		g.eng.clock.raise(g.entries[i].Last())
	}
}

func (g *group) apply(position uint64) {
	eng := g.eng
	if applied := eng.applied.Load(); position <= applied {
		panic(fmt.Sprintf("apply log position %d after %d", position, applied))
	}
	eng.showing.Store(position)
	for _, slot := range g.slots {
		slot.Store(position) // before a reader can see the change
	}
	g.writes.Commit(position)
	if g.policy {
		eng.policyChanges.Add(1)
	}
	if g.mark.Counter > 0 {
		eng.marks.add(g.mark, position) // after the store can judge it
	}
	if len(g.retires) > 0 {
		eng.origins.noteStable(g.retires)
	}
	if g.othersWrote {
		eng.othersWrote.Store(true)
	}
	eng.applied.Store(position)
	eng.progressed.Send()
}
