package edge

import (
	"cmp"
	"errors"
	"time"

	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/signal"
)

const (
	// syncEvery bounds how much a crash makes the edge pull again, when no client has read it.
	syncEvery = 5 * time.Second
	// scrubEvery bounds how long the outbox has one good copy, after damage to the other that no reader has met.
	scrubEvery = time.Hour
)

// maintain does the background tasks. It counts rounds and not time, so a pause does not age the idempotency records.
func (e *Edge) maintain() {
	var logged string
	purger := local.NewPurger(e.store)
	for ran := time.Duration(0); ; ran += local.MaintainEvery {
		if err := errors.Join(e.maintainOnce(ran), purger.Tend(e.ctx, ran)); e.ctx.Err() == nil {
			if err = cmp.Or(e.store.DB.Failure(), err); err != nil && err.Error() != logged {
				logged = err.Error()
				e.opts.Logger.Error("a background task failed", "error", err)
			}
		}
		if !signal.Sleep(e.ctx, local.MaintainEvery) {
			return
		}
	}
}

// maintainOnce does the tasks that are due once the process has run for some time.
func (e *Edge) maintainOnce(ran time.Duration) (err error) {
	if ran%scrubEvery == 0 {
		err = e.store.DB.Scrub(e.ctx)
	}
	err = errors.Join(err, e.refreshGrant())
	if (e.store.State().Unready() != nil || len(e.store.ViewHoles()) > 0) && e.link.State().Following {
		e.link.EndPull(link.ErrRestart) // the next pull compares, which repairs the view
	}
	err = errors.Join(err, e.store.Repair(), e.spares.ReleaseDue(e.ctx, e.link.State().CommittedAt),
		e.spares.Purge(e.ctx),
		e.store.DB.Reclaim(e.ctx, e.store.Write, e.store.Cramped.Swap(false)), e.store.AgeEra(ran))
	e.store.DB.Volume.KeepBallast()
	if ran%syncEvery == 0 {
		err = errors.Join(err, e.store.Sync(e.ctx))
	}
	if ran > 0 && ran%local.MarkerEvery == 0 {
		err = errors.Join(err, e.store.RenewMarker(e.ctx))
	}
	return errors.Join(err, e.store.ForgetAcceptedLoss())
}

// refreshGrant takes up a new token.
func (e *Edge) refreshGrant() error {
	g, err := e.opts.readGrant()
	if err != nil || g.Token == e.store.Grant().Token {
		return err
	}
	return e.store.Update(e.ctx, func() error {
		e.opts.Logger.Info("the token has changed", "prefixes", g.Prefixes)
		e.store.SetGrant(g)
		e.link.EndPull(link.ErrRestart)
		return nil
	})
}
