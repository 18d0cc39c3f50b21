package replication

import (
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
)

const (
	// removedCallRounds is how often a removed member that owes nothing asks again.
	removedCallRounds = 8
	// custodyRounds is how long an answer is believed. The next calls may be to other members.
	custodyRounds = 2 * removedCallRounds
)

// A custody is the evidence that a removed member's disk may go: a staying member has lately said that it holds the same edits.
// It is kept only in memory, since that member may lose its disk while this one is off. It is safe for concurrent use.
type custody struct{ last atomic.Pointer[confirmation] }

type confirmation struct {
	member causal.MemberID
	edits  causal.Clock
	at     time.Time
}

func (k *custody) confirm(member causal.MemberID, edits causal.Clock) {
	k.last.Store(&confirmation{member, edits, time.Now()})
}

// forget is for a sign that the edits, or the removal, have been lost somewhere.
func (k *custody) forget() { k.last.Store(nil) }

// doubt withdraws a member's confirmation, since it has not repeated it.
func (k *custody) doubt(member causal.MemberID) {
	if c := k.last.Load(); c != nil && c.member == member {
		k.last.CompareAndSwap(c, nil)
	}
}

// holds reports whether a confirmation that is younger than some age covers the edits.
func (k *custody) holds(edits causal.Clock, age time.Duration) bool {
	c := k.last.Load()
	return c != nil && time.Since(c.at) < age && c.edits.CoversAll(edits)
}

// HandedOver reports whether this member has been refused as removed by a staying member that holds all that it does.
func (g *Gossip) HandedOver() bool {
	g.mu.Lock()
	linked := len(g.links) > 0 // and so may gain more at any moment
	g.mu.Unlock()
	return !linked && g.removed() && g.custody.holds(g.holdings(), custodyRounds*g.Round+g.Endpoint.Timeout)
}

// holdings returns the edits that a removed member must hand over. The clock does not show
// those in a log that was set aside, so for them it names its next edit, which no peer has.
func (g *Gossip) holdings() causal.Clock {
	recoveringEdits, held := g.RecoveringEdits(), g.Replica.Clock()
	if recoveringEdits {
		held[g.Replica.Origin()]++
	}
	return held
}
