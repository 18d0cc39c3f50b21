package replication

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// cloneMemory is how long after a clone's last write this member still speaks of it.
const cloneMemory = 10 * time.Minute

// noteForeign is told of own edits that a peer had before this member did, so that another process made them. It needs mu.
func (g *Gossip) noteForeign(edits causal.Clock) {
	for origin := range edits {
		if !g.trust.resumed && !slices.Contains(g.trust.foreign, origin) { // a resume's other life has ended
			g.trust.foreign = append(g.trust.foreign, origin)
		}
	}
}

// cloned reports whether another process has lately written as this member, since this one began.
// It goes by wall clocks, since a clone's edits are otherwise like those of an earlier disk. It only raises a condition.
func (g *Gossip) cloned() bool {
	g.mu.Lock()
	foreign := g.trust.foreign
	g.mu.Unlock()
	if len(foreign) == 0 {
		return false
	}
	at, now := g.Replica.Frontier(), g.WallClock()
	after := now.Add(-min(time.Since(g.began), cloneMemory)).UnixMilli()
	return slices.ContainsFunc(foreign, func(o causal.Origin) bool {
		stamp := at.LastStamp(o)
		return stamp > after && stamp < now.Add(cloneMemory).UnixMilli()
	})
}
