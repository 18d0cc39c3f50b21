package replication

import (
	"maps"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/nodestate"
)

// touch keeps on the disk whether the member has a live link (R15). It needs Gossip.mu.
type touch struct {
	origin causal.Origin // under which the disk says that it has, or zero
}

// judge changes the node state only when the answer does, since each change is a write.
func (t *touch) judge(g *Gossip, clock causal.Clock) {
	origin, heard := g.Replica.Origin(), false
	for p := range g.core.Peers {
		heard = heard || !p.Quiet
	}
	if !heard || origin != t.origin {
		t.lose(g)
	}
	if !heard || t.origin != 0 {
		return
	}
	t.origin = origin
	settled := g.Ready() && !g.RecoveringEdits() // or an origin that the clock lacks may yet come back
	g.NodeState.Change(func(s *nodestate.State) {
		s.GainTouch(origin)
		maps.DeleteFunc(s.InTouch, func(o causal.Origin, _ uint64) bool { return settled && o != origin && clock[o] == 0 })
	})
}

func (t *touch) lose(g *Gossip) {
	if o := t.origin; o != 0 {
		t.origin = 0
		confirmed := causal.Dot{Origin: o, Counter: g.unsent().Held[o]}
		g.NodeState.Change(func(s *nodestate.State) { s.LoseTouch(confirmed) })
	}
}
