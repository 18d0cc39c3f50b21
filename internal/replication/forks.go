package replication

import (
	"context"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/fork"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/wire"
)

// forkRounds is how long a fork is remembered after it last showed.
const forkRounds = 60

// keeperRounds is how long a state delta waits for the keepers of hashes. A call on a slow line takes several round trips.
const keeperRounds = 3

// newGuard returns the judge of whether this member and a peer mean the same edits by their dots.
func (g *Gossip) newGuard() *fork.Guard {
	return fork.NewGuard(fork.Options{
		Replica: g.Replica, NodeState: g.NodeState, Memory: forkRounds * g.Round, NotResumed: g.NotResumed,
		Keepers: g.keepers, AskKeepers: g.pollKeepers, AskAuthor: g.pollAuthor, Patience: keeperRounds * g.Round,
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
// this member's, and can confirm a disk image of it that is older than every log. They are its neighbours in
// every overlay.
func (g *Gossip) keepHashes(members protocol.Members) {
	g.Replica.Heads().KeepHistoryOf(keepersAmong(members, g.self))
}

// keepersAmong returns the members that keep one member's hashes, which are also those whose hashes it keeps.
func keepersAmong(members protocol.Members, of causal.MemberID) []causal.MemberID {
	if len(members) > smallCluster {
		return protocol.RingNeighbours(of, members, 1)
	}
	return members
}

// keepers is keepersAmong, by the present roster.
func (g *Gossip) keepers(of causal.MemberID) []causal.MemberID {
	members := protocol.Members{of} // which may have been removed
	for _, m := range g.Replica.Roster().Members() {
		members = append(members, m.ID)
	}
	slices.Sort(members)
	return keepersAmong(slices.Compact(members), of)
}

// AskKeepers has the members that keep one origin's hashes judge some of its heads. It believes only those that
// confirm this member's head of that origin, and so hold the same branch. A head that none can judge is Unknown.
func (g *Gossip) AskKeepers(ctx context.Context, own causal.Head, heads []causal.Head) []causal.Finding {
	return g.pollKeepers(ctx, own, heads).Findings
}

// PollKeepers is AskKeepers, and also reports whether a later call may learn more: some
// keeper that is still a member was out of reach, or does not yet hold this member's head.
func (g *Gossip) PollKeepers(ctx context.Context, own causal.Head, heads []causal.Head) (findings []causal.Finding, pending bool) {
	p := g.pollKeepers(ctx, own, heads)
	return p.Findings, p.Pending()
}

// askKeeper returns one keeper's findings on a request, or none if it is out of reach.
// One that has a route and no link may be impossible to call, so it is asked along the route too.
// That costs a handshake at each hop, so it waits until the call has failed, or has had its head start.
func (g *Gossip) askKeeper(
	ctx context.Context, keeper causal.MemberID, request []byte, asked int, headStart time.Duration,
) []causal.Finding {
	var relay sync.WaitGroup
	defer relay.Wait()
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	g.mu.Lock()
	_, routed := g.core.Route(keeper)
	linked := g.links[keeper] != nil
	g.mu.Unlock()
	var relayed []causal.Finding
	calling, failed := context.WithTimeout(ctx, headStart)
	defer failed()
	if routed && !linked {
		relay.Go(func() {
			if <-calling.Done(); ctx.Err() != nil {
				return
			}
			if answer, err := g.Ask(ctx, keeper, fork.Relayed(request)); err == nil {
				if findings, err := fork.ParseRelayed(answer, asked); err == nil {
					relayed = findings
					answered()
				}
			}
		})
	}
	if conn, hangUp, err := g.call(ctx, keeper, wire.KindJudge, request); err == nil {
		defer hangUp()
		if findings, err := fork.HearFindings(conn, asked); err == nil {
			answered()
			return findings
		}
	}
	failed()
	relay.Wait()
	return relayed
}

func (g *Gossip) pollKeepers(ctx context.Context, own causal.Head, heads []causal.Head) fork.Poll {
	return g.poll(ctx, append(slices.Clone(g.keepers(own.Origin.Member())), own.Origin.Member()), own, heads, 0)
}

// pollAuthor is pollKeepers with only the origin's own member, and with nobody if that has no route.
func (g *Gossip) pollAuthor(ctx context.Context, own causal.Head, heads []causal.Head) fork.Poll {
	unrouted := func(id causal.MemberID) bool { return !g.Reaches(id) }
	return g.poll(ctx, slices.DeleteFunc([]causal.MemberID{own.Origin.Member()}, unrouted), own, heads, g.Round)
}

func (g *Gossip) poll(
	ctx context.Context, peers []causal.MemberID, own causal.Head, heads []causal.Head, headStart time.Duration,
) (p fork.Poll) {
	const patienceRounds = 10
	ctx, cancel := context.WithTimeout(ctx, patienceRounds*g.Round)
	defer cancel()
	slices.Sort(peers)
	peers = slices.DeleteFunc(slices.Compact(peers), func(id causal.MemberID) bool { return id == g.self })
	questions := append(slices.Clip(heads), own)
	request, answers := fork.AppendQuestions(nil, questions), make([][]causal.Finding, len(peers))
	var calls sync.WaitGroup
	for i, peer := range peers {
		calls.Go(func() { answers[i] = g.askKeeper(ctx, peer, request, len(questions), headStart) })
	}
	calls.Wait()
	for _, m := range g.Replica.Roster().Members() {
		if i, asked := slices.BinarySearch(peers, m.ID); asked && len(answers[i]) == 0 {
			p.Unheard = true
		} else if asked {
			p.Behind = p.Behind || answers[i][len(heads)] == causal.Lacked
			p.Disputed = p.Disputed || answers[i][len(heads)] == causal.Forked
		}
	}
	p.Findings = slices.Repeat([]causal.Finding{causal.Unknown}, len(heads))
	for _, answer := range answers {
		if len(answer) > 0 && answer[len(heads)] == causal.Same {
			for i := range p.Findings {
				p.Findings[i] = max(p.Findings[i], answer[i])
			}
		}
	}
	return p
}
