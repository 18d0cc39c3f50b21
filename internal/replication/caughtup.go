package replication

import "time"

// CaughtUpAt returns the latest time at which this member is known to have had all that most of the cluster had.
func (g *Gossip) CaughtUpAt() time.Time {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.judgeLevel()
	return g.core.SurelyInTouchAt(g.rounds.levelAt)
}
