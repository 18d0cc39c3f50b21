package edge

import (
	"context"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// Every member may be restored from a backup. So once they all have an operation, the edge keeps it for a while longer as
// a spare, which operators are not shown. If its receipt goes back, it is pending again like any other.

const (
	// spareLife outlasts the gap between any sensible backups.
	spareLife = 7 * 24 * time.Hour
	// spareStreamsMax bounds what spares add to the state, which each write copies.
	spareStreamsMax = 1000
)

// settle takes a parent's word that every member has some operations.
func (e *Edge) settle(ctx context.Context, stable causal.Clock) error {
	if len(stable) == 0 {
		return nil
	} else if st := e.state.Load(); maps.Equal(st.spare, st.sparesWith(stable)) {
		return nil
	}
	return e.update(ctx, func() error {
		b, next := new(db.Batch), *e.state.Load()
		next.keepSpares(b, stable, e.sparedNow())
		return e.commit(ctx, b, next)
	})
}

// sparesWith returns the spares and some more, less any that have left the outbox or are pending again.
func (st *state) sparesWith(more causal.Clock) causal.Clock {
	spare := causal.Clock{}
	for id, s := range st.outbox {
		if last := min(max(st.spare[id], more[id]), s.made); last > s.released {
			spare[id] = last
		}
	}
	return spare
}

// unsettled returns the outbox without its spares.
func (st *state) unsettled() streams {
	rest := streams{}
	for id, s := range st.outbox {
		if s.released = max(s.released, min(st.spare[id], s.made)); s.released < s.last {
			rest[id] = s
		}
	}
	return rest
}

func (st *state) keepSpares(b *db.Batch, more causal.Clock, now time.Time) {
	spare, at := st.sparesWith(more), causal.Clock{}
	for id, last := range spare {
		if at[id] = st.sparedAt[id]; last > st.spare[id] || at[id] == 0 {
			at[id] = uint64(max(now.UnixMilli(), 1))
		}
	}
	st.spare, st.sparedAt = spare, at
	b.Put(spareKey, at.Append(spare.Append(nil)))
}

// releaseSpares drops the oldest spares, for as long as they are too old or too many, or the disk is nearly full.
func (e *Edge) releaseSpares() error {
	if !e.sparing.TryLock() { // the install may be waiting for the room that a later task frees
		return nil
	}
	defer e.sparing.Unlock()
	st, due := e.state.Load(), causal.Clock{}
	excess := e.excessOfSpares(st)
	spares, all := streams{}, e.cramped.Load() || e.roomForWrites() < e.opts.LogLimit/2
	for id, last := range st.sparesWith(nil) {
		spares[id] = stream{released: st.outbox[id].released, last: last}
	}
	heard := e.link.state().committedAt // they age only by that, since the members may have been restored meanwhile
	for op, err := range operations(e.db.Tree, spares) {
		if err != nil { // a pull has just released it, or the next update will mend it
			continue
		}
		recent := heard.Sub(time.UnixMilli(max(op.time, int64(st.sparedAt[op.label.Origin])))) < spareLife
		if recent && !all && excess <= 0 && len(spares)-len(due) < spareStreamsMax {
			break
		}
		due.Raise(op.label)
		if excess -= op.bytes(); e.weighed.through.Covers(op.label) {
			e.weighed.bytes -= op.bytes()
		}
	}
	err := e.release(e.ctx, due)
	if err != nil {
		e.weighed = weighed{}
	}
	return err
}

// weighed is the size of each stream's made operations up to some operation. It lasts until an install, and needs sparing.
type weighed struct {
	installs int
	through  causal.Clock
	bytes    int64
}

// excessOfSpares returns by how much the made operations, which are spares or soon will be, are over the limit.
// It reads each once, and only if the whole outbox is over that.
func (e *Edge) excessOfSpares(st *state) int64 {
	w, unweighed := &e.weighed, streams{}
	if e.db.CountedBytes() <= e.opts.LogLimit {
		return 0
	} else if w.through == nil || w.installs != st.installs {
		*w = weighed{installs: st.installs, through: causal.Clock{}}
	}
	made := causal.Clock{}
	for id, s := range st.outbox {
		unweighed[id], made[id] = stream{released: max(s.released, w.through[id]), last: s.made}, s.made
	}
	for op, err := range operations(e.db.Tree, unweighed) {
		if err == nil {
			w.bytes += op.bytes()
		}
	}
	w.through = made
	return w.bytes - e.opts.LogLimit
}

// bytes returns about what an operation adds to the outbox, once it has its values.
func (op operation) bytes() int64 {
	const headBytes = 128 // with its receipt
	return int64(headBytes + bytesOf(wire.Push{Ops: []wire.Op{op.Op}}))
}

// sparedNow returns the time of a new spare. That is no earlier than a parent's, or a slow clock that was put right would age it.
func (e *Edge) sparedNow() time.Time {
	parents, _ := e.link.calendar.Correct(time.Time{})
	return slices.MaxFunc([]time.Time{parents, e.opts.WallClock()}, time.Time.Compare)
}
