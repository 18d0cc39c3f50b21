package edge

import (
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/wire"
)

// install ends a comparison. The staged records, the clock and the receipts enter the tree in one durable step.
func (p *pull) install(commit wire.Commit) error {
	e, c := p.e, p.comparison
	load, err := e.db.NewLoad()
	if err != nil {
		return err
	}
	defer load.Close()
	b := new(db.Batch)
	if err := c.export(load, b); err != nil { // the slow part, for which no client waits
		return fmt.Errorf("write out what was staged: %w", err)
	}
	e.sparing.Lock()
	defer e.sparing.Unlock()
	givenUp := e.givenUpReceipts(commit)
	if commit.Lost {
		if err := p.keepOrphans(commit, givenUp); err != nil {
			return fmt.Errorf("keep what the members have lost: %w", err)
		}
	}
	if err := e.release(p.ctx, givenUp); err != nil {
		return fmt.Errorf("release the writes whose receipts were given up: %w", err)
	}
	err = e.update(p.ctx, func() error {
		next, err := p.installed(b, commit)
		if err != nil {
			return err
		}
		err = e.db.Ingest(p.ctx, load, b, func(position uint64) {
			e.clock, next.floor = commit.Clock, position
			_ = e.db.EndHoles(viewTable.all(), c.holes) // any later damage takes another comparison
			e.publish(b, next, position)
		})
		if err != nil {
			return err
		}
		return e.rebuildOverlays()
	})
	if err != nil {
		return fmt.Errorf("install what was staged: %w", err)
	}
	e.link.search = search{}
	e.pusher.wake.Send()
	e.link.began.Send()
	c.release()
	return nil
}

// givenUpReceipts returns, for each stream whose receipt the cluster has given up, the last operation that is known to stay made.
//
// Those operations must leave the outbox before the install, which makes all earlier commits durable. A parent reports a give-up
// only until the edge's clock covers it, so if a crash left them behind the install, the next one would take them for pending.
func (e *Edge) givenUpReceipts(commit wire.Commit) causal.Clock {
	made, spare := causal.Clock{}, e.state.Load().sparesWith(nil)
	for id := range e.state.Load().outbox {
		if commit.GivenUp && commit.Receipts[id] == 0 {
			made.Raise(e.survivingReceipt(id, commit.Clock))
			made.Raise(causal.Dot{Origin: id, Counter: spare[id]}) // its receipt's origin may have left every clock by now
		}
	}
	return made
}

// installed returns the state after an install, and has b store it. It needs the write lock.
func (p *pull) installed(b *db.Batch, commit wire.Commit) (state, error) {
	e, st := p.e, p.e.state.Load()
	next := *st
	if st.Stale && !p.refilling { // checkSource has not judged this parent
		return next, errRestart
	} else if err := e.noteCommit(b, &next, commit); err != nil {
		return next, err
	}
	e.noteEnded(b, b.Changed, st.outbox, next.outbox)
	// After any loss, an install may bring back a version that the overlays were worked out without.
	backwards := commit.Lost || next.LostBefore > 0 || st.unready() != nil || len(p.comparison.holes) > 0 || !slices.Equal(st.Installed, p.grant.prefixes)
	for id, s := range st.outbox {
		backwards = backwards || next.outbox[id].made < s.made
		// The operations so far need only the clock so far. The new one may have edits that their home cannot get, or hide a give-up.
		// But if damage has taken the clock back, only a give-up is worth that.
		key := pushClockTable.label(causal.Dot{Origin: id, Counter: s.last})
		if saved, err := e.db.Tree.Get(key); saved == nil && err == nil && (st.DamagedAt == 0 || st.Parent != 0 || commit.GivenUp) {
			b.Put(key, e.clock.Append(nil))
		}
	}
	for o := range e.clock {
		b.Delete(clockTable.origin(o))
	}
	for o, n := range commit.Clock {
		b.Put(clockTable.origin(o), codec.AppendUint(nil, n))
	}
	if commit.Lost {
		e.opts.Logger.Warn("edits that this edge has shown are lost at every member, so earlier sessions are refused")
		next.LostBefore = st.position + 1
		clear(e.open) // the view may have lost the sums that their next increments would have to continue
	}
	next.Parent, next.Disk, next.Address, next.Installed = p.parent, p.disk, p.address, p.grant.prefixes
	next.Stale, next.FirstSource = false, ""
	next.keepSpares(b, nil, e.sparedNow())
	next.Rebuilding, next.installs = backwards && len(next.outbox) > 0, st.installs+1
	if !slices.Equal(meet(st.Installed, next.Installed), st.Installed) {
		next.Purging, next.NarrowedAt = true, st.position+1
	}
	b.Reset = b.Reset || commit.Lost || !slices.Equal(st.Installed, next.Installed)
	next.meta.save(b)
	return next, nil
}

// export copies the staged records to a load, and tells b's watches of them.
func (c *comparison) export(load *db.Load, b *db.Batch) error {
	return each(c.staged, viewTable.all(), func(key, value []byte) error {
		if b.Reset = len(b.Changed) == watchKeysMax; !b.Reset {
			b.Changed = append(b.Changed, string(key))
		}
		r, err := parseRecord(value[attemptBytes:])
		if value = value[attemptBytes:]; r.Empty() {
			value = nil
		}
		return errors.Join(err, c.ctx.Err(), load.Put(viewTable.key(string(key)), value))
	})
}
