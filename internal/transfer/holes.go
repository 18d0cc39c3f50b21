package transfer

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
	offer.Dictionaries = t.dictionaries.Filed()
	offer.Roster, err = t.members.Facts(ctx)
	return err
}
