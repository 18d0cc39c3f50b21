package edge

import (
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// A mask is what had gone from a record before the members lost edits. It keeps that from clients while lost writes are made again.
//
// An operation names only the versions that its client saw, and relies on those having removed their own ancestors. If one was
// another edge's write and is lost, its ancestors are back in the view until that edge sends it again. The home waits for that
// before it makes the operation. This edge shows the operation all along, so it masks the record until the operation is made.
//
// A mask changes only what clients are shown. It is in no overlay and no push, so it cannot remove anything from the cluster.
type mask struct {
	gone    causal.DotSet       // names
	cuts    []causal.VersionCut // by name, in order
	offsets causal.Counts
}

func (m mask) encode() []byte {
	return causal.Change{Cuts: m.cuts, Header: causal.Header{Offsets: m.offsets}}.Append(causal.Context{Seen: m.gone}.Append(nil))
}

// readMask returns one that hides nothing if the key has none.
func (st *state) readMask(tree reader, key string) (mask, error) {
	if len(st.MaskedUntil) == 0 {
		return mask{}, nil
	}
	data, err := tree.Get(maskTable.key(key))
	if len(data) == 0 {
		return mask{}, err
	}
	r := codec.NewReader(data)
	gone := causal.ReadContext(r).Seen
	if r.Failed() {
		return mask{}, codec.ErrMalformed
	}
	rest, err := new(causal.Parser).Change(r.Rest())
	return mask{gone, rest.Cuts, rest.Offsets}, err
}

// over returns a record that is known by name, less what the mask hides, and reports whether that is anything. It leaves r as it is.
func (m mask) over(r causal.Record) (_ causal.Record, hides bool) {
	if len(m.gone)+len(m.cuts)+len(m.offsets) == 0 {
		return r, false
	}
	versions := len(r.Versions)
	r.Versions = slices.Clone(r.Versions)
	for _, cut := range m.cuts {
		if v := find(r, cut.Dot); v != nil && v.Cut.With(cut.Cut) != v.Cut {
			v.Apply(cut.Cut)
			hides = true
		}
	}
	r.Versions = slices.DeleteFunc(r.Versions, func(v causal.Version) bool { return v.Tombstone || m.gone.Has(v.Dot) })
	offsets := m.offsets.Keep(func(c causal.Count) bool {
		return !r.Offsets.Covers(c) && r.Sums.Find(c.Path, c.Dot.Origin).Dot.Counter > 0
	})
	r.Offsets = r.Offsets.Join(offsets)
	return r, hides || len(r.Versions) < versions || len(offsets) > 0
}

// rowOf returns a key as clients are shown it.
func (st *state) rowOf(tree reader, key string, l layers) (row, error) {
	m, err := st.readMask(tree, key)
	record, _ := m.over(l.shown)
	return row{key, record}, err
}

// readRow needs the tree and the state to be of one moment.
func (st *state) readRow(tree reader, key string) (row, error) {
	l, err := readLayers(tree, st.outbox, key)
	if err != nil {
		return row{}, err
	}
	return st.rowOf(tree, key, l)
}

// lostLabels returns each stream's last label among the view's versions whose dots a new clock does not cover.
// Only a record that the comparison has staged can have one that is lost.
func (c *comparison) lostLabels(clock causal.Clock) (causal.Clock, error) {
	labels := causal.Clock{}
	err := each(c.staged, viewTable.all(), func(key, _ []byte) error {
		before, err := readView(c.e.db.Tree, string(key))
		if err != nil && !isHole(err) {
			return err
		}
		for v := range before.All() {
			if wire.IsLabel(v.Name()) && !clock.Covers(v.Dot) {
				labels.Raise(v.Name())
			}
		}
		return c.ctx.Err()
	})
	return labels, err
}

// A loss is an install that takes the view back, just before that is made.
type loss struct {
	*comparison
	before, after *state
	clock         causal.Clock // the view's next
	// labels covers only writes whose makings the view has had. A stream is made in order, so one label stands for all the earlier.
	labels causal.Clock
}

// addMasks has b mask each record in which a pending operation replaces a missing write of another edge. It needs the write lock.
func (l loss) addMasks(b *db.Batch) error {
	keys, until := map[string]bool{}, causal.Clock{}
	until.Join(l.before.MaskedUntil)
	for op, err := range operations(l.e.db.Tree, l.after.outbox) {
		if err != nil && !isHole(err) {
			return err
		} else if !l.after.outbox.pending(op.label) {
			continue
		}
		wasMade := !l.before.outbox.pending(op.label)
		if wasMade {
			l.labels.Raise(op.label)
		}
		for _, w := range op.Writes {
			others := slices.DeleteFunc(w.Names(), func(name causal.Dot) bool { return !wire.IsLabel(name) || l.after.outbox.holds(name) })
			if len(others) == 0 || !l.before.Installed.Hold(w.Key) || l.inHole(w.Key) {
				continue
			}
			next, err := l.read(w.Key)
			if err != nil {
				return err
			}
			next = byName(next)
			for _, name := range others {
				if wasMade {
					l.labels.Raise(name)
				}
				if find(next, name) == nil {
					keys[w.Key] = true
					until.Raise(op.label)
				}
			}
		}
	}
	for key := range keys {
		m, err := l.maskOf(key)
		if err != nil {
			return err
		}
		b.Put(maskTable.key(key), m.encode())
	}
	l.after.MaskedUntil = until
	return nil
}

// maskOf returns what has gone from a record of the view, with whatever an earlier loss has masked.
func (l loss) maskOf(key string) (mask, error) {
	m, maskErr := l.before.readMask(l.e.db.Tree, key)
	view, viewErr := readView(l.e.db.Tree, key)
	next, err := l.read(key)
	if err = errors.Join(maskErr, viewErr, err); err != nil {
		return mask{}, err
	}
	had := namesOf(next, l.viewHasHad)
	for _, label := range l.labels.Dots() {
		had = append(had, causal.UpTo(label))
	}
	var cuts []causal.VersionCut
	for _, v := range byName(view).Versions {
		if v.Cut != "" {
			cuts = append(cuts, causal.VersionCut{Dot: v.Dot, Cut: v.Cut})
		}
	}
	m.gone = m.gone.Union(causal.NewDotSet(had...).Without(namesOf(view, func(*causal.Version) bool { return true })))
	m.cuts, m.offsets = causal.Change{Cuts: m.cuts}.Then(causal.Change{Cuts: cuts}).Cuts, m.offsets.Join(view.Offsets)
	return m, nil
}

// viewHasHad reports whether a version's edit had reached the view before the loss.
// Neither clock has an origin that was retired before the edge heard of it, so there only the version's time can tell.
func (l loss) viewHasHad(v *causal.Version) bool {
	return l.e.clock.Covers(v.Dot) || !l.clock.Covers(v.Dot) && v.Time < l.before.cursor.current.UnixMilli()
}

// liftMasks ends them all, once their operations are made or their table is damaged. It needs the write lock.
//
// What a mask still hides by then was removed by an edit that has not come back. The edge then goes back a second time,
// and refuses earlier sessions as it did the first.
func (e *Edge) liftMasks(ctx context.Context) error {
	st := e.state.Load()
	if len(st.MaskedUntil) == 0 || slices.ContainsFunc(st.MaskedUntil.Dots(), st.outbox.pending) && len(maskTable.holes(e.db.Tree)) == 0 {
		return nil
	}
	b, next := new(db.Batch), *st
	err := each(e.db.Tree, maskTable.all(), func(key, _ []byte) error {
		m, maskErr := st.readMask(e.db.Tree, string(key))
		l, err := readLayers(e.db.Tree, st.outbox, string(key))
		_, hides := m.over(l.shown)
		b.Reset = b.Reset || hides
		return errors.Join(maskErr, err)
	})
	if err != nil && !isHole(err) {
		return err
	} else if b.Reset = b.Reset || err != nil; b.Reset {
		e.opts.Logger.Warn("values that lost edits had replaced are shown again, so earlier sessions are refused")
		next.LostBefore, next.floor = st.position+1, st.position+1
	}
	next.MaskedUntil = nil
	next.meta.save(b)
	if err := e.commit(ctx, b, next); err != nil {
		return err
	}
	return e.clearLiftedMasks()
}

// clearLiftedMasks deletes those that no read uses any more, which a crash may have left. It needs the write lock.
func (e *Edge) clearLiftedMasks() error {
	if len(e.state.Load().MaskedUntil) > 0 {
		return nil
	}
	return e.clearTable(maskTable)
}
