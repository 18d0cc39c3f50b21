package edge

import (
	"cmp"
	"context"
	"time"

	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/system/declared"
)

const (
	// policyEvery is how often the edge asks for the policy, while its pull may be slow to bring that.
	policyEvery = 5 * time.Second
	// quietBytes is more than a pull brings in that time if nothing is queued for it, and less than the slowest line
	// carries.
	quietBytes = 1 << 10
)

// keepPolicy asks for the policy whenever the pull is not level and quiet. It also moves the edge away from a parent
// that has stalled.
func (e *Edge) keepPolicy() {
	for received := uint64(0); signal.Sleep(e.ctx, policyEvery); received = e.link.Received.Load() {
		pull, asked := e.link.State(), e.opts.Parents
		if pull.Parent != 0 && pull.StalledAt.IsZero() {
			if asked = []string{pull.Address}; pull.Following && e.link.Received.Load()-received < quietBytes {
				asked = nil
			}
		}
		leaving := !pull.StalledAt.IsZero() && time.Since(pull.StalledAt) >= link.MovePatience
		var known wire.Known
		if leaving {
			e.store.Peek(func() { known.Clock = e.store.Clock() })
		}
		e.link.AskPolicies(e.ctx, asked, known, func(i int, said wire.Policy) {
			if leaving && !said.Stalled && asked[i] != pull.Address {
				e.link.EndPull(link.Move{To: asked[i]})
			}
		})
		brief, cancel := context.WithTimeout(e.ctx, time.Second)
		_ = e.puller.SavePolicy(brief) // the next round tries again
		cancel()
	}
}

// savePolicy also waits for the sync of a save that another call has begun.
func (e *Edge) savePolicy(ctx context.Context) error {
	if err := e.puller.SavePolicy(ctx); err != nil {
		return err
	}
	return e.store.Sync(ctx)
}

// Now returns the time by which tokens expire.
func (e *Edge) Now() time.Time {
	now, _ := e.link.Calendar.Correct(e.opts.WallClock())
	return now
}

// Revoked reports whether a parent has said that a token is revoked.
func (e *Edge) Revoked(tokenID string) bool { return e.link.InForce().Revoked[tokenID] }

// Declared is LastDeclared, once the edge has heard from a parent.
func (e *Edge) Declared(context.Context) (*declared.Snapshot, error) {
	if len(e.store.State().Members) == 0 {
		return declared.None, ErrFilling
	}
	return e.LastDeclared(), nil
}

// LastDeclared returns the roles, issuers and schemas that a parent last sent.
func (e *Edge) LastDeclared() *declared.Snapshot {
	return cmp.Or(e.link.InForce().Declared, declared.None)
}
