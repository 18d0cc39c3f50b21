package replica

import (
	"context"

	"depotledger.example/depot/internal/document"
)

// A state delta from a member with holes is the last way to get that member's sound edits. A clock has no gaps,
// so the asker comes to cover the edits in those holes too, and must refuse their keys until they are repaired.

// AddStandIns gives an offer that has holes what its asker cannot do without: the roster and the dictionaries.
// The roster is no older than the snapshot, so it has every removal and revocation that the offer's clock covers.
func (t *Transfers) AddStandIns(ctx context.Context, offer *Offer) (err error) {
	if len(offer.Holes) == 0 || offer.Holes[0].From >= document.Prefix { // no reserved key is damaged
		return nil
	}
	offer.Dictionaries = t.r.dictionaries.Filed()
	offer.Roster, err = t.r.membership.Facts(ctx)
	return err
}

// takeHoles makes holes of the sender's, just before an install. It needs the write lock.
//
// What this replica has of those keys is set aside whole, as a copy at its present clock. So a repair here or at
// a peer can still use it, and if the install fails, that copy alone ends the holes.
func (t *Transfers) takeHoles(offer Offer) error {
	r := t.r
	if len(offer.Holes) == 0 {
		return nil
	} else if err := r.membership.Inherit(offer.Roster); err != nil {
		return err
	} else if err := r.store.Flush(r.ctx); err != nil {
		return err
	}
	r.store.Outdate(offer.Holes)
	return nil
}
