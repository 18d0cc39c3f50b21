package replication

import (
	"errors"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/transport"
)

// A stale disk may have forgotten a forced removal, and may reach the removed member first. It would then pass that member's
// later edits to peers that have shut it out. So a link begins with introductions, and the stale disk hears of such removals before any edit crosses.
//
// The called end's introduction is in its first frame, whose content release 2.0 ignores. The caller's is a note
// on its heads, and is sent only to an end that has said that it is stale.

// errTainted ends a link that would carry such edits.
var errTainted = errors.New("this disk may have taken edits from a member that was removed by force, and the peer lacks them")

// errUnwarned puts off a link that might bring them.
var errUnwarned = errors.New("the peer's disk is stale, and does not know of a forced removal whose record is on its way here")

// hearsayRounds is how long a peer's word of a removal may outlast its link, since the record of that may yet be lost with its disk.
const hearsayRounds = 60

// An introduction is what one end of a link says before the other trusts it.
type introduction struct {
	stale  bool
	forced []causal.MemberID
	ages   []removalAge // of some of those
}

// encode returns nothing if there is nothing to say.
func (i introduction) encode() []byte {
	if !i.stale && len(i.forced) == 0 {
		return nil
	}
	b := codec.AppendList(codec.AppendBool(nil, i.stale), i.forced, func(id causal.MemberID, b []byte) []byte { return codec.AppendUint(b, id) })
	if len(i.ages) > 0 {
		b = codec.AppendList(b, i.ages, removalAge.append)
	}
	return b
}

func parseIntroduction(encoded []byte) (introduction, error) {
	if len(encoded) == 0 {
		return introduction{}, nil
	}
	r := codec.NewReader(encoded)
	i := introduction{stale: r.Bool(), forced: codec.ReadList(r, 1, causal.ReadMember)}
	if r.More() {
		i.ages = codec.ReadList(r, 2, readRemovalAge)
	}
	return i, r.Done()
}

func (g *Gossip) introduction() introduction {
	i, members := introduction{stale: g.NodeState.Get().Stale != "", ages: g.removalAges()}, g.Replica.Roster()
	for _, m := range members.All() {
		if members.Forced(m.ID) {
			i.forced = append(i.forced, m.ID)
		}
	}
	return i
}

// hearsay is what a stale disk has been told of forced removals. Gossip.mu guards it.
type hearsay struct {
	// forced has when each was last told of, and tainted when that member's edits last ended a link.
	forced, tainted lately
}

// lately is some members, each with the time at which something last held of it.
type lately map[causal.MemberID]time.Time

// within forgets those from before a span, and returns the rest in order.
func (l lately) within(span time.Duration) []causal.MemberID {
	maps.DeleteFunc(l, func(_ causal.MemberID, at time.Time) bool { return time.Since(at) > span })
	return slices.Sorted(maps.Keys(l))
}

// shunned reports whether a member is removed, or is said to be. It needs mu.
func (g *Gossip) shunned(id causal.MemberID) bool {
	return g.roster.Removed(id) || slices.Contains(g.saidForced(), id)
}

// saidForced returns the members that a stale disk's peers say are removed by force. It needs mu.
func (g *Gossip) saidForced() []causal.MemberID {
	if g.NodeState.Get().Stale != "" {
		for _, l := range g.links {
			g.hearForced(l.introduced.forced)
		}
	}
	return g.hearsay.forced.within(hearsayRounds * g.Round)
}

// unwarned reports whether a peer is a stale disk that is unaware of a removal which this one has only heard of.
// It is told once the record is here, since hearsay that was passed on would never expire. It needs mu.
func (g *Gossip) unwarned(peer introduction) bool {
	return peer.stale && slices.ContainsFunc(g.saidForced(), func(id causal.MemberID) bool {
		return !g.roster.Forced(id) && !slices.Contains(peer.forced, id)
	})
}

func (g *Gossip) hearForced(forced []causal.MemberID) {
	for _, id := range forced {
		if id != g.self {
			g.hearsay.forced[id] = time.Now()
		}
	}
}

// clearEdits is given a peer's edits that this disk lacks. Those of members that the peer has shut out are no thief's. It needs mu.
func (g *Gossip) clearEdits(peer causal.MemberID, ahead causal.Clock) {
	disk, l := g.NodeState.Get(), g.links[peer]
	if len(disk.Met) == 0 || l == nil {
		return
	}
	if cleared := ahead.Of(func(id causal.MemberID) bool { return slices.Contains(l.introduced.forced, id) }); !disk.BeforeMeeting.CoversAll(cleared) {
		cleared.Join(disk.BeforeMeeting)
		g.NodeState.Change(func(s *nodestate.State) { s.BeforeMeeting = cleared })
	}
}

// clearEarlierEdits is clearEdits for those that this disk had before their member's removal.
func (g *Gossip) clearEarlierEdits(ages []removalAge, asked time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	clock := g.Replica.Clock()
	g.ages.noteGains(clock)
	for _, removal := range ages {
		if disk := g.NodeState.Get(); len(disk.Met) > 0 && g.ages.tookBefore(removal, asked) {
			cleared := clock.OfMember(removal.member)
			cleared.Join(disk.BeforeMeeting)
			g.NodeState.Change(func(s *nodestate.State) { s.BeforeMeeting = cleared })
			delete(g.hearsay.tainted, removal.member)
		}
	}
}

// hearIntroduction returns why a link may not open, or nil. common is the clock that both ends have.
func (g *Gossip) hearIntroduction(conn *transport.Conn, i introduction, common causal.Clock) error {
	if g.NodeState.Get().Stale == "" {
		return nil
	}
	g.clearEarlierEdits(i.ages, conn.Began())
	if err := g.checkTaint(i, common); err != nil {
		return err
	}
	peer := conn.Peer
	if i.stale { // it may have met anybody
		peer = nodestate.Anybody
	}
	if !g.NodeState.Get().HasMet(peer) {
		g.NodeState.Change(func(s *nodestate.State) { s.Meet(peer, g.Replica.Clock()) })
		g.saveNodeState()
	}
	return nil
}

// checkTaint hangs up on some members, and returns errTainted if a peer lacks edits that this disk may have had from them.
func (g *Gossip) checkTaint(i introduction, common causal.Clock) (err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.unwarned(i) {
		return errUnwarned
	}
	g.hearForced(i.forced)
	for conn := range g.conns {
		if l := g.links[conn.Peer]; g.shunned(conn.Peer) || l != nil && g.unwarned(l.introduced) {
			conn.Close()
		}
	}
	incoming := g.receiver.Progress() // before the clock, which an install raises
	disk, clock := g.NodeState.Get(), g.Replica.Clock()
	for _, id := range g.saidForced() {
		switch {
		case disk.HasMet(id) && len(clock.OfMember(id).Beyond(disk.BeforeMeeting).Beyond(common)) > 0:
			g.hearsay.tainted[id], err = time.Now(), errTainted
		case g.links[id] != nil || incoming != nil && incoming.Sender == id: // more may yet be delivered, until that has ended
			err = errTainted
		}
	}
	return err
}
