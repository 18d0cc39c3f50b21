package engine

import (
	"context"
	"maps"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// RaiseWatermark takes as stable each entry of w that the clock covers (R10). While there is a hole it puts that
// off, since other members may cover edits that they have not got. Tombstones and old logs may then be all that tells of those (R14).
// What it cannot take now is left to the next call, since a peer tells its watermark only once.
func (eng *Engine) RaiseWatermark(ctx context.Context, w causal.Clock) error {
	if putOff := eng.putOff.Swap(nil); putOff != nil {
		putOff.Join(w)
		w = *putOff
	}
	if len(eng.damage.Ranges()) > 0 {
		eng.putOff.Store(new(w.Clone()))
		return nil
	} else if eng.Watermark().CoversAll(w) {
		return nil
	} else if eng.OnlySends() { // it trims nothing, but reports leave out what is stable, which would seem unsent
		w = w.Clone()
		eng.Inspect(w.Meet)
		eng.publishWatermark(w)
		return nil
	}
	ctx, cancel := eng.volume.UnlessFull(ctx) // an install may be holding the lock until there is room
	defer cancel()
	if err := eng.lock.Lock(ctx); err != nil {
		eng.putOff.Store(new(w.Clone()))
		return err
	}
	defer eng.lock.Unlock()
	raised := w.Beyond(eng.Watermark())
	maps.DeleteFunc(raised, func(o causal.Origin, n uint64) bool { return n > eng.history.listed(o) })
	// Batches become durable in order, so no trimming outlives its watermark.
	eng.commitUnlogged(func(b *store.Batch) { b.RaiseWatermark(raised) })
	eng.publishWatermark(raised)
	return nil
}

func (eng *Engine) publishWatermark(raised causal.Clock) {
	w := eng.Watermark().Clone()
	w.Join(raised)
	eng.watermark.Store(&w)
	eng.garbage.due.Send()
}

// Witnesses returns those of a context whose record has been read already. They must not be changed.
func (eng *Engine) Witnesses() []causal.Dot {
	if !eng.anyExpired.Load() {
		return nil
	}
	return eng.store.Witnesses()
}

// SetSent says which of this member's edits some other disk is known to hold. It keeps the clock.
func (eng *Engine) SetSent(held causal.Clock) { eng.sent.Store(&held) }

// Spares reports whether the log should keep the own edits that end at last. A member with a hole sends no state
// delta, so it keeps even those that one other disk holds, unless they take the room that its repair needs.
func (eng *Engine) Spares(last causal.Clock) bool {
	sent := eng.sent.Load()
	return sent == nil || !sent.CoversAll(last) || eng.damage.Any() && !eng.volume.Full()
}
