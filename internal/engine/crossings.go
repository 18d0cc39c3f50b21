package engine

import (
	"iter"
	"slices"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
)

// An edit names the versions that it drops by dot. If the dot's origin has forked, the edit can cross from one branch
// to the other, and drop a write that its author never saw. The edit also names the stamp of the version that it
// meant, so the replica where the two meet can tell. Looking costs a read, so a replica looks only in origins that it
// knows to have forked:
//   - in its log, for the crossings that came before it found the fork; and
//   - in its store, before it applies each later edit.
//
// Either way the write goes into an escrow, so that a salvage lists it. See journal/escrow.md.

// A CrossedWrite is a write that an edit has dropped, although that edit meant another under the same dot.
type CrossedWrite struct {
	causal.Dropped
	Key, Value []byte // the value is in its envelope
}

// dropsIn yields the versions of some origins that a batch of another origin drops, by the index of the edit.
func dropsIn(b *causal.Batch, origins []causal.Origin) iter.Seq2[int, causal.Dropped] {
	return func(yield func(int, causal.Dropped) bool) {
		for i := range b.Edits {
			for _, a := range b.Edits[i].Awaits {
				foreign := a.Dot.Origin != b.First.Origin && slices.Contains(origins, a.Dot.Origin)
				if foreign && a.Dropped() && !roster.Reserved(b.Edits[i].Key) &&
					!yield(i, causal.Dropped{Dot: a.Dot, Stamp: a.Stamp}) {
					return
				}
			}
		}
	}
}

// heedCrossings comes before a peer's batch is applied. It keeps in escrow the writes that the batch would drop in
// place of others.
func (d *delivery) heedCrossings(b *causal.Batch) {
	if !d.eng.heads.anyFork.Load() {
		return
	}
	for i, meant := range dropsIn(b, d.eng.heads.forked()) {
		if d.commit(); d.err != nil { // the write may be in this very group
			return
		}
		crossed, err := d.eng.holdsOtherWrite(b.Edits[i].Key, meant)
		if crossed {
			d.err = d.eng.escrowUnlessDamaged(d.ctx, Escrow{Suspect: causal.DotSet{causal.Only(meant.Dot)}})
		} else if err != nil && !store.IsHole(err) { // what damage hides cannot be kept
			d.err = d.eng.Explain(err)
		}
	}
}

// holdsOtherWrite reports whether a key has a value under a version's dot, with another stamp.
func (eng *Engine) holdsOtherWrite(key string, meant causal.Dropped) (bool, error) {
	record, err := eng.store.Read(key)
	if err != nil {
		return false, err
	}
	defer record.Close()
	versions := record.Cursor()
	for v := range versions.All() {
		if v.Dot == meant.Dot {
			return !v.Tombstone && v.Time != meant.Stamp, nil
		}
	}
	return false, versions.Err()
}

// escrowLoggedCrossings keeps in escrow the writes of an origin that the log shows to have been dropped in place of
// others. The caller must have entered the engine, and heedCrossings must know of the fork already.
func (eng *Engine) escrowLoggedCrossings(origin causal.Origin) error {
	if err := eng.Barrier(eng.ctx); err != nil { // for a delivery that began before the fork was known
		return err
	}
	type version struct {
		key string
		dot causal.Dot
	}
	meant := map[version][]int64{} // the stamps
	err := eng.eachLoggedBatch(func(b *causal.Batch) {
		for i, dropped := range dropsIn(b, []causal.Origin{origin}) {
			v := version{b.Edits[i].Key, dropped.Dot}
			meant[v] = append(meant[v], dropped.Stamp)
		}
	})
	if err != nil || len(meant) == 0 {
		return err
	}
	var terms Escrow
	err = eng.eachLoggedBatch(func(b *causal.Batch) {
		for i, e := range b.Edits {
			v := version{e.Key, b.Dot(i)}
			if !e.Tombstone && !e.Versionless && slices.ContainsFunc(meant[v], func(s int64) bool { return s != b.Time }) {
				write := causal.Dropped{Dot: v.dot, Stamp: b.Time}
				terms.Crossed = append(terms.Crossed, CrossedWrite{write, []byte(e.Key), slices.Clone(e.Value)})
				delete(meant, v) // a pass may give an entry twice
			}
		}
	})
	if len(terms.Crossed) == 0 {
		return err
	}
	return eng.KeepInEscrow(eng.ctx, terms)
}

// eachLoggedBatch visits the batches that the log can read. Some may come twice.
func (eng *Engine) eachLoggedBatch(visit func(*causal.Batch)) error {
	var task budget.Task
	for entries, err := range eng.log.Pass(eng.log.Oldest) {
		if task.Yield(eng.ctx); err != nil || eng.ctx.Err() != nil {
			return eng.Explain(err)
		}
		for _, e := range entries {
			if b, err := causal.ParseBatch(e.Batch); !e.Hole() && err == nil {
				visit(&b)
			}
		}
	}
	return nil
}
