package store

import (
	"context"
	"errors"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// This file lets the trails be repaired from a peer's (R15). They are the same at every member that holds one branch.

// A Gap is some of an origin's batches that the store has had, and that no trail has.
type Gap struct {
	Origin      causal.Origin
	After, Last uint64
	// Anchor is the first head that is known from Last on. Whoever has been through that has the same trail up to it.
	// It has no digest if the origin has been retired, and then every member has one branch.
	Anchor causal.Head

	era uint64 // that keeps the origin's trails in order
}

// Append appends what a peer needs of g to b.
func (g Gap) Append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(g.Anchor.Append(b), g.After), g.Last)
}

// ReadGap reads what Gap.Append wrote.
func ReadGap(r *codec.Reader) Gap {
	g := Gap{Anchor: causal.ReadHead(r), After: r.Uint(), Last: r.Uint()}
	if g.Origin = g.Anchor.Origin; g.After >= g.Last || g.Last > g.Anchor.Counter {
		r.Fail()
	}
	return g
}

// Clip returns the part of a trail that is in g, which may be empty.
func (g Gap) Clip(t causal.Trail) causal.Trail {
	_, t = t.Split(g.After)
	if t, _ = t.Split(g.Last); t.Origin != g.Origin || t.After < g.After {
		return causal.Trail{}
	}
	return t
}

// Owed reports whether the trails may have gaps that have not been looked for since damage or a state delta left them.
func (t *Trails) Owed() (bool, error) {
	owed, err := t.s.getNumber([]byte{tableTrailsOwed})
	return owed != 0, err
}

// OweTrails sets what Trails.Owed reports.
func (b *Batch) OweTrails(owed bool) {
	var value []byte
	if owed {
		value = codec.AppendUint(nil, 1)
	}
	b.set([]byte{tableTrailsOwed}, value)
}

// Gaps returns what the trails lack of a clock's edits, be that lost or too old. It reads the whole table.
func (t *Trails) Gaps(ctx context.Context, task *budget.Task, of causal.Clock) (gaps []Gap, err error) {
	// These come first, since a flush may move the open trails into the tree.
	heads, open := map[causal.Origin]causal.Head{}, []causal.Trail{}
	for _, h := range t.s.Heads(of) {
		heads[h.Origin], open = h, append(open, t.Recent(h.Origin))
	}
	reached := causal.Clock{}
	note := func(era uint64, trail causal.Trail) bool {
		if after := reached[trail.Origin]; after < trail.After && trail.After <= of[trail.Origin] {
			anchor, _ := trail.Reaching(trail.After + 1)
			gaps = append(gaps, Gap{trail.Origin, after, trail.After, anchor, era})
		}
		reached.Raise(causal.Dot{Origin: trail.Origin, Counter: trail.Last})
		return true
	}
	if first, last := t.longEras(); first <= last {
		err = t.eachOf(ctx, first, last, task, note)
	}
	err = errors.Join(err, t.eachOf(ctx, t.firstEra(), firstLongEra-1, task, note))
	for _, trail := range open {
		note(t.era(), trail)
	}
	for _, last := range of.Dots() {
		if anchor := heads[last.Origin]; reached[last.Origin] < last.Counter {
			anchor.Dot = causal.Dot{Origin: last.Origin, Counter: max(anchor.Counter, last.Counter)}
			gaps = append(gaps, Gap{last.Origin, reached[last.Origin], last.Counter, anchor, t.era()})
		}
	}
	return gaps, err
}

// FillGap adds a trail that g has clipped. It returns what is left of g before the trail and after it, either of which may be empty.
func (b *Batch) FillGap(g Gap, trail causal.Trail) (before, beyond Gap) {
	e := trailEntry(g.era, trail)
	b.setOnce(e.Key, e.Value)
	if end, found := trail.Reaching(g.Anchor.Counter); found && g.Anchor.Digest == 0 { // of a retired origin
		b.KeepEnd(end)
	}
	before, beyond = g, g
	before.Last, beyond.After = trail.After, trail.Last
	return before, beyond
}

// believed returns a stored trail, or only its start while damage may have uncovered it as it was before a rename.
func (t *Trails) believed(trail causal.Trail) causal.Trail {
	if t.s.Holes().InTrails() {
		for _, f := range t.s.Forks() {
			if f.Origin == trail.Origin {
				trail, _ = trail.Split(f.Common)
			}
		}
	}
	return trail
}

// DropDoubted removes the trails that are not believed while there is a hole in them. A peer has the right ones.
func (t *Trails) DropDoubted() error {
	b := t.s.NewBatch()
	for _, f := range t.s.Forks() {
		err := t.stored(t.eras(), causal.Dot{Origin: f.Origin, Counter: f.Common + 1}, func(era uint64, trail causal.Trail) bool {
			b.setOnce(trailEntry(era, trail).Key, nil)
			if shared := t.believed(trail); shared.Last > shared.After {
				e := trailEntry(era, shared)
				b.setOnce(e.Key, e.Value)
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	b.Commit(0)
	return nil
}
