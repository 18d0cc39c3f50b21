package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/remaking"
)

// Two salvages that did not know of each other may have entered the same edits. Each gives only its net change,
// so nothing says which of the second one's edits are new. The feed therefore has a gap in its place.

var errRivalSalvage = errors.New("an earlier salvage may have entered the same edits")

// checkSalvage returns errRivalSalvage if the batch at a position is a salvage's, and a rival's came before it.
func (p *pager) checkSalvage(ctx context.Context, b *causal.Batch, position uint64) error {
	if b.Edits[0].Key != remaking.SalvagesKey {
		return nil
	}
	receipts, _ := p.eng.Store().Get(remaking.SalvagesKey) // one that is damaged says nothing
	earlier := remaking.RivalSalvages(causal.Version{Dot: b.First, Value: b.Edits[0].Value}, receipts.Versions)
	if len(earlier) == 0 {
		return nil
	}
	log := p.eng.Log()
	head := log.Head() // after the receipts are read, so that the search passes them
	if err := log.Sync(ctx, head); err != nil {
		return err
	}
	for cursor := log.From(position + 1); len(earlier) > 0; {
		if cursor.Position() > head {
			return errRivalSalvage
		}
		entries, err := cursor.Next()
		if err != nil || ctx.Err() != nil || len(entries) == 0 {
			return cmp.Or(err, ctx.Err(), errRivalSalvage)
		}
		for _, e := range entries {
			earlier = slices.DeleteFunc(earlier, func(d causal.Dot) bool { return !e.Hole() && d == e.First })
		}
	}
	return nil
}
