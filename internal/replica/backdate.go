package replica

import (
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// A repair is backdated where the store still knows what has been done since the flush whose table is damaged.
// It is then as if it had begun at that flush, so a peer that lacks this member's later edits will do.
// Those may have left the log, and could otherwise reach the peer only with the hole (R14).
type backdate struct {
	later *store.Later
	since causal.Cover
	whole map[string]bool // the records that have been replaced since, and so have lost nothing
}

// Backdate makes the repair a backdated one, if it can. It must come before any answer, and is not for remnants.
func (p *Repair) Backdate(ctx context.Context) error {
	if err := p.lock(ctx); err != nil {
		return err
	}
	defer p.r.lock.Unlock()
	if later := p.r.store.Later(p.Ask.Range); later != nil {
		p.back = &backdate{later, causal.Cover{Clock: later.Since, Copies: p.r.history.Copies, Retired: sweptOrigins{&p.r.origins}}, map[string]bool{}}
		p.Ask.Clock = later.Since.Clone()
		p.Ask.Clock.Join(later.Missed)
		p.Ask.Clock.Join(p.r.Watermark()) // so the peer has the origins that clocks here leave out (R17)
	}
	return nil
}

// recall adds what was removed between that flush and the beginning to what the repair remembers.
func (p *Repair) recall() error {
	if p.back == nil {
		return nil
	}
	removed := map[string]causal.Change{}
	err := p.back.later.Each(p.Ask.Range, func(key string, c causal.Change, whole bool) {
		p.back.whole[key], removed[key] = whole, causal.Change{Removes: removedBy(c), Cuts: c.Cuts}
	})
	if err == nil {
		err = p.lock(p.r.ctx)
	} else if errors.Is(err, store.ErrUnlayered) {
		p.r.store.Unlayer(p.Ask.Range, nil) // so the next repair is not backdated
	}
	if err != nil {
		return err
	}
	defer p.r.lock.Unlock()
	for key, c := range removed {
		p.removed[key] = p.removed[key].Then(c)
	}
	return nil
}

// removedBy returns the dots that a stored change removes. A repair of a wide record, a rename and a state delta may each remove one in the change that adds it.
func removedBy(c causal.Change) []causal.Dot {
	return slices.DeleteFunc(c.Removes, causal.Record{Versions: c.Adds}.Holds)
}

// sift drops the peer's versions that the store would still have, if nothing had removed them.
func (b *backdate) sift(key string, joined, left causal.Record, own causal.Cover) causal.Record {
	joined.Versions = slices.DeleteFunc(joined.Versions, func(v causal.Version) bool {
		unharmed := b.whole[key] || own.Covers(v.Dot) && !b.since.Covers(v.Dot)
		return unharmed && !left.Holds(v.Dot)
	})
	return joined
}
