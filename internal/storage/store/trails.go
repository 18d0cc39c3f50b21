package store

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
)

const (
	// trailBytesMax is the size at which a trail is written out, and another begun.
	trailBytesMax = 1 << 10
	// The table keeps at least trailEras whole eras, each of so many positions in the log: some 750 MB, without notes.
	// New trails all go to the last era, so compactions seldom copy the others.
	trailEras, trailEraPositions = 8, 1 << 24
	// lastingEra never expires. It has the last digest of each retired origin, as a trail of one edit.
	lastingEra = math.MaxUint64
)

// Trails keeps the digest after every batch, whatever the log drops (R15), and the stamps of the log's positions. A trail that is
// damaged or too old is simply missing, so a reader must not take silence for agreement.
type Trails struct {
	s *Store
	// open has the trails that are not in the tree yet. It needs the store's mu, and each flush empties it.
	open map[causal.Origin]*causal.Trail
	// recentStamps is the end of ownLog's trail, where nearly every request's session is. It needs the store's mu.
	recentStamps []stampAt

	ages atomic.Pointer[ages]
	// heldBy is the last dot that Age has looked at, in heldEra.
	heldEra uint64
	heldBy  causal.Dot
}

func trailKey(era uint64, last causal.Dot) []byte {
	return codec.AppendFixed(codec.AppendFixed(numberKey(tableTrails, era), uint64(last.Origin)), last.Counter)
}

func trailEntry(era uint64, t causal.Trail) sstable.Entry {
	return sstable.Entry{Key: trailKey(era, causal.Dot{Origin: t.Origin, Counter: t.Last}), Value: t.Append(nil), Whole: true}
}

// KeepEnd keeps for good the head at which an origin was retired, so that a disk which ends there can always be compared.
func (b *Batch) KeepEnd(end causal.Head) { b.entries = appendEnd(b.entries, end) }

func appendEnd(entries []sstable.Entry, end causal.Head) []sstable.Entry {
	if end.Digest == 0 {
		return entries
	}
	trail := causal.NewTrail(causal.Dot{Origin: end.Origin, Counter: end.Counter - 1})
	trail.Extend(end, nil)
	return append(entries, trailEntry(lastingEra, trail))
}

// leftBehind reports whether a trail is an end that release 1.0 may have left under its old name, since that knows nothing of lastingEra.
func (t *Trails) leftBehind(era uint64, trail causal.Trail) bool {
	if era != lastingEra {
		return false
	}
	end, found := trail.Reaching(trail.Last)
	return found && !end.Digest.IsHash() && t.s.Forks().Doubles(end.Dot)
}

// extend takes in a batch. It needs the store's mu.
func (t *Trails) extend(h batchEnd) {
	trail := t.open[h.Origin]
	if trail == nil && h.Digest == 0 && len(h.note) == 0 {
		return // it would say nothing
	} else if trail == nil {
		trail = new(causal.NewTrail(causal.Dot{Origin: h.Origin, Counter: h.Counter - uint64(h.edits)}))
		t.open[h.Origin] = trail
	} else if len(trail.Batches) >= trailBytesMax {
		t.s.tree.Apply([]sstable.Entry{trailEntry(t.era(), *trail)})
		trail.After, trail.Batches = trail.Last, trail.Batches[:0]
	}
	trail.Extend(h.Head, h.note)
}

// writeOut puts the open trails in the memtable. It needs the store's mu.
func (t *Trails) writeOut() {
	var entries []sstable.Entry
	for _, o := range slices.Sorted(maps.Keys(t.open)) {
		entries = append(entries, trailEntry(t.era(), *t.open[o]))
	}
	if clear(t.open); len(entries) > 0 {
		t.s.tree.Apply(entries)
	}
}

// Recent returns a copy of an origin's latest trail, which may be empty. It reads no file.
func (t *Trails) Recent(o causal.Origin) (trail causal.Trail) {
	t.s.mu.Lock()
	defer t.s.mu.Unlock()
	t.s.heads.drain()
	if open := t.open[o]; open != nil {
		trail = *open
		trail.Batches = bytes.Clone(trail.Batches)
	}
	return trail
}

// From visits the trails that reach a dot or go beyond it, in order, until visit returns false. There may be gaps between them.
func (t *Trails) From(d causal.Dot, visit func(causal.Trail) bool) error {
	return t.from(t.eras, d, visit)
}

// ShortFrom is From without the long trails.
func (t *Trails) ShortFrom(d causal.Dot, visit func(causal.Trail) bool) error {
	return t.from(t.shortEras, d, visit)
}

func (t *Trails) from(eras func() []uint64, d causal.Dot, visit func(causal.Trail) bool) error {
	recent, more := t.Recent(d.Origin), true
	if recent.Last == 0 || d.Counter <= recent.After {
		var reached uint64
		err := t.stored(eras(), d, func(era uint64, trail causal.Trail) bool {
			repeats := trail.Last <= reached || era == lastingEra && recent.Last > 0 && trail.Last > recent.After
			if trail = t.believed(trail); trail.Last >= max(d.Counter, trail.After+1) && !repeats {
				more, reached = visit(trail), trail.Last
			}
			return more
		})
		if err != nil {
			return err
		}
	}
	if more && recent.Last >= max(d.Counter, 1) {
		visit(recent)
	}
	return nil
}

// Reaching returns the end of the batch that has a dot, if a trail that can be read has it.
func (t *Trails) Reaching(d causal.Dot) (end causal.Head, found bool) {
	_ = t.From(d, func(trail causal.Trail) bool {
		end, found = trail.Reaching(d.Counter)
		return false
	})
	return end, found
}

// ReachingEach is Reaching for many dots, which may be one for every origin. It leaves out those that no trail has.
// It walks each era at most once, from the latest, where nearly all are, and takes turns with live work.
func (t *Trails) ReachingEach(dots []causal.Dot) map[causal.Dot]causal.Head {
	var task budget.Task
	ends := make(map[causal.Dot]causal.Head, len(dots))
	has := func(trail causal.Trail, d causal.Dot) bool {
		end, found := trail.Reaching(d.Counter)
		if found {
			ends[d] = end
		}
		task.Yield(context.Background())
		return found
	}
	// The open trails come first, since a flush may move them into the tree.
	dots = slices.DeleteFunc(slices.SortedFunc(slices.Values(dots), causal.Dot.Compare), func(d causal.Dot) bool { return has(t.Recent(d.Origin), d) })
	for _, era := range slices.Backward(append([]uint64{lastingEra}, t.eras()...)) {
		if len(dots) == 0 {
			break
		}
		var trail causal.Trail
		w := lenientWalk(t.s.tree)
		dots = slices.DeleteFunc(dots, func(d causal.Dot) bool {
			if trail.Origin != d.Origin || trail.Last < d.Counter { // the walk cannot go back to the one that it stands at
				trail = firstTrail(w, era, d)
			}
			return !t.leftBehind(era, trail) && has(t.believed(trail), d)
		})
		_ = w.Close() // what cannot be read is missing
	}
	return ends
}

// firstTrail moves a walk to an era's first trail that reaches a dot or goes beyond it. It is empty if there is none.
func firstTrail(w *lsm.Walk, era uint64, d causal.Dot) causal.Trail {
	for seekTrails(w, era, d); w.Valid(); w.Next() {
		if trail, ok := parseTrail(w.Value()); ok {
			return trail
		}
	}
	return causal.Trail{}
}

func seekTrails(w *lsm.Walk, era uint64, d causal.Dot) {
	w.Seek(trailKey(era, d), trailKey(era, causal.Dot{Origin: d.Origin + 1}))
}

// stored is From for those in the tree, each with its era.
func (t *Trails) stored(eras []uint64, d causal.Dot, visit func(era uint64, _ causal.Trail) bool) error {
	w := lenientWalk(t.s.tree)
	for i, era := range append(eras, lastingEra) {
		if i > 0 && era < eras[i-1] { // a walk cannot go back from the long trails
			if err := w.Close(); err != nil {
				return err
			}
			w = lenientWalk(t.s.tree)
		}
		for seekTrails(w, era, d); w.Valid(); w.Next() {
			if trail, ok := parseTrail(w.Value()); ok && !t.leftBehind(era, trail) && !visit(era, trail) {
				return w.Close()
			}
		}
	}
	return w.Close()
}

func parseTrail(value []byte) (causal.Trail, bool) {
	r := codec.NewReader(bytes.Clone(value))
	trail := causal.ReadTrail(r)
	return trail, r.Done() == nil
}

// Between returns a snapshot's trails for a state delta from one clock to another. If those take more than so
// many bytes, each origin has an equal share, for the end of its gap. Digests have the first claim on that, and then the latest notes.
func (t *Trails) Between(from, to causal.Clock, bytesMax int) (trails []causal.Trail, err error) {
	var task budget.Task
	gap := to.Beyond(from)
	for i, o := range gap.Origins() {
		share := max(bytesMax, 0) / (len(gap) - i)
		start := max(from[o], gap[o]-min(gap[o], uint64(share)/causal.TrailBatchBytes), 1)
		noted, used := len(trails), 0 // the first that still has its notes
		err = cmp.Or(err, t.From(causal.Dot{Origin: o, Counter: start}, func(trail causal.Trail) bool {
			if _, trail = trail.Split(start - 1); trail.Last > trail.After { // it begins with the asker's head, to be compared
				trails, used = append(trails, trail), used+len(trail.Batches)
			}
			for ; used > share && noted < len(trails); noted++ {
				bare := trails[noted].WithoutNotes()
				used -= len(trails[noted].Batches) - len(bare.Batches)
				trails[noted] = bare
			}
			task.Yield(context.Background())
			return true
		}))
		bytesMax -= used
	}
	return trails, err
}

// taken returns the entries that add a state delta's trails, apart from what a clock has. It keeps the ends of the origins that it brings as retired.
func (t *Trails) taken(trails []causal.Trail, own, ended causal.Clock) (entries []sstable.Entry) {
	for _, trail := range trails {
		if end, _ := trail.Reaching(ended[trail.Origin]); end.Counter == ended[trail.Origin] {
			entries = appendEnd(entries, end)
		}
		if _, trail = trail.Split(own[trail.Origin]); trail.Last > trail.After {
			entries = append(entries, trailEntry(t.era(), trail))
		}
	}
	return entries
}

// renamed returns the entries that move a branch's trails to its new origin. All must have been written out.
func (t *Trails) renamed(f causal.Fork) (entries []sstable.Entry, err error) {
	err = t.stored(t.eras(), causal.Dot{Origin: f.Origin, Counter: f.Common + 1}, func(era uint64, trail causal.Trail) bool {
		shared, branch := trail.Split(f.Common)
		branch.Origin = f.As
		entries = append(entries, trailEntry(era, branch), sstable.Entry{Key: trailEntry(era, trail).Key, Whole: true})
		if shared.Last > shared.After {
			entries = append(entries, trailEntry(era, shared))
		}
		return true
	})
	return entries, err
}

// stage writes entries to a table at path, for an ingest.
func (t *Trails) stage(path string, entries []sstable.Entry) error {
	table, err := t.s.NewTable(path)
	if err != nil {
		return err
	}
	slices.SortFunc(entries, func(a, b sstable.Entry) int { return bytes.Compare(a.Key, b.Key) })
	for _, e := range slices.CompactFunc(entries, func(a, b sstable.Entry) bool { return bytes.Equal(a.Key, b.Key) }) {
		_ = table.writer.Add(e) // Close returns the first error
	}
	return table.Close()
}
