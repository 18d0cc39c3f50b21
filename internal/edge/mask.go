package edge

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// A mask is what had gone from a record before the members lost edits. It keeps that from clients while lost writes are made again.
//
// An operation names only the versions that its client saw, and relies on those having removed their own ancestors. If one was
// another edge's write and is lost, its ancestors are back in the view until that edge sends it again. The home waits for that
// before it makes the operation. This edge shows the operation all along, so it masks the record until the operation is made.
//
// A mask changes only what clients are shown. It is in no overlay and no push.
type mask struct {
	bans    causal.Bans // by name, and only where such an operation replaces what it saw
	offsets causal.Counts
}

func (m mask) encode() []byte {
	return encodeRecord(causal.Record{Header: causal.Header{Bans: m.bans, Offsets: m.offsets}})
}

// readMask returns one that hides nothing if the key has none.
func (st *state) readMask(tree reader, key string) (mask, error) {
	if len(st.MaskedUntil) == 0 {
		return mask{}, nil
	}
	data, err := tree.Get(maskTable.key(key))
	if err != nil {
		return mask{}, err
	}
	r, err := parseRecord(data)
	return mask{r.Bans, r.Offsets}, err
}

// over returns a row less what the mask hides, and reports whether that may be anything. It leaves r as it is.
func (m mask) over(r row) (_ row, hides bool) {
	var bans causal.Bans
	for _, ban := range m.bans {
		if chosen := namesOf(r.record, ban.Has); len(chosen) > 0 {
			bans = append(bans, causal.Ban{Scope: ban.Scope, Selection: causal.Selection{Dots: chosen}})
		}
	}
	offsets := m.offsets.Keep(func(c causal.Count) bool {
		return !r.record.Offsets.Covers(c) && r.record.Sums.Find(c.Path, c.Dot.Origin).Dot.Counter > 0
	})
	if len(bans)+len(offsets) == 0 {
		return r, false
	}
	r.record = wire.Change{Change: causal.Change{Header: causal.Header{Bans: bans, Offsets: offsets}}}.Apply(r.record)
	if document.IsKey(r.key) { // no context may name a version of which nothing shows
		r.record.Versions = slices.DeleteFunc(r.record.Versions, func(v causal.Version) bool {
			cut, _ := document.Relayed{}.Cut(v, r.record.Bans, false, "") // the merge reports one that cannot be parsed
			return cut == causal.CutAll
		})
	}
	return r, true
}

// rowOf returns a key as clients are shown it.
func (st *state) rowOf(tree reader, key string, l layers) (row, error) {
	m, err := st.readMask(tree, key)
	r, _ := m.over(row{key, l.shown})
	return r, err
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
	reaches, until := map[string]*reach{}, causal.Clock{}
	earlier := causal.Clock{} // the lost operations of this edge so far
	until.Join(l.before.MaskedUntil)
	for op, err := range operations(l.e.db.Tree, l.after.outbox) {
		if err != nil && !isHole(err) {
			return err
		} else if !l.after.outbox.pending(op.label) {
			continue
		}
		wasMade := !l.before.outbox.pending(op.label)
		for _, w := range op.Writes {
			others := slices.DeleteFunc(w.Names(), func(name causal.Dot) bool { return !wire.IsLabel(name) || l.after.outbox.holds(name) })
			if len(others) == 0 || !l.before.Installed.Hold(w.Key) || l.inHole(w.Key) {
				continue
			}
			next, err := l.read(w.Key)
			if err != nil {
				return err
			}
			next, waits := byName(next), false
			for _, name := range others {
				if waits = waits || find(next, name) == nil; wasMade {
					l.labels.Raise(name)
				}
			}
			if waits {
				until.Raise(op.label)
				reaches[w.Key] = cmp.Or(reaches[w.Key], new(reach))
				if err := l.extend(reaches[w.Key], w, earlier); err != nil {
					return err
				}
			}
		}
		if wasMade {
			earlier.Raise(op.label)
		}
	}
	maps.DeleteFunc(l.labels, func(id causal.Origin, _ uint64) bool { return l.after.outbox[id].last > 0 }) // a reach has those
	for key, r := range reaches {
		m, err := l.maskOf(key, *r)
		if err != nil {
			return err
		}
		b.Put(maskTable.key(key), m.encode())
	}
	l.after.MaskedUntil = until
	return nil
}

// A reach is what the waiting writes of one key can replace. A mask hides nothing else.
type reach struct {
	scopes  map[causal.Scope]causal.Clock // this edge's lost operations before the last such write of each
	offsets causal.Counts                 // the old view's, within those
}

func (l loss) extend(r *reach, w wire.Write, earlier causal.Clock) error {
	effect, err := w.Effect()
	if err != nil {
		return err
	} else if earlier = earlier.Clone(); r.scopes == nil {
		r.scopes = map[causal.Scope]causal.Clock{}
	}
	for _, scope := range effect.Scopes() {
		r.scopes[scope] = earlier
	}
	view, err := readView(l.e.db.Tree, w.Key)
	if len(view.Offsets) > 0 {
		r.offsets = r.offsets.Join(effect.Within(view.Offsets))
	}
	return err
}

// maskOf returns what has gone from a record of the view within a reach, with whatever an earlier loss has masked.
func (l loss) maskOf(key string, r reach) (mask, error) {
	m, maskErr := l.before.readMask(l.e.db.Tree, key)
	view, viewErr := readView(l.e.db.Tree, key)
	next, err := l.read(key)
	if err = errors.Join(maskErr, viewErr, err); err != nil {
		return mask{}, err
	}
	had, live := namesOf(next, l.viewHasHad), namesOf(view, func(*causal.Version) bool { return true })
	for scope, earlier := range r.scopes {
		names := slices.Clone(had)
		for _, label := range slices.Concat(l.labels.Dots(), earlier.Dots()) {
			names = append(names, causal.UpTo(label))
		}
		if gone := causal.NewDotSet(names...).Without(live); len(gone) > 0 {
			m.bans = m.bans.Union(causal.Bans{{Scope: scope, Selection: causal.Selection{Dots: gone}}})
		}
	}
	m.offsets = m.offsets.Join(r.offsets)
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
		_, hides := m.over(row{string(key), l.shown})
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
