package fork

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

// askAuthors returns the gaps of which the author has confirmed both heads.
//
// After a split a member has gaps in every origin, from each of several links, and a call costs both ends a handshake.
// So one call asks about all of an origin's. See journal/escrows-after-a-split.md.
func (g *Guard) askAuthors(ctx context.Context, escrows []replica.Escrow) map[replica.HeadGap]bool {
	byOrigin := map[causal.Origin][]replica.HeadGap{}
	var origins []causal.Origin
	for _, e := range escrows {
		for _, gap := range e.Gaps {
			if origin := gap.Earlier.Origin; gap.Later.Counter > 0 {
				if byOrigin[origin] = append(byOrigin[origin], gap); len(byOrigin[origin]) == 1 {
					origins = append(origins, origin)
				}
			}
		}
	}
	// Each member begins after itself, or all would call the same authors at once.
	slices.Sort(origins)
	first := max(0, slices.IndexFunc(origins, func(o causal.Origin) bool { return o.Member() > g.self }))

	confirmed := map[replica.HeadGap]bool{}
	var mu sync.Mutex // guards confirmed
	var calls errgroup.Group
	calls.SetLimit(pollsMax)
	for _, origin := range slices.Concat(origins[first:], origins[:first]) {
		for gaps := range slices.Chunk(byOrigin[origin], questionsMax/2-1) {
			calls.Go(func() error {
				same := g.askAuthor(ctx, gaps)
				mu.Lock()
				defer mu.Unlock()
				for _, gap := range gaps {
					confirmed[gap] = same[gap.Earlier] && same[gap.Later]
				}
				return nil
			})
		}
	}
	_ = calls.Wait() // an author that cannot be called confirms nothing
	return confirmed
}

// askAuthor returns the heads that one origin's author has, among those of some gaps.
func (g *Guard) askAuthor(ctx context.Context, gaps []replica.HeadGap) (same map[causal.Head]bool) {
	var heads []causal.Head
	for _, gap := range gaps {
		for _, h := range [...]causal.Head{gap.Earlier, gap.Later} {
			if !slices.Contains(heads, h) {
				heads = append(heads, h)
			}
		}
	}
	same = map[causal.Head]bool{}
	for i, finding := range g.AskAuthor(ctx, gaps[0].Later, heads).Findings {
		same[heads[i]] = finding == causal.Same
	}
	return same
}
