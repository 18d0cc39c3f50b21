package fork

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
)

// A Poll is what the keepers of an origin's hashes say of some heads, and of the branch that those should lead to.
type Poll struct {
	// Findings has one for each head. Only keepers that hold the branch count, so the rest are Unknown.
	Findings []causal.Finding
	// Unheard says that some keeper which is still a member gave no answer, Behind that one has yet to reach the
	// branch's head, and Disputed that one has another edit there.
	Unheard, Behind, Disputed bool
}

// Pending reports whether a later poll may learn more.
func (p Poll) Pending() bool { return p.Unheard || p.Behind || p.Disputed }

// pollsMax is how many origins' keepers are asked at once. Each poll costs several calls.
const pollsMax = 8

// poll asks the keepers about each gap.
func (g *Guard) poll(ctx context.Context, gaps []replica.HeadGap) []Poll {
	polls := make([]Poll, len(gaps))
	var calls errgroup.Group
	calls.SetLimit(pollsMax)
	for i, gap := range gaps {
		if gap.Later.Counter == 0 { // the end that was ahead had retired the origin, and the state delta brings its last head
			gap.Later = g.Replica.Salvager().Head(gap.Earlier.Origin)
		}
		if gap.Later.Counter <= gap.Earlier.Counter {
			polls[i] = Poll{Findings: []causal.Finding{causal.Unknown}, Behind: true}
			continue
		}
		calls.Go(func() error {
			polls[i] = g.AskKeepers(ctx, gap.Later, []causal.Head{gap.Earlier})
			return nil
		})
	}
	_ = calls.Wait() // a keeper that cannot be called is Unheard
	return polls
}

// gaps pairs each head that the other end has passed, and could not judge, with that end's head.
func (m *meeting) gaps() []replica.HeadGap {
	return slices.Concat(m.gapsOf(m.self, unjudgedAmong(m.own.heads, m.gotten), m.peer.heads),
		m.gapsOf(m.conn.Peer, unjudgedAmong(m.peer.heads, m.given), m.own.heads))
}

// gapsOf returns those in which one end is behind, given its unjudged heads and all the other end's.
func (m *meeting) gapsOf(behind causal.MemberID, unjudged, ahead []causal.Head) (gaps []replica.HeadGap) {
	watermark := m.Replica.Watermark()
	for _, earlier := range unjudged {
		if m.isLink() && earlier.Origin.Member() == behind {
			continue // a member that is behind on its own origin links only once that is explained: see weighOwn
		}
		gap := replica.HeadGap{Earlier: earlier, Behind: behind == m.self}
		if i := slices.IndexFunc(ahead, func(h causal.Head) bool { return h.Origin == earlier.Origin }); i >= 0 {
			gap.Later = ahead[i]
		}
		if stable := watermark[earlier.Origin]; stable < earlier.Counter {
			gap.Common = stable
		}
		if gap.Later.Counter == 0 || gap.Later.Counter > earlier.Counter {
			gaps = append(gaps, gap)
		}
	}
	return gaps
}

// keptFirst puts first the gaps whose hashes the end that is ahead should have had, which are all of a small cluster's.
func (m *meeting) keptFirst(gaps []replica.HeadGap) (kept []replica.HeadGap) {
	var unkept []replica.HeadGap
	for _, gap := range gaps {
		author, ahead := gap.Earlier.Origin.Member(), m.self
		if gap.Behind {
			ahead = m.conn.Peer
		}
		if author == ahead || slices.Contains(m.Keepers(author), ahead) {
			kept = append(kept, gap)
		} else {
			unkept = append(unkept, gap)
		}
	}
	return append(kept, unkept...)
}

// consultKeepers gives the keepers a few rounds to show a fork in the first gaps, and returns the gaps that are
// still open. No answer is waited for beyond that, since any cut may hide all the keepers of some origin (B9).
func (m *meeting) consultKeepers(gaps []replica.HeadGap) (open []replica.HeadGap, _ error) {
	ctx, cancel := context.WithTimeout(m.ctx, m.Patience)
	defer cancel()
	polls := m.poll(ctx, gaps[:min(len(gaps), pollsMax)])
	for i, p := range polls {
		switch origin := gaps[i].Earlier.Origin; {
		case p.Findings[0] == causal.Same:
		case p.Findings[0] == causal.Forked:
			return nil, m.Found(Fork{origin, m.conn.Peer})
		case p.Disputed:
			return nil, fmt.Errorf("nobody can tell whether both ends hold the same branch of %s: %w", origin, ErrForked)
		default:
			open = append(open, gaps[i])
		}
	}
	return append(open, gaps[len(polls):]...), nil
}
