package replication

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/stability"
)

// This file brings what peers and clients say to package nodestate, which decides
// whether the member answers (R16). All but Ready, RetriesInDoubt, RosterUnknown, Distrust, Excuse, saveNodeState and newNonce need Gossip.mu.

// listeningTimeouts, in connect timeouts, is enough for a neighbour's call to time out, and for its next to bring its clock
// over the slowest link on which a call connects at all.
const listeningTimeouts = 6

// trust is what this incarnation has learned of its disk.
type trust struct {
	blank    bool              // it started with no edits at all
	resumed  bool              // from a snapshot of its memory, which no override has excused
	caughtUp bool              // it has been stale in this incarnation, and no longer is
	vouched  bool              // in this wait, it has had all that some whole member reported
	poll     stability.Poll    // as of the last round, while it waits
	excused  []causal.MemberID // from this wait, by the operator
	foreign  []causal.Origin   // own ones that another process has written under
	counted  time.Time         // when the present minute of the doubt about retries began
}

// Ready reports whether this member may answer clients about keys.
func (g *Gossip) Ready() bool { return g.ready.Load() }

// Unvouched reports whether this member knows that its disk has gone back, and has yet to catch up with any whole one.
func (g *Gossip) Unvouched() bool {
	if !g.NodeState.Get().Replaced() {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.trust.vouched
}

// RosterUnknown reports whether damage may have made this member forget who belongs to the cluster, and the operator has not said to go by what is left.
func (g *Gossip) RosterUnknown() bool { return g.Replica.Membership().RosterLost() && !g.AcceptStale }

// reviewNodeState follows every change. It reports whether the core must be told of one.
func (g *Gossip) reviewNodeState() (changed bool) {
	if g.tracker.TakeEarlierDisk() {
		g.NodeState.Change((*nodestate.State).NoteEarlierDisk)
	}
	disk, before := g.NodeState.Get(), g.nodeState
	g.ready.Store(disk.Whole())
	g.Greeting.Review(disk)
	// An empty disk would take a removed member's copy for a current one.
	g.nodeState = protocol.NodeState{Ready: g.Ready() && !g.removed(), Refused: disk.NeedsResync()}
	return g.nodeState != before
}

func (g *Gossip) saveNodeState() {
	if err := g.NodeState.Save(); err != nil {
		g.Logger.Debug("cannot save the node state yet", "error", err) // each round tries again
	}
}

// noteResumed is for proof that this very process has made more than it remembers.
func (g *Gossip) noteResumed(witness string) {
	g.trust.resumed = true
	g.Replica.Renew()
	g.Logger.Error("this process was resumed from a snapshot of its memory, or has a clone",
		"witness", witness, "action", "stop any clone")
}

// Distrust notes that a client has seen more of an incarnation than this disk holds. Unless
// that loss has been made good, the node stops answering until it has.
func (g *Gossip) Distrust(seen replica.Session) {
	if g.AcceptStale && seen.Origin != g.Replica.Incarnation() || g.NodeState.Get().Forgiven(seen.Began) {
		return
	}
	g.change(func() {
		if seen.Origin == g.Replica.Incarnation() {
			g.noteResumed("a client")
		}
		if !g.trust.caughtUp {
			g.markStale(nodestate.ClientSeen)
		}
		g.NodeState.Change(func(disk *nodestate.State) { disk.Forgive(seen.Began) })
	})
	g.saveNodeState()
}

// markStale stops the node answering until it has caught up, unless the operator has accepted stale data.
func (g *Gossip) markStale(why string) {
	if g.AcceptStale && !g.trust.resumed || !g.NodeState.Get().IsNews(why) {
		return
	}
	g.NodeState.Change(func(disk *nodestate.State) { disk.MarkStale(why) })
	g.toTell.Send() // the round saves it
	g.Logger.Warn("this disk is older than it should be, so the node is syncing", "because", why)
}

// hearClock takes in a peer's summary, with how many edits it has heard this member report.
func (g *Gossip) hearClock(p protocol.Peer, first bool, reported uint64) {
	if p.Ahead[g.Replica.Origin()] > 0 {
		g.noteResumed(g.roster.Name(p.ID))
	}
	g.noteForeign(p.Ahead.OfMember(g.self))
	g.clearEdits(p.ID, p.Ahead)
	disk := g.NodeState.Get()
	if lacked := disk.Unexplained(p.Ahead.OfMember(g.self)); len(lacked) > 0 {
		g.guard.NoteBehind()
		g.markStale(whyBehind(g, lacked)) // own edits leave only once they are on this disk, so it has lost some
	}
	if len(p.Ahead) > 0 && g.NodeState.Get().Stale == nodestate.Founding {
		g.NodeState.Change(func(disk *nodestate.State) { disk.Stale = nodestate.Overtaken })
	}
	if !first {
		return
	}
	had := g.Replica.Clock()
	if had.Join(disk.LogHeld); reported > g.Replica.Origins().Total(had) {
		if g.markStale(nodestate.PeerHeard); g.trust.blank {
			g.NodeState.Change((*nodestate.State).NoteEarlierDisk)
		}
	}
	if g.trust.blank && !g.AcceptStale && !g.Greeting.Over() && len(p.Ahead) > 0 {
		g.NodeState.Change(func(disk *nodestate.State) { disk.Await(p.Ahead) })
	}
	g.Greeting.Heard(p.ID)
}

// whyBehind returns why the disk is stale, given some own edits that a peer holds and that its log never did.
func whyBehind(g *Gossip, lacked causal.Clock) string {
	if !g.trust.resumed && g.NodeState.Get().OnlyLogWasLost(lacked, g.Replica.Origins().With(g.Replica.Clock())) {
		return nodestate.DamagedLog
	}
	return nodestate.PeerAhead
}

// newNonce names a poll. It is random, since a lost disk takes every counter with it, and the wall clock may have gone back.
// Its top bit is set, so it is never zero, and always of one length.
func newNonce() uint64 {
	var b [8]byte
	rand.Read(b[:])
	return binary.LittleEndian.Uint64(b[:]) | 1<<63
}

// ErrExcusesMajority refuses an excuse after which this member's next disk could pass for a new member's.
var ErrExcusesMajority = errors.New("a member that may never have answered cannot do without a majority of the others, or of those added before it, since they must record its first answer: bring more of them within reach")

// Excuse lets the wait of a stale disk end without word from some members.
func (g *Gossip) Excuse(members []causal.MemberID) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.NodeState.Get().Stale == "" {
		return nil
	}
	excused := slices.Compact(slices.Sorted(slices.Values(slices.Concat(g.trust.excused, members))))
	if _, allowed := g.trust.poll.Excusing(excused, g.witnesses(g.rounds.clock), g.roster.JoinedSince(g.self)); !allowed {
		return ErrExcusesMajority
	}
	g.trust.excused = excused
	g.toTell.Send()
	return nil
}

// witnesses is nodestate.Evidence.Witnesses.
func (g *Gossip) witnesses(clock causal.Clock) int {
	if slices.Contains(g.roster.Joined(), g.self) && len(clock.OfMember(g.self)) == 0 {
		return len(g.roster.All()) - 1
	}
	return 0
}

// reviewDebuts puts on record the debuts that have been heard. They are echoed once a round has saved that.
func (g *Gossip) reviewDebuts(disk nodestate.State) {
	if debuts, changed := g.tracker.ReviewDebuts(disk.Debuts, g.roster.Joined(), disk.Stale != ""); changed {
		g.NodeState.Change(func(disk *nodestate.State) { disk.Debuts = debuts })
		g.toTell.Send()
	}
}

// RetriesInDoubt reports whether an idempotency key that this member does not know may be that of a write which it has made.
func (g *Gossip) RetriesInDoubt() bool {
	return g.NodeState.Get().DoubtMinutes > 0 || g.Replica.RetriesInDoubt()
}

// countDoubt is due each round. A pause of any length counts as one minute at most.
func (g *Gossip) countDoubt() {
	if g.NodeState.Get().DoubtMinutes == 0 || g.trust.counted.IsZero() {
		g.trust.counted = time.Now()
	} else if time.Since(g.trust.counted) >= time.Minute {
		g.trust.counted = time.Now()
		g.NodeState.Change(func(disk *nodestate.State) { disk.DoubtMinutes-- })
	}
}

// judgeDisk ends a wait once the durable clock has caught up. The roster must reflect that clock, or a member that it admits would not be asked.
func (g *Gossip) judgeDisk(clock causal.Clock) {
	before := g.NodeState.Get()
	if before.Stale == "" {
		g.trust.excused, g.trust.vouched = nil, false
	} else if before.WaitingSince == 0 {
		g.NodeState.Change(func(disk *nodestate.State) { disk.WaitingSince = g.WallClock().Unix() })
	}
	g.reviewDebuts(before)
	if g.trust.poll = (stability.Poll{}); before.Whole() {
		if before.Unconfirmed && g.heardAll() {
			g.NodeState.Change(func(disk *nodestate.State) { disk.Unconfirmed = false })
		}
		return
	}
	e := nodestate.Evidence{Cover: g.Replica.Origins().With(clock), Poll: g.tracker.Poll(clock)}
	e.Listened, e.Beat = time.Since(g.began) >= listeningTimeouts*g.Endpoint.ConnectTimeout, g.tracker.Stamp(g.self).Beat
	e.LacksOwn = g.guard.Isolation() != nil
	for p := range g.core.Peers {
		e.LacksOwn = e.LacksOwn || !clock.CoversAll(p.Ahead.OfMember(g.self))
	}
	e.Witnesses = g.witnesses(clock)
	e.Poll, _ = e.Poll.Excusing(g.trust.excused, e.Witnesses, g.roster.JoinedSince(g.self)) // an excuse may have come before the records that show a debut
	g.trust.poll, g.trust.vouched = e.Poll, g.trust.vouched || before.Stale != "" && e.Poll.Covered > 0
	after := before
	if after.Review(e); after.Whole() {
		own := slices.Sorted(maps.Keys(g.Replica.Origins().Expand(clock).OfMember(g.self)))
		own = slices.DeleteFunc(own, func(o causal.Origin) bool { return o == g.Replica.Origin() }) // which may yet be resumed
		g.NodeState.Change(func(disk *nodestate.State) {
			replaced := disk.Replaced()
			if disk.Review(e); replaced {
				disk.Explained, disk.ExplainedAt, disk.Unconfirmed = own, disk.Lineage(), !g.heardAll()
			}
		})
		g.trust.caughtUp, g.trust.excused = g.trust.caughtUp || before.Stale != "" && before.Stale != nodestate.Founding, nil
		g.toTell.Send() // others may be waiting for its word
		g.Logger.Info("caught up, and ready")
	}
}
