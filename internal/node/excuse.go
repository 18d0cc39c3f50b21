package node

import (
	"fmt"

	"depotledger.example/depot/internal/causal"
)

// Excuse lets a member whose disk is stale answer without word from some others, once it has caught up with the rest.
// That holds for this wait alone, and not past a restart. It does nothing to a member that is not waiting.
func (n *Node) Excuse(names []string) error {
	members := n.roster()
	ids := make([]causal.MemberID, len(names))
	for i, name := range names {
		m, ok := members.Named(name)
		if !ok || m.ID == n.Self().ID {
			return fmt.Errorf("%s: %w", name, ErrNoSuchMember)
		}
		ids[i] = m.ID
	}
	return n.incarnation.Load().gossip.Excuse(ids)
}
