package edge

import (
	"cmp"
	"errors"
	"time"

	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/signal"
)

const (
	maintainEvery = time.Second
	// syncEvery bounds how much a crash makes the edge pull again, when no client has read it.
	syncEvery = 5 * time.Second
	// scrubEvery bounds how long the outbox has one good copy, after damage to the other that no reader has met.
	scrubEvery = time.Hour
)

// maintain does the background tasks. It counts rounds and not time, so a pause does not age the idempotency records.
func (e *Edge) maintain() {
	var logged string
	for ran := time.Duration(0); ; ran += maintainEvery {
		if err := e.maintainOnce(ran); e.ctx.Err() == nil {
			if err = cmp.Or(e.db.Failure(), err); err != nil && err.Error() != logged {
				logged = err.Error()
				e.opts.Logger.Error("a background task failed", "error", err)
			}
		}
		if !signal.Sleep(e.ctx, maintainEvery) {
			return
		}
	}
}

// maintainOnce does the tasks that are due once the process has run for some time.
func (e *Edge) maintainOnce(ran time.Duration) (err error) {
	if ran%scrubEvery == 0 {
		err = e.db.Scrub(e.ctx)
	}
	err = errors.Join(err, e.refreshGrant(), e.repair(), e.releaseSpares(), e.purge(), e.db.Reclaim(e.ctx, e.store, e.cramped.Swap(false)), e.ageEra(ran))
	e.db.Volume.KeepBallast()
	if ran%syncEvery == 0 {
		err = errors.Join(err, e.db.Sync(e.ctx, e.state.Load().position))
	}
	if ran > 0 && ran%markerEvery == 0 {
		err = errors.Join(err, e.renewMarker(e.ctx))
	}
	return errors.Join(err, e.forgetAcceptedLoss())
}

func (e *Edge) purge() error {
	if !e.sparing.TryLock() {
		return nil
	}
	st, err := e.state.Load(), e.narrowSpares()
	if e.sparing.Unlock(); err != nil || !st.Purging {
		return err
	} else if err := e.db.Purge(e.ctx, e.store); err != nil {
		return err
	}
	return e.updateMeta(e.ctx, func(m *meta) { m.Purging = e.state.Load().installs != st.installs })
}

func (e *Edge) noteDamage(err error) {
	e.damageFound.Add(1)
	e.opts.Logger.Error("stored data is damaged", "error", err)
}

// repair ends the holes that damage has left: in the view by a comparison, and elsewhere by an update.
func (e *Edge) repair() error {
	st := e.state.Load()
	if (st.unready() != nil || len(viewTable.holes(e.db.Tree)) > 0) && e.link.state().following {
		e.link.restart() // the next pull compares
	}
	if len(overlayTable.holes(e.db.Tree)) > 0 {
		if err := e.updateMeta(e.ctx, func(m *meta) { m.Rebuilding = true }); err != nil {
			return err
		}
	} else if !st.Rebuilding && !e.db.KeptDamaged() && e.db.Loss() == db.NoLoss {
		return nil
	}
	return e.update(e.ctx, func() error { return nil })
}
