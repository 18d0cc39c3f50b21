package edge

import (
	"cmp"
	"errors"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	maintainEvery = time.Second
	// syncEvery bounds how much a crash makes the edge pull again, when no client has read it.
	syncEvery = 5 * time.Second
)

// maintain does the background tasks. It counts rounds and not time, so a pause does not age the idempotency records.
func (e *Edge) maintain() {
	var logged string
	for ran := maintainEvery; signal.Sleep(e.ctx, maintainEvery); ran += maintainEvery {
		e.db.Volume.KeepBallast()
		err := errors.Join(e.refreshGrant(), e.repair(), e.purge())
		if ran%syncEvery == 0 {
			err = errors.Join(err, e.db.Sync(e.ctx, e.state.Load().position))
		}
		if ran%eraLength == 0 {
			err = errors.Join(err, e.updateMeta(e.ctx, func(m *meta) { m.Era++ }))
		}
		if err = cmp.Or(e.db.Failure(), err); err != nil && err.Error() != logged && e.ctx.Err() == nil {
			logged = err.Error()
			e.opts.Logger.Error("a background task failed", "error", err)
		}
	}
}

func (e *Edge) purge() error {
	st := e.state.Load()
	if !st.Purging {
		return nil
	} else if err := e.db.Purge(e.ctx); err != nil {
		return err
	}
	return e.updateMeta(e.ctx, func(m *meta) { m.Purging = e.state.Load().installs != st.installs })
}

func (e *Edge) noteDamage(err error) {
	e.damageFound.Add(1)
	e.opts.Logger.Error("stored data is damaged", "error", err)
}

// repair ends the holes that damage has left in what can be had again. Only the outbox's own operations cannot.
func (e *Edge) repair() (err error) {
	if len(viewTable.holes(e.db.Tree)) > 0 && e.link.state().following {
		e.link.restart() // the next pull compares
	}
	if len(overlayTable.holes(e.db.Tree)) > 0 {
		err = cmp.Or(e.updateMeta(e.ctx, func(m *meta) { m.Rebuilding = true }), e.update(e.ctx, func() error { return nil }))
	}
	if len(retryTable.holes(e.db.Tree)) > 0 && err == nil {
		if err = e.updateMeta(e.ctx, func(m *meta) { m.DoubtUntil = m.Era + erasKept }); err == nil {
			err = e.db.Tree.Mend(retryTable.all(), nil, e.db.Tree.Holes())
		}
	}
	return err
}
