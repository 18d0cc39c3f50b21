package replica

import (
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/store"
)

// A state delta cannot remove the versions in a block that it cannot read, so it leaves a hole there, and a list of what it was sent.
// If the disk reads the block after all, it is finished from that list, though its sender may be gone (R14).

// sentBytesMax bounds that list, which is read into memory. Past it the hole needs a peer.
const sentBytesMax = 16 << 20

// noteUnread begins to list the keys of the holes that the walk has come to. It must come before Through passes them.
func (s *IncomingDelta) noteUnread() {
	holes := s.held.Holes()
	if holes.Same(s.noted) {
		return
	}
	s.noted = holes
	for _, h := range holes.Records() {
		if rest, any := h.Within(store.Range{From: keyAfter(s.Through)}); any && len(h.Exact) == 0 {
			s.SentRanges = store.Join(s.SentRanges, []store.Range{rest})
		}
	}
}

// noteSent lists a delta that speaks of the dots after one, if its record may have some that could not be read.
func (s *IncomingDelta) noteSent(d causal.Delta, after causal.Dot) {
	if s.keepsSent() && holdAny(s.SentRanges, d.Key) {
		s.chunkBytes += s.Sent.Add(store.NewSentRecord(d, after))
	}
}

func (s *IncomingDelta) keepsSent() bool { return s.Sent.ID != 0 && s.Sent.Bytes <= sentBytesMax }

// vetSent gives up the list if it is not complete, or some of the removals in it would have to be spread.
func (s *IncomingDelta) vetSent() {
	spreads := slices.ContainsFunc(s.outdated, func(outdated store.Range) bool {
		return slices.ContainsFunc(s.SentRanges, func(keys store.Range) bool { _, overlaps := keys.Within(outdated); return overlaps })
	})
	if spreads || !s.keepsSent() {
		s.Sent.ID = 0
	}
}

// endSent comes just before the install, under the same hold of the write lock.
func (s *IncomingState) endSent(in *store.Store) {
	if len(s.Unread) > 0 && s.Sent.ID != 0 {
		b := in.NewBatch()
		b.EndSent(s.Sent, store.Sent{Ranges: s.SentRanges, Full: s.Offer.Full, Clock: s.Offer.Clock, Retired: s.Offer.Retired, Copies: s.Offer.Copies})
		b.Commit(0)
	}
}

func holdAny(ranges []store.Range, key string) bool {
	return slices.ContainsFunc(ranges, func(keys store.Range) bool { return keys.Holds(key) })
}

// finishDeltas ends the holes that lack only the removals of state deltas, and reports whether there were any.
func (d *Damage) finishDeltas() (ended bool, err error) {
	for _, keys := range d.r.store.Holes().Finishable() {
		finished, err := d.finishDeltasIn(keys)
		if ended = ended || finished; err != nil && !errors.Is(err, lsm.ErrMoreDamage) { // or the next round tries again
			return ended, err
		}
	}
	return ended, nil
}

func (d *Damage) finishDeltasIn(keys store.Range) (finished bool, err error) {
	r, known := d.r, d.r.store.Holes()
	if !slices.Contains(known.Finishable(), keys) {
		return false, nil
	}
	commit := func(b *store.Batch, last bool) error {
		if err := r.lock.Lock(r.ctx); err != nil {
			return err
		}
		defer r.lock.Unlock()
		if !known.Same(r.store.Holes()) { // a repair may have brought the result of a loss, which must be taken as it is
			return lsm.ErrMoreDamage
		} else if !last {
			b.Commit(0)
			return nil
		}
		d.repair = nil
		return b.Mend(keys, known)
	}
	for _, h := range overlapping(known, keys) {
		sent, err := store.NotesIn(r.store).Sent(h, keys)
		if sent == nil {
			return false, err
		} else if err := removeUnsent(r.store, sent, keys, func(b *store.Batch) error { return commit(b, false) }); err != nil {
			return false, err
		}
	}
	err = commit(r.store.NewBatch(), true)
	return err == nil, err
}

// removeUnsent carries out a state delta's removals among some keys. Doing so again changes nothing.
func removeUnsent(s *store.Store, sent *store.Sent, keys store.Range, commit func(*store.Batch) error) (err error) {
	sender, held := causal.Cover{Clock: sent.Clock, Copies: sent.Copies, Retired: sent.Retired}, s.Remnants(keys.From)
	for ; err == nil && held.Valid() && keys.Holds(held.Key()); held.Next() {
		key := held.Key()
		record, named := sent.Records[key]
		if !named && !(sent.Full && holdAny(sent.Ranges, key)) {
			continue
		}
		versions := held.Peek().Cursor()
		for versions.SkipThrough(record.After); err == nil && versions.Valid(); {
			if change := record.Join(versions.Page(store.Limit{Bytes: partBytesMax}), causal.Cover{}, sender); !change.Empty() {
				b := s.NewBatch()
				b.Change(key, change)
				err = commit(b)
			}
		}
	}
	return errors.Join(err, held.Close())
}
