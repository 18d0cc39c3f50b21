package node

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication"
)

// MemberStatus is one member as this node sees it.
type MemberStatus struct {
	Name               string          `json:"name"`
	ID                 causal.MemberID `json:"id"`
	Address            string          `json:"address"`
	State              string          `json:"state"`
	Self               bool            `json:"self"`
	Neighbour          bool            `json:"neighbour"`
	Hops               int             `json:"hops"`
	BehindEdits        uint64          `json:"behind_edits"`
	HoldingBackSeconds float64         `json:"holding_back_seconds"`
	// UnreachableSeconds is how long there has been no route to it, or 0.
	UnreachableSeconds float64 `json:"unreachable_seconds,omitzero"`
	// Version and Level are as of its last report, and absent until it has made one.
	Version string `json:"version,omitempty"`
	Level   int    `json:"level,omitempty"`
}

// Members returns every member, past ones too, in the order of their IDs.
func (n *Node) Members() []MemberStatus {
	members, view := n.roster(), n.incarnation.Load().gossip.View()
	peers := map[causal.MemberID]replication.Peer{}
	for _, p := range view.Peers {
		peers[p.ID] = p
	}
	unreachable, now := map[string]time.Duration{}, time.Now()
	for _, absence := range n.absences.observe(now, view.Peers) {
		unreachable[absence.Name] = now.Sub(absence.Since)
	}
	total := n.Replica().Origins().Total(view.Clock)
	var all []MemberStatus
	for _, m := range members.All() {
		p, isPeer := peers[m.ID]
		s := MemberStatus{Name: m.Name, ID: m.ID, Address: m.Address, Self: m.ID == n.Self().ID, Neighbour: p.Linked, Hops: p.Hops, BehindEdits: p.Behind}
		if s.Version, s.Level = p.Release, levelOf(p); s.Self {
			s.Version, s.Level = n.opts.Version, n.Format().Level()
		}
		if isPeer {
			s.UnreachableSeconds = unreachable[m.Name].Seconds()
		}
		if isPeer && holdsBack(p) {
			s.HoldingBackSeconds = p.Held.Seconds()
		}
		switch {
		case members.Removed(m.ID):
			s.State = "removed"
		case members.Leaving(m.ID):
			s.State = "leaving"
		case p.Expired:
			s.State = "expired"
		case !s.Self && p.Hops == 0:
			s.State, s.BehindEdits = "away", total-min(total, p.Delivered)
		case isPeer && (holdsBack(p) || p.Waiting || p.Stranded) || s.Self && (!n.Ready() || view.Unsent.Stranded || view.CatchUp != nil):
			s.State = "behind"
		default:
			s.State = "current"
		}
		all = append(all, s)
	}
	return all
}
