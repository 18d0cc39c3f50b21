package view

import (
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/storage/disk"
)

// commit makes what has been staged part of the view.
func (p *pull) commit(c wire.Commit) error {
	if err := p.prepareOutbox(c); err != nil {
		return err
	}
	var err error
	switch {
	case c.Install != (p.comparison != nil):
		return errOutOfOrder
	case c.Install:
		err = p.install(c)
	default:
		err = p.Store.Update(p.ctx, func() error { return p.apply(c) })
	}
	if err == nil && !p.committed { // whatever a comparison has staged is now either installed or out of date
		err = disk.RemoveAll(p.Store.FS, p.Store.Path(stageDir))
		p.Store.CaughtUp.Store(true)
		p.Link.EndGreeting()
	}
	if err != nil {
		return err
	}
	p.changes, p.comparison, p.committed, p.worked = nil, nil, true, true
	p.Link.Note(func(s *link.State) {
		*s = link.State{
			Address: s.Address, Parent: s.Parent, StalledAt: s.StalledAt,
			Following: true, Lag: time.Duration(c.LagMS) * time.Millisecond, CommittedAt: p.WallClock(),
		}
	})
	return nil
}

// prepareOutbox does what must come before a commit's receipts reach the outbox.
func (p *pull) prepareOutbox(c wire.Commit) error {
	if moved := p.parent != p.Store.State().Parent; moved || len(p.named) > 0 {
		err := p.Store.Change(p.ctx, func(tx *local.Tx) error {
			tx.Step(outbox.Announced{Moved: moved, Named: p.named})
			return nil
		})
		if clear(p.named); err != nil {
			return err
		}
	}
	if c.GivenUp && p.Store.State().LostBefore > 0 { // the operator's word may have been about an earlier give-up
		if err := p.Store.EndRemaking(); err != nil {
			return err
		}
	}
	if len(c.Receipts) == 0 {
		return nil
	}
	return p.leaveForks(c)
}

// leaveForks moves the pending operations that a commit's receipts would cover, though those are of another life.
func (p *pull) leaveForks(c wire.Commit) (err error) {
	store, partings := p.Store, map[causal.Origin]outbox.Parting{}
	contradicted := func() []causal.Dot {
		return slices.DeleteFunc(c.Receipts.Dots(), func(receipt causal.Dot) bool {
			return !store.State().Outbox.Streams.Contradicts(store.Tables, receipt, c.Hashes[receipt.Origin])
		})
	}
	for _, receipt := range contradicted() {
		if partings[receipt.Origin], err = p.findParting(receipt); err != nil {
			return err
		}
	}
	return store.Update(p.ctx, func() error {
		tx, checked := store.Begin(), outbox.Checked{Receipts: c.Receipts}
		for _, receipt := range contradicted() { // again, since clients may have written meanwhile
			to := wire.NewStream(store.Name, store.Random()^tx.State().Outbox.Streams[receipt.Origin].Hash)
			suspect := outbox.Suspect{Receipt: receipt, Parting: partings[receipt.Origin], To: to}
			checked.Suspects = append(checked.Suspects, suspect)
		}
		tx.Step(checked)
		return tx.MoveForks(p.ctx)
	})
}

// findParting compares the pending operations that a receipt covers with the parent's trail.
func (p *pull) findParting(receipt causal.Dot) (found outbox.Parting, _ error) {
	for span := range p.Store.State().Outbox.Streams.Trails(receipt) {
		said, err := p.Link.AskPolicy(p.ctx, p.address, wire.Known{Trail: &span})
		if err != nil {
			return found, fmt.Errorf("ask for the hashes of stream %s: %w", receipt.Origin, err)
		} else if found, err = found.With(p.Store.Tables, span, said.Trail); err != nil || found.Shared > 0 {
			return found, err
		}
	}
	return found, nil
}
