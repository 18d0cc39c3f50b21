package replication

import (
	"cmp"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/roster"
)

// admissionRounds is the bound on convergence, so a real admission has arrived by then if it can.
const admissionRounds = 20

// Undeclared are the callers that have one of the cluster's certificates, and are not in the roster. None can
// be refused: its admission may be on its way, or be able to come only through it.
type Undeclared struct {
	mu      sync.Mutex
	callers map[causal.MemberID]*caller
}

type caller struct {
	roster.Member
	rounds int // since its first call
}

// note remembers a caller that the roster lacks, with its address if it has given that.
func (u *Undeclared) note(members *roster.Roster, conn *transport.Conn, address string) {
	if _, known := members.Member(conn.Peer); known {
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.callers == nil {
		u.callers = map[causal.MemberID]*caller{}
	}
	c := cmp.Or(u.callers[conn.Peer], &caller{Member: roster.Member{ID: conn.Peer, Name: conn.PeerName}})
	u.callers[conn.Peer], c.Address = c, cmp.Or(address, c.Address)
}

// Overdue returns those whose admission has not come in good time. It is called once in each round.
func (u *Undeclared) Overdue(members *roster.Roster) (overdue []roster.Member) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for id, c := range u.callers {
		if _, known := members.Member(id); known || members.Removed(id) {
			delete(u.callers, id)
		} else if c.rounds++; c.rounds > admissionRounds {
			overdue = append(overdue, c.Member)
		}
	}
	return overdue
}
