package replication

import (
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/fork"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/protocol"
)

// forkRounds is how long a fork is remembered after it last showed.
const forkRounds = 60

// newGuard returns the judge of whether this member and a peer mean the same edits by their dots.
func (g *Gossip) newGuard() *fork.Guard {
	return fork.NewGuard(fork.Options{
		Replica: g.Replica, NodeState: g.NodeState, Memory: forkRounds * g.Round, NotResumed: g.NotResumed,
		OnFork: func(f fork.Fork) {
			g.Counters.Forks.Add(1)
			g.Logger.Error("a member has used its dots twice, so a link is refused",
				"of", g.name(f.Origin.Member()), "origin", f.Origin.String(), "peer", g.name(f.Peer))
		},
		OnWentBack: func() {
			g.change(func() {
				g.markStale(nodestate.PeerAhead) // no link will say so
				for _, l := range g.links {
					l.conn.Close()
				}
			})
		},
		OnOvertaken: func(peer causal.MemberID) { g.change(func() { g.noteResumed(g.name(peer)) }) },
	})
}

// NoteForkInLog is told that a log which was set aside holds another branch of an origin than the replica does.
func (g *Gossip) NoteForkInLog(origin causal.Origin) {
	_ = g.guard.Found(fork.Fork{Origin: origin, Peer: g.self}) // no connection is to be ended
}

// smallCluster is the most members of which each keeps the hashes of all, so that any two can compare any heads.
const smallCluster = 8

// keepHashes has the replica keep the hashes at least of its two neighbours on the first ring. Those two then keep
// this member's, and can confirm a disk image of it that is older than every log. They are its neighbours however
// many rings there are.
func (g *Gossip) keepHashes(members protocol.Members) {
	kept := members
	if len(kept) > smallCluster {
		kept = protocol.Neighbours(g.self, members, 1)
	}
	g.Replica.Heads().KeepHistoryOf(kept)
}
