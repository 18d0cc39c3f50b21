package replica

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/wal"
)

// A group is batches that are applied together, under one hold of the write lock. Local writes,
// other members' edits and recovery all go through it.
type group struct {
	r           *Replica
	writes      *store.Batch
	entries     []wal.Entry
	slots       []*atomic.Uint64
	bytes       int
	roster      bool
	othersWrote bool
	retires     []causal.Retirement
	mark        causal.Head   // of its last batch that a client has written here
	change      causal.Change // of the edit in hand
}

// newGroup needs the write lock, and lasts until the next.
func (r *Replica) newGroup() *group {
	g := &r.group
	clear(g.entries)
	*g = group{r: r, writes: r.store.NewBatch(), entries: g.entries[:0], slots: g.slots[:0], change: g.change}
	return g
}

// add delivers a Ready batch. Only this replica's own writes have an idempotency record.
func (g *group) add(b causal.Batch, encoded []byte, idempotency *idempotencyRecord) {
	entry := wal.Entry{First: b.First, Edits: len(b.Edits), Batch: encoded}
	own, reserved := b.First.Origin.Member() == g.r.opts.Member, roster.Reserved(b.Edits[0].Key)
	entry.Binding = own && reserved && !b.Edits[0].LeavesNoRecord()
	if !own && !reserved {
		g.othersWrote = true
	}
	if idempotency != nil {
		entry.Note, entry.Sealed = idempotency.note, g.r.writer.sealed()
		if len(idempotency.id) > 0 {
			g.writes.SaveIdempotencyRecord(g.r.store.Idempotency.Era(), idempotency.id, entry.Note)
			g.slots = append(g.slots, g.r.touched.slot(string(idempotency.id)))
		}
	} else if g.r.writer.forgot(b.Last()) && !reserved { // a member makes those unasked
		g.writes.DoubtIdempotency()
	}
	for i := range b.Edits {
		if !reserved || !b.Edits[i].LeavesNoRecord() {
			g.record(&b, i)
			g.r.conflicts.suspects.notice(&b.Edits[i], b.Time)
		} else if retirement, retires := b.Retirement(i); retires {
			g.writes.Retire(retirement)
			g.retires = append(g.retires, retirement)
		}
	}
	g.r.history.Clock[b.First.Origin] = b.Last().Counter
	head := g.r.heads.extend(b)
	g.writes.RaiseClock(head, len(b.Edits), b.Life())
	if idempotency != nil && !strings.HasPrefix(b.Edits[0].Key, causal.OriginPrefix) { // a client can have seen nothing of those
		g.mark = head
		g.writes.SetMark(head)
	}
	g.entries = append(g.entries, entry)
	g.bytes += len(encoded)
}

// record appends the merge operand of a batch's i-th edit. It reads nothing.
func (g *group) record(b *causal.Batch, i int) {
	e, dot := &b.Edits[i], b.Dot(i)
	b.ChangeInto(&g.change, i)
	if g.change.Removes = g.r.removals.sift(e.Key, g.change.Removes); !g.change.Empty() {
		g.writes.Change(e.Key, g.change)
	}
	g.r.documents.notice(dot, e)
	if e.Tombstone {
		g.writes.Enqueue(dot, e.Key)
		g.r.tombstones.stale.Store(true)
	}
	for _, a := range e.Awaits {
		if a.Effect == causal.DropsTombstone {
			g.writes.Dequeue(a.Dot)
			g.r.tombstones.stale.Store(true)
		}
	}
	g.slots = append(g.slots, g.r.touched.slot(e.Key))
	if roster.Reserved(e.Key) && !strings.HasPrefix(e.Key, roster.EdgePrefix) {
		g.roster = true
		g.r.membership.NoteEdit(e)
		g.writes.SetRosterDigest(0)
	}
}

// replay adds an entry that is already in the log, and whose batch is b.
func (g *group) replay(e wal.Entry, b causal.Batch) (err error) {
	var note *idempotencyRecord
	if len(e.Note) > 0 {
		note, err = parseIdempotencyRecord(e.Note)
	}
	readiness := g.r.history.Readiness(b)
	if readiness != causal.Duplicate && g.r.origins.Lost() { // it may follow edits that the store has, and cannot name
		readiness = causal.Ready
	}
	if err != nil || readiness != causal.Ready {
		return fmt.Errorf("entry %d does not follow from the store: %w", e.Position, disk.ErrDamaged)
	}
	g.add(b, e.Batch, note)
	return nil
}

// detach gives the log copies of the batches.
func (g *group) detach() {
	for i := range g.entries {
		g.entries[i].Batch = bytes.Clone(g.entries[i].Batch)
	}
}

// commit appends the group to the log and applies it to the store. It returns
// the position that must be synced before any of it is shown.
func (g *group) commit() (position uint64) {
	if g.roster {
		g.r.membership.rosterEdits.Add(1) // before the clock says so
	}
	g.r.mu.Lock()
	position = g.r.log.Append(g.entries...)
	g.publish()
	g.r.mu.Unlock()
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
		g.r.clock.raise(g.entries[i].Last())
	}
}

func (g *group) apply(position uint64) {
	r := g.r
	r.feed.showing.Store(position)
	for _, slot := range g.slots {
		slot.Store(position) // before a reader can see the change
	}
	g.writes.Commit(position)
	if g.mark.Counter > 0 {
		r.marks.add(g.mark, position) // after the store can judge it
	}
	if len(g.retires) > 0 {
		r.origins.noteStable(g.retires)
	}
	if g.othersWrote {
		r.baselines.othersWrote.Store(true)
	}
	r.applied.Store(position)
	r.progressed.Send()
}
