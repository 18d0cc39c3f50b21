package view

import (
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/view/overlay"
	"depotledger.example/depot/internal/edge/wire"
)

// install ends a comparison. The staged records, the clock and the receipts enter the tree in one durable step.
func (p *pull) install(commit wire.Commit) error {
	store, c := p.Store, p.comparison
	load, err := store.DB.NewLoad()
	if err != nil {
		return err
	}
	defer load.Close()
	var notice db.Batch
	if err := c.export(load, &notice); err != nil { // the slow part, for which no client waits
		return fmt.Errorf("write out what was staged: %w", err)
	}
	p.Spares.Lock()
	defer p.Spares.Unlock()
	givenUp := store.State().Outbox.GivenUp(commit, func(id causal.Origin) causal.Dot {
		return store.Tables.SurvivingReceipt(id, commit.Clock)
	})
	if commit.Lost {
		if err := p.keepOrphans(commit, givenUp); err != nil {
			return fmt.Errorf("keep what the members have lost: %w", err)
		}
	}
	if err := p.Spares.Release(p.ctx, givenUp); err != nil {
		return fmt.Errorf("release the writes whose receipts were given up: %w", err)
	}
	err = store.Update(p.ctx, func() error {
		tx := store.Begin()
		tx.Batch = notice
		if err := p.prepareInstall(tx, commit); err != nil {
			return err
		} else if err := tx.Install(p.ctx, load, commit.Clock, c.holes); err != nil {
			return err
		}
		return store.RebuildOverlays()
	})
	if err != nil {
		return fmt.Errorf("install what was staged: %w", err)
	}
	p.search = search{}
	p.Installed()
	p.Link.Began.Send()
	c.release()
	return nil
}

// prepareInstall gives a transaction the state after an install.
func (p *pull) prepareInstall(tx *local.Tx, commit wire.Commit) error {
	st := p.Store.State()
	if st.Stale && !p.refilling { // checkSource has not judged this parent
		return link.ErrRestart
	} else if err := tx.TakeCommit(commit, p.sparedNow()); err != nil {
		return err
	}
	before, after := st.Outbox.Streams, tx.State().Outbox.Streams
	noteEnded(&tx.Batch, p.Store.Tables, tx.Changed, before, after)
	// If damage has taken the clock back, only a give-up is worth it.
	if st.DamagedAt == 0 || st.Parent != 0 || commit.GivenUp {
		tx.KeepPushClocks()
	}
	if commit.Lost {
		p.Store.Logger.Warn("edits that this edge has shown are lost at every member, so earlier sessions are refused")
	}
	tx.Reset = tx.Reset || commit.Lost || !slices.Equal(st.Installed, p.grant.Prefixes)
	*tx.Meta() = installation{
		position: tx.Position(), parent: p.parent, disk: p.disk, address: p.address, prefixes: p.grant.Prefixes,
		hasFiles: p.hasFiles, lost: commit.Lost, repaired: len(p.comparison.holes) > 0,
		receiptsBack: after.WentBack(before), overlaid: len(after) > 0,
	}.after(tx.State().Meta)
	return nil
}

// An installation is what an install changes in the meta.
type installation struct {
	position uint64
	parent   causal.MemberID
	disk     uint64
	address  string
	prefixes wire.Prefixes
	hasFiles bool

	lost         bool // the members have lost edits that the view had
	repaired     bool // the view had holes
	receiptsBack bool // some operation is pending again
	overlaid     bool // the outbox is not empty
}

// after returns the meta once the install has been made.
func (in installation) after(m local.Meta) local.Meta {
	// The overlays hold only while the view moves forward. After any loss, even an earlier one, an install may bring
	// back a version that they were worked out without.
	backwards := in.lost || m.LostBefore > 0 || m.Unready() != nil || in.repaired || in.receiptsBack ||
		!slices.Equal(m.Installed, in.prefixes)
	if m.Rebuilding = backwards && in.overlaid; in.lost {
		m.LostBefore = in.position
	}
	if !slices.Equal(local.Meet(m.Installed, in.prefixes), m.Installed) {
		m.Purging, m.NarrowedAt = true, in.position
	}
	m.Parent, m.Disk, m.Address, m.Installed = in.parent, in.disk, in.address, in.prefixes
	m.Stale, m.FirstSource, m.HasFiles = false, "", in.hasFiles
	return m
}

// export copies the staged records to a load, and tells b's watches of them.
func (c *comparison) export(load *db.Load, b *db.Batch) error {
	return local.Each(c.staged, local.ViewTable.All(), func(key, value []byte) error {
		if b.Reset = len(b.Changed) == watchKeysMax; !b.Reset {
			b.Changed = append(b.Changed, string(key))
		}
		r, err := overlay.ParseRecord(value[attemptBytes:])
		if value = value[attemptBytes:]; r.Empty() {
			value = nil
		}
		return errors.Join(err, c.ctx.Err(), load.Put(local.ViewTable.Key(string(key)), value))
	})
}
