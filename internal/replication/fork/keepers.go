package fork

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/causal"
)

// ErrKeeperUnheard refuses a state delta that may join two branches, while a member that could tell is out of reach.
var ErrKeeperUnheard = errors.New("no member in reach can compare the two ends' edits, and one that may is out of reach")

// A Poll is what the keepers of an origin's hashes say of some heads, and of the branch that those should lead to.
type Poll struct {
	// Findings has one for each head. Only keepers that hold the branch count, so the rest are Unknown.
	Findings []causal.Finding
	// Unheard are the keepers that are still members, and gave no answer.
	Unheard []causal.MemberID
	// Behind says that some keeper has yet to reach the branch's head, and Disputed that one has another edit there.
	Behind, Disputed bool
	// Pruned is the last counter whose hash this member or some keeper has dropped for its age.
	Pruned uint64
}

// unkeptPollsMax bounds the polls about origins whose hashes the end that is ahead does not keep.
// In a large cluster most heads go unjudged after a long absence, and each poll costs several calls.
const unkeptPollsMax = 8

// consultKeepers fails if one of some heads is known not to lead to the other end's. Where the end that is
// ahead should have had the hashes itself, it also fails if a member that may know that is unheard.
func (m *meeting) consultKeepers(unjudged []causal.Head) error {
	ctx, cancel := context.WithTimeout(m.ctx, m.patience())
	defer cancel()
	var calls errgroup.Group
	unkept := 0
	for end, heads := range map[causal.MemberID][]causal.Head{m.self: m.own.heads, m.conn.Peer: m.peer.heads} {
		for _, later := range heads {
			i := slices.IndexFunc(unjudged, func(h causal.Head) bool { return h.Origin == later.Origin && h.Counter < later.Counter })
			if i < 0 {
				continue
			}
			author := later.Origin.Member()
			kept := author == end || slices.Contains(m.Keepers(author), end)
			if !kept {
				if unkept == unkeptPollsMax || m.isStable(unjudged[i]) {
					continue
				}
				unkept++
			}
			calls.Go(func() error {
				p := m.AskKeepers(ctx, later, unjudged[i:i+1])
				if !kept { // any cut of a large cluster hides all the keepers of some origin
					p.Unheard = nil
				}
				return m.weighPoll(unjudged[i], p)
			})
		}
	}
	err := calls.Wait()
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		clear(m.awaited)
	}
	return err
}

// weighPoll returns why a state delta may not pass the one head that a poll was about, or nil.
func (m *meeting) weighPoll(head causal.Head, p Poll) error {
	origin := head.Origin
	switch {
	case p.Findings[0] == causal.Same:
		return nil
	case p.Findings[0] == causal.Forked:
		return m.Found(Fork{origin, m.conn.Peer})
	case p.Disputed:
		return fmt.Errorf("nobody can tell whether both ends hold the same branch of %s: %w", origin, ErrForked)
	case m.isStable(head): // every member has had it, and none has shown a fork
		return nil
	case head.Counter <= p.Pruned: // so has any keeper that has come as far
		return nil
	case m.NodeState.Get().NeedsResync(): // it serves nobody until then, and an absent member must not stop it
		return nil
	}
	unheard := slices.DeleteFunc(p.Unheard, m.Excused)
	if len(unheard) == 0 {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, keeper := range unheard {
		m.awaited[keeper] = time.Now()
	}
	return fmt.Errorf("origin %s: %w", origin, ErrKeeperUnheard)
}

func (g *Guard) isStable(head causal.Head) bool {
	return g.Replica.Origins().With(g.Replica.Watermark()).Covers(head.Dot)
}

// patience is how long the keepers have to answer. One that has missed its time may only be on a slow line.
func (g *Guard) patience() time.Duration {
	if len(g.Awaited()) > 0 {
		return g.Memory
	}
	return g.Patience
}

// Awaited returns the keepers for want of whom a state delta has lately been refused, in order.
func (g *Guard) Awaited() []causal.MemberID {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.awaited, func(_ causal.MemberID, at time.Time) bool { return time.Since(at) > g.Memory })
	return slices.Sorted(maps.Keys(g.awaited))
}
