package edge

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// A change is usually stored as a merge operand, with no read. But every read of a key folds all its operands, so one change in
// foldEvery is chosen by lot to store the whole record. Past foldBytes the odds fall with the record's size, which bounds what is rewritten.
const foldEvery, foldBytes = 8, 4 << 10

// apply makes some changes part of the view, with their commit. It needs the write lock.
func (e *Edge) apply(ctx context.Context, changes wire.Changes, c wire.Commit) error {
	b, st := new(db.Batch), e.state.Load()
	next := *st
	if err := e.noteCommit(b, &next, c); err != nil {
		return err
	}
	var keys []string
	byKey, receipted := make(map[string]wire.Changes, len(changes)), !maps.Equal(st.outbox, next.outbox)
	for _, change := range changes {
		if byKey[change.Key] = append(byKey[change.Key], change); len(byKey[change.Key]) == 1 {
			keys = append(keys, change.Key)
		}
		for _, v := range change.Adds {
			c.Clock.Raise(v.Dot)
		}
	}
	for _, key := range keys {
		if e.storeChanges(b, key, byKey[key]); !receipted || !e.echoes(key, byKey[key], st.outbox, next.outbox) {
			b.Changed = append(b.Changed, key)
		}
		if st.LostBefore > 0 && len(next.outbox) > 0 && !next.Rebuilding && e.revives(key, byKey[key]) {
			next.Rebuilding = true
			next.meta.save(b)
		}
	}
	if receipted {
		e.noteEnded(b, keys, st.outbox, next.outbox)
	}
	raised := c.Clock.Beyond(e.clock)
	for o, n := range raised {
		b.Put(clockTable.origin(o), codec.AppendUint(nil, n))
	}
	err := e.db.Commit(ctx, b, func(position uint64) {
		e.clock.Join(raised)
		e.delivered.Add(uint64(len(changes)))
		e.publish(b, next, position)
	})
	if err != nil {
		return err
	}
	return e.rebuildOverlays()
}

// revives reports whether a key's changes may bring back a lost version that a pending operation replaces.
func (e *Edge) revives(key string, changes wire.Changes) bool {
	o, _ := readOverlay(e.db.Tree, key) // one that is damaged is rebuilt anyway
	return slices.ContainsFunc(changes, func(c wire.Change) bool {
		return slices.ContainsFunc(c.Adds, func(v causal.Version) bool { return o.absent.Covers(v.Name()) || o.absent.Covers(v.Name().Original()) })
	})
}

// storeChanges adds one key's changes to a batch.
func (e *Edge) storeChanges(b *db.Batch, key string, changes wire.Changes) {
	if slices.ContainsFunc(changes, wire.Change.Inherits) {
		view, _ := readView(e.db.Tree, key) // a record in a hole is sent again
		for i := range changes {
			changes[i] = changes[i].Inheriting(view)
			view = changes[i].Apply(view)
		}
	}
	if rand.N(foldEvery) < len(changes) {
		// A record that cannot be read is in a hole, which the next comparison repairs.
		if view, err := readView(e.db.Tree, key); err == nil && rand.N(row{key, view}.bytes()+1) < foldAllowance(changes) {
			b.Put(viewTable.key(key), encodeRecord(shrink(changed(view, changes))))
			return
		}
	}
	for _, change := range changes {
		if change.Whole {
			b.Put(viewTable.key(key), encodeRecord(change.Apply(causal.Record{})))
		} else {
			b.Merge(viewTable.key(key), change.Append(nil))
		}
	}
}

// foldAllowance returns the size of record that some changes pay for rewriting. Large ones pay for more, or what they replace would pile up.
func foldAllowance(changes wire.Changes) (bytes int) {
	for _, c := range changes {
		bytes += foldBytes
		for i := range c.Adds {
			bytes += foldEvery * len(c.Adds[i].Value)
		}
	}
	return bytes
}

func changed(r causal.Record, changes wire.Changes) causal.Record {
	for _, change := range changes {
		r = change.Apply(r)
	}
	return r
}

// echoes reports whether a key's changes only bring back what its overlay has been showing, given the outbox before
// their receipts and after. A watch would otherwise see each of the edge's own writes twice.
func (e *Edge) echoes(key string, changes wire.Changes, before, after streams) bool {
	o, err := readOverlay(e.db.Tree, key)
	if err != nil || len(o.last) == 0 {
		return false
	}
	noValue := func(causal.Dot) ([]byte, error) { return nil, nil }
	view, err := readView(e.db.Tree, key)
	was, _ := o.over(byName(view, before), before, noValue)
	is, _ := o.over(byName(changed(view, changes), after), after, noValue)
	return err == nil && lookAlike(was, is)
}

// noteCommit adds a commit's position and receipts to a batch and its state. It needs the write lock.
func (e *Edge) noteCommit(b *db.Batch, next *state, c wire.Commit) error {
	next.cursor = cursor{c.Position, time.Now().Add(-time.Duration(c.LagMS) * time.Millisecond)}
	next.cursor.save(b)
	receipts := c.Receipts.Clone()
	if c.Install { // a stream of which every member has lost some, as when all are restored, would hold up any later write
		maps.DeleteFunc(e.open, func(_ lane, last causal.Dot) bool {
			missing := causal.Dot{Origin: last.Origin, Counter: receipts[last.Origin] + 1}
			return missing.Counter <= last.Counter && !next.outbox.holds(missing)
		})
	}
	for id, s := range next.outbox {
		if c.Install {
			receipts[id] = max(receipts[id], s.released) // whatever the parent lacks is pending again
		} else if receipts[id] < s.made {
			delete(receipts, id)
		}
	}
	for id, made := range receipts {
		s, held := next.outbox[id]
		if !held {
			var err error
			if s, err = readStream(e.db.Tree, id); err != nil {
				return err
			}
		}
		if made == s.made || made < s.released || s.made == s.last && s.last < made && made == next.OtherLives[id] {
			continue
		} else if made < s.made { // its home may not know that it has lost them
			s.disk = 0
		} else if next.SetAside[id] > s.made { // the edge has shown a write that the view will never have
			next.Rebuilding, next.LostBefore = true, next.position+1
			next.meta.save(b)
		}
		if s.made = made; made > s.last {
			s = e.noteOtherLife(b, next, id, s)
		}
		if dot, given := c.ReceiptDots[id]; given && s.made > s.released {
			b.Put(receiptTable.label(causal.Dot{Origin: id, Counter: s.made}), dot.Append(nil))
		}
		next.outbox = next.outbox.with(b, id, s)
	}
	return nil
}

// survivingReceipt returns the last of a stream's receipts that the view has had, and whose edit a clock covers.
func (e *Edge) survivingReceipt(id causal.Origin, clock causal.Clock) (last causal.Dot) {
	// After damage it is an earlier one, and the home then takes the later operations to be in doubt.
	_ = each(e.db.Tree, receiptTable.from(causal.Dot{Origin: id}), func(key, value []byte) error {
		if clock.Covers(causal.ReadDot(codec.NewReader(value))) {
			last = causal.Dot{Origin: id, Counter: codec.NewReader(key[8:]).Fixed()}
		}
		return nil
	})
	return last
}

// noteOtherLife takes in a receipt for operations that this disk never wrote: it is new, restored or a copy.
// Their idempotency records are not here, so for a while an unknown key may be a retry.
func (e *Edge) noteOtherLife(b *db.Batch, next *state, id causal.Origin, s stream) stream {
	if !next.retriesInDoubt() {
		e.opts.Logger.Warn("the cluster has writes of this edge that its disk lacks: the disk is new, restored or a copy", "stream", id)
	}
	next.doubtRetries()
	next.OtherLives = maps.Collect(maps.All(next.OtherLives))
	next.OtherLives[id] = s.made
	maps.DeleteFunc(next.OtherLives, func(id causal.Origin, _ uint64) bool { return next.outbox[id].last == 0 })
	next.meta.save(b)
	maps.DeleteFunc(e.open, func(_ lane, last causal.Dot) bool { return last.Origin == id })
	if s.released < s.last { // it keeps what it has, until that is stable
		s.made = s.last
		return s
	}
	return stream{home: s.home, last: s.made, made: s.made, released: s.made}
}
