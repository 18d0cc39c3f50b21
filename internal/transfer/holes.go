package transfer

import (
	"context"

	"depotledger.example/depot/internal/document"
)

// A state delta from a member with holes is the last way to get that member's sound edits. A clock has no gaps,
// so the asker comes to cover the edits in those holes too, and must refuse their keys until they are repaired.

// AddStandIns gives a snapshot's offer what its asker cannot do without, and may not find among the records: the
// dictionaries that are retired or in a hole, and the roster if that may be in one. The roster is no
// older than the snapshot, so it has every removal and revocation that the offer's clock covers.
func (t *Transfers) AddStandIns(ctx context.Context, s *Snapshot, offer *Offer) (err error) {
	if offer.Dictionaries, err = t.DictionariesBeside(s); err != nil {
		return err
	} else if len(offer.Holes) == 0 || offer.Holes[0].From >= document.Prefix { // no reserved key is damaged
		return nil
	}
	offer.Roster, err = t.members.Facts(ctx)
	return err
}

// DictionariesBeside returns the records of those that a snapshot's values may name, and that it does not hold.
func (t *Transfers) DictionariesBeside(s *Snapshot) ([][]byte, error) {
	if err := t.eng.Enter(); err != nil {
		return nil, err
	}
	defer t.eng.Leave()
	return t.dictionaries.Beside(s.store.Get)
}
