package node

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/node/health"
	"depotledger.example/depot/internal/replication"
)

// absences remembers when the route to each member was lost. It learns that when it is next asked,
// which the log of conditions does every few rounds.
type absences struct {
	mu sync.Mutex
	// lost has every peer that has been seen. The time is zero while there is a route to it.
	lost map[causal.MemberID]time.Time
}

// observe returns the peers that there is no route to, the longest absent first.
func (a *absences) observe(now time.Time, peers []replication.Peer) []health.Absence {
	a.mu.Lock()
	defer a.mu.Unlock()
	lost := make(map[causal.MemberID]time.Time, len(peers))
	var absent []health.Absence
	for _, p := range peers {
		since, seen := a.lost[p.ID]
		switch {
		case p.Hops > 0:
			lost[p.ID] = time.Time{}
			continue
		case !seen: // it may have gone before this node started, and Held survives a restart
			since = now.Add(-p.Held)
		case since.IsZero():
			since = now
		}
		lost[p.ID] = since
		absent = append(absent, health.Absence{Name: p.Name, Since: since})
	}
	a.lost = lost
	slices.SortFunc(absent, func(a, b health.Absence) int {
		return cmp.Or(a.Since.Compare(b.Since), cmp.Compare(a.Name, b.Name))
	})
	return absent
}
