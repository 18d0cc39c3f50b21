package replication

import (
	"slices"

	"depotledger.example/depot/internal/signal"
)

// ageTrails lets the replica's trails expire as they cease to be wanted (R15), until the gossip ends.
func ageTrails(g *Gossip) {
	for g.ctx.Err() == nil {
		g.mu.Lock()
		neighbours := slices.Clone(g.core.Neighbours())
		g.mu.Unlock()
		if err := g.Replica.Trails().Age(g.ctx, neighbours); err != nil {
			g.Logger.Debug("the oldest trails cannot expire yet", "error", err)
		}
		signal.Sleep(g.ctx, g.Round)
	}
}
