package feed

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/remaking"
)

// A salvage may enter edits that come by another way too: from a salvage that did not know of it, or from a member that was away.
// It gives only its net change, so nothing says which edits of the second to arrive are new. The feed therefore has a gap in their place.

// errSalvagedTwice says that a batch may repeat what has come before it.
var errSalvagedTwice = errors.New("a salvage may have entered the same edits")

// salvages are the receipts, as one page has read them.
type salvages struct {
	receipts remaking.Salvages
	// later has the positions of the receipts and lost batches that a search has found.
	later map[causal.Dot]uint64
}

// checkSalvage returns errSalvagedTwice if the batch at a position is a salvage's, and a rival or a lost batch came before it,
// or if it is a lost batch, and its salvage came before it. gapEnd is then the last position that the gap takes.
func (p *pager) checkSalvage(ctx context.Context, b *causal.Batch, position uint64) (gapEnd uint64, _ error) {
	s := &p.salvages
	if s.later == nil {
		record, _ := p.eng.Store().Get(remaking.SalvagesKey) // one that is damaged says nothing
		*s = salvages{remaking.ParseSalvages(record.Versions), map[causal.Dot]uint64{}}
	}
	var earlier []causal.Dot
	var lost causal.DotSet
	if b.Edits[0].Key == remaking.SalvagesKey {
		own := remaking.ParseSalvage(b.Edits[0].Value)
		earlier = s.receipts.Rivals(b.First, own)
		for _, r := range own.Lost {
			if first := (causal.Dot{Origin: r.Origin, Counter: r.After + 1}); p.eng.Frontier().Covers(first) {
				earlier = append(earlier, first)
			}
		}
	} else if _, ofEdge := labelIn(b.Author); !ofEdge { // no salvage enters an edge's write
		for dot, salvage := range s.receipts {
			if salvage.Lost.Has(b.First) {
				earlier, lost = append(earlier, dot), lost.Union(salvage.Lost)
			}
		}
	}
	if earlier = slices.DeleteFunc(earlier, func(d causal.Dot) bool { return s.later[d] > position }); len(earlier) == 0 {
		return 0, nil
	}
	return p.searchAfter(ctx, position, earlier, lost)
}

// searchAfter returns errSalvagedTwice unless the log has all of some batches after a position.
// The gap then goes on to the last of the lost batches, so that its reader need not scan once for each.
func (p *pager) searchAfter(ctx context.Context, position uint64, wanted []causal.Dot, lost causal.DotSet) (gapEnd uint64, _ error) {
	log := p.eng.Log()
	end, head := p.eng.End(), log.Head() // after the receipts and the clock are read, so that the search passes them
	if err := log.Sync(ctx, head); err != nil {
		return 0, err
	}
	gapEnd = position
	for cursor := log.From(position + 1); len(wanted) > 0; {
		if cursor.Position() > head {
			return gapEnd, errSalvagedTwice
		}
		entries, err := cursor.Next()
		if err != nil || ctx.Err() != nil || len(entries) == 0 {
			return gapEnd, cmp.Or(err, ctx.Err(), errSalvagedTwice)
		}
		for _, e := range entries {
			if i := slices.Index(wanted, e.First); e.Hole() {
				continue
			} else if i >= 0 {
				wanted, p.salvages.later[e.First] = slices.Delete(wanted, i, i+1), e.Position
			} else if e.Position <= end && lost.Has(e.First) {
				gapEnd = e.Position
			}
		}
	}
	return 0, nil
}
