package causaltest

import (
	"maps"
	"math"
	"slices"

	"depotledger.example/depot/internal/causal"
)

// An incoming state delta is staged a key at a time. Its asker goes on writing, compacting, and delivering the edits
// that the snapshot does not cover (R8).
type incoming struct {
	snapshot *Depot
	asked    causal.Cover
	full     bool
	// pieceVersions is how many versions of a record are sent at a time.
	pieceVersions int
	// through is the last key that has been staged.
	through string
	staged  map[string][]causal.Change
}

// Join takes a state delta from sender.
func (d *Depot) Join(sender *Depot) { d.JoinInPieces(sender, math.MaxInt) }

// JoinInPieces is Join with each record sent so many versions at a time, and each piece stored as a change of its own.
func (d *Depot) JoinInPieces(sender *Depot, versions int) {
	d.ask(sender, d.Clock, versions)
	d.install()
}

// ask begins a state delta. The depot asked for it with a clock that may be older than its present one.
func (d *Depot) ask(sender *Depot, asked causal.Clock, pieceVersions int) {
	d.incoming = &incoming{
		snapshot: sender.Clone(), asked: causal.Cover{Clock: asked.Clone()}, full: !asked.CoversAll(sender.Watermark),
		pieceVersions: pieceVersions, staged: map[string][]causal.Change{},
	}
}

// holdsBack reports whether a batch must not be delivered, because the incoming state delta brings its edits.
func (d *Depot) holdsBack(b causal.Batch) bool {
	return d.incoming != nil && d.incoming.snapshot.Covers(b.First)
}

// stageNext stages the next key, and reports whether there was one.
func (d *Depot) stageNext() bool {
	in := d.incoming
	keys := slices.Concat(slices.Collect(maps.Keys(d.stacks)), slices.Collect(maps.Keys(in.snapshot.stacks)))
	if keys = slices.DeleteFunc(keys, func(key string) bool { return key <= in.through }); len(keys) == 0 {
		return false
	}
	in.through = slices.Min(keys)
	in.staged[in.through] = d.joined(in.through)
	return true
}

// joined returns the changes that the incoming state delta makes to a record, as that now is (R7).
func (d *Depot) joined(key string) (changes []causal.Change) {
	in, sender := d.incoming, d.incoming.snapshot
	record := sender.Record(key)
	lacked := func(v causal.Version) bool { return !in.asked.Covers(v.Dot) }
	if !in.full && !slices.ContainsFunc(record.Versions, lacked) && !record.HasSumBeyond(in.asked.Covers) {
		return nil
	}
	own, offered := d.Frontier(), sender.Frontier()
	ended := func(o causal.Origin) bool { return own.HasEnded(o) || offered.HasEnded(o) }
	delta, held := causal.NewDelta(key, record, in.asked), d.Record(key).Versions
	delta.Header = delta.Reconciled(d.Record(key).Sums, d.Cover, sender.Cover, ended)
	for rest := record.Versions; len(rest) > in.pieceVersions; rest = rest[in.pieceVersions:] {
		piece, last, n := causal.Delta{}, rest[in.pieceVersions-1].Dot, 0
		for n < len(held) && held[n].Dot.Compare(last) <= 0 {
			n++
		}
		piece, delta = delta.SplitAfter(last)
		changes = append(changes, sent(piece, sender).Join(causal.Record{Versions: held[:n]}, d.Cover, sender.Cover))
		held = held[n:]
	}
	return append(changes, sent(delta, sender).Join(causal.Record{Versions: held}, d.Cover, sender.Cover))
}

// install stages the rest of the incoming state delta, and makes it part of the depot in one step (R9).
func (d *Depot) install() {
	for d.stageNext() {
	}
	before, sender := d.Frontier(), d.incoming.snapshot
	for key, changes := range d.incoming.staged {
		for _, c := range changes {
			d.push(key, c, before)
		}
	}
	for _, b := range sender.baselines {
		if !d.Covers(b.Name.Dot) {
			d.baselines = append(d.baselines, b)
		}
	}
	d.retirements = d.retirements.With(sender.retirements.Select(func(by causal.Dot) bool { return !d.Covers(by) })...)
	for o, life := range sender.lives {
		d.lives.Extend(o, life)
	}
	d.Clock.Join(sender.Clock)
	d.Watermark.Join(sender.Watermark)
	d.incoming = nil
}

// sent returns a delta as it arrives.
func sent(d causal.Delta, sender *Depot) (arrived causal.Delta) {
	w := causal.ColumnWriter{Origins: sender.Clock.Origins()}
	w.Add(d)
	if err := w.Each(w.Origins, func(d *causal.Delta) error { arrived = *d; return nil }); err != nil {
		panic(err)
	}
	return arrived
}

// transfer takes the next step of a depot's state delta, or begins one. Some are over in one step.
func (w *World) transfer(d, peer *Depot) {
	switch {
	case d.incoming == nil:
		asked := d.Clock.Clone()
		if w.oneIn(4) { // edits go on arriving while the snapshot is taken
			w.replay(d, w.depots[w.IntN(len(w.depots))], 1+w.IntN(w.burst))
		}
		d.ask(peer, asked, []int{1, 2, math.MaxInt}[w.IntN(3)])
		if w.log(d, "asks %s with %v for a state delta to %v", peer.Origin, asked, peer.Clock); w.slowDeltas {
			d.stageNext()
			return
		}
	case w.oneIn(2) && d.stageNext():
		w.log(d, "stages %s", d.incoming.through)
		return
	}
	d.install()
	w.log(d, "installs its state delta, to %v", d.Clock)
}
