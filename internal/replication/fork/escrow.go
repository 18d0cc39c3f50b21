package fork

import (
	"context"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

// pollRoundsMax bounds the pause between two polls about open gaps, which doubles.
const pollRoundsMax = 16

// Escrows names a member's escrows, by what they wait for.
type Escrows struct {
	Unjudged []string // for a keeper of hashes that has been asked in vain
	Suspect  []string // for a salvage
}

// Escrows returns them as of the last round.
func (g *Guard) Escrows() Escrows {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.escrows
}

// keepInEscrow comes before any edit passes between two ends that have some gaps (R32).
func (m *meeting) keepInEscrow(gaps []replica.HeadGap) error {
	m.mu.Lock()
	maps.DeleteFunc(m.settled, func(_ causal.Head, at time.Time) bool { return time.Since(at) > m.Memory })
	gaps = slices.DeleteFunc(gaps, func(gap replica.HeadGap) bool { return !m.settled[gap.Earlier].IsZero() })
	m.mu.Unlock()
	if len(gaps) == 0 {
		return nil
	}
	defer wire.KeepOpen(m.ctx, m.conn, pingEvery)()
	return m.Replica.KeepInEscrow(m.ctx, replica.Escrow{Gaps: gaps})
}

// SettleEscrows has the keepers judge the gaps of each escrow, until ctx ends.
func (g *Guard) SettleEscrows(ctx context.Context, round time.Duration) {
	var asked []replica.Escrow // at the last poll
	for pause, wait := 0, 0; signal.Sleep(ctx, round); wait-- {
		escrows, err := g.Replica.Escrows(ctx)
		switch {
		case err != nil:
			continue
		case len(escrows) == 0:
			pause, wait = 0, 0
		case wait <= 0:
			asked = escrows
			confirmed := g.askAuthors(ctx, escrows)
			for _, e := range escrows {
				g.settle(ctx, e, confirmed)
			}
			pause = min(max(2*pause, 1), pollRoundsMax)
			wait = pause
			if escrows, err = g.Replica.Escrows(ctx); err != nil {
				continue
			}
		}
		var names Escrows
		for _, e := range escrows {
			if len(e.ToSalvage()) > 0 {
				names.Suspect = append(names.Suspect, e.Name)
			} else if slices.ContainsFunc(asked, func(then replica.Escrow) bool { return wasInVain(then, e) }) {
				names.Unjudged = append(names.Unjudged, e.Name)
			}
		}
		g.mu.Lock()
		g.escrows = names
		g.mu.Unlock()
	}
}

// wasInVain reports whether an escrow still waits for something that it did when it was last asked about.
func wasInVain(then, now replica.Escrow) bool {
	// Gaps are added at the end, and an escrow whose terms cannot be read has none.
	return then.Name == now.Name && (len(now.Gaps) == 0 || slices.Contains(then.Gaps, now.Gaps[0]))
}

// settle closes the gaps that their authors have confirmed, those that a keeper does, and those that no member can ever judge.
// A gap that is a fork makes its dots suspect, and stays, so that each start finds the fork again.
func (g *Guard) settle(ctx context.Context, e replica.Escrow, byAuthors map[replica.HeadGap]bool) {
	var closed, open []replica.HeadGap
	for _, gap := range e.Gaps {
		if byAuthors[gap] {
			closed = append(closed, gap)
		} else {
			open = append(open, gap)
		}
	}
	var suspect causal.DotSet
	for i, p := range g.poll(ctx, open) {
		gap, origin := open[i], open[i].Earlier.Origin
		switch finding := p.Findings[0]; {
		case finding == causal.Forked:
			suspect = suspect.Union(causal.DotSet{{Origin: origin, After: gap.Common, Through: gap.Earlier.Counter}})
			if gap.Behind {
				_ = g.Found(Fork{origin, g.self}) // no connection is to be ended
			}
		case finding == causal.Same || !p.Pending() && !g.hasForked(origin):
			closed = append(closed, gap)
		}
	}
	// A disk that was only rolled back gets its lost edits from its peers, if they had left it.
	unconfirmed := func(d replica.Doubt) bool { return g.Replica.Heads().Judge(d.Cited) != causal.Same }
	confirmed := slices.DeleteFunc(slices.Clone(e.Doubts), unconfirmed)
	if ctx.Err() != nil || len(closed)+len(confirmed)+len(suspect.Without(e.Suspect)) == 0 {
		return
	}
	g.mu.Lock()
	for _, gap := range closed {
		g.settled[gap.Earlier] = time.Now()
	}
	g.mu.Unlock()
	_ = g.Replica.SettleEscrow(ctx, e.Name, replica.Escrow{Gaps: closed, Doubts: confirmed, Suspect: suspect}) // or the next poll does
}

// hasForked reports whether this member, or any salvage, has found a fork in an origin.
func (g *Guard) hasForked(origin causal.Origin) bool {
	found := func(s *roster.Salvage) bool { return s.Forked.Last(origin) > 0 }
	return slices.Contains(g.NodeState.Get().Forked, origin) || slices.ContainsFunc(g.Replica.Roster().Salvages(), found)
}
