// Package fork finds a dot that has been used twice, before any edit or watermark crosses a link (R15).
//
// A member that is resumed from a snapshot of its memory, or cloned, goes on with an origin that has gone on
// without it. The two ends of a new link compare each origin's digest. If they hold different branches, one of
// them finds where those part, and has its own renamed. Ordinary repair then brings each branch to the other.
package fork

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
)

// A hello is what each end says first.
type hello struct {
	links int
	heads []causal.Head
	forks causal.Forks
	// copied is how far copies go beyond the heads, doubted is Doubts.Waiting, and lost is Trails.Lost. They are sent since format 2.
	copied, doubted, lost causal.Clock
}

func (h hello) append(b []byte, agreed int) []byte {
	if b = h.forks.Append(appendHeads(codec.AppendUint(b, h.links), h.heads)); agreed >= format.Second {
		b = h.lost.Append(h.doubted.Append(h.copied.Append(b)))
	}
	return b
}

func parseHello(payload []byte, agreed int) (hello, error) {
	r := codec.NewReader(payload)
	h := hello{links: int(r.Uint()), heads: causal.ReadHeads(r), forks: causal.ReadForks(r)}
	if agreed >= format.Second {
		h.copied, h.doubted, h.lost = causal.ReadClock(r), causal.ReadClock(r), causal.ReadClock(r)
	}
	return h, r.Done()
}

func appendHeads(b []byte, heads []causal.Head) []byte {
	return codec.AppendList(b, heads, causal.Head.Append)
}

// A meeting is one end of the exchange that opens a link:
//
//	called                       caller
//	hello                    →
//	                         ←   hello, turn
//	(steps, findings)..., turn →
//	                         ←   (steps, findings)..., turn
//
// Among its steps an end may ask for the heads that the other's copies of an origin imply.
// A turn's end names the origins whose branch the other end must give up, and where it stands in those of the other's that it has retired.
type meeting struct {
	ctx      context.Context
	conn     *transport.Conn
	replica  *replica.Replica
	branches *replica.Branches
	self     causal.MemberID

	own, peer    hello
	yours, mine  []causal.Head // the peer's heads that are of another branch, by who gives way
	retiredThere []causal.Head
	heard        causal.Clock // what other members have in doubt
}

// Meet is for both ends of a new link or transfer, each with the number of other links that it has. If the link may be used,
// it returns the clock that both ends had, and have found to be of the same branches.
// If this end is to give up a branch, the replica has failed with replica.Forked.
func Meet(ctx context.Context, conn *transport.Conn, r *replica.Replica, caller bool, links int) (common causal.Clock, _ error) {
	m := &meeting{ctx: ctx, conn: conn, replica: r, branches: r.Branches(), self: r.Origin().Member()}
	m.own = hello{links, m.branches.Heads(r.Clock()), m.branches.Forks(), m.branches.Copied(), m.branches.Doubts().Waiting(), nil}
	if conn.Format >= format.Second && r.Trails().NamesLost() {
		stop := wire.KeepOpen(ctx, conn, pingEvery)
		m.own.lost = r.Trails().Lost()
		stop()
	}
	steps := []func() error{m.greet, m.hearHello, m.listen, m.inquire, m.endTurn, m.listen}
	if caller {
		steps = []func() error{m.hearHello, m.greet, m.endTurn, m.listen, m.inquire, m.endTurn}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, err
		}
	}
	if len(m.yours) > 0 {
		return nil, fmt.Errorf("it has yet to give up its branch of %s", m.yours[0].Origin)
	}
	theirs, common := m.theirs(), causal.Clock{}
	for _, h := range m.own.heads {
		common.Raise(causal.Dot{Origin: h.Origin, Counter: min(h.Counter, theirs[h.Origin])})
	}
	return common, nil
}

// theirs returns how much the peer holds of each origin, in its clock or retired.
func (m *meeting) theirs() causal.Clock {
	theirs := causal.Clock{}
	for _, h := range slices.Concat(m.peer.heads, m.retiredThere) {
		theirs.Raise(h.Dot)
	}
	return theirs
}

func (m *meeting) greet() error { return m.conn.Send(wire.KindHeads, m.own.append(nil, m.conn.Format)) }

func (m *meeting) hearHello() error {
	payload, err := wire.Expect(m.conn, wire.KindHeads, wire.FrameBytesMax)
	if err != nil {
		return err
	}
	if m.peer, err = parseHello(payload, m.conn.Format); err != nil {
		return err
	}
	defer wire.KeepOpen(m.ctx, m.conn, pingEvery)() // damaged trails may take a pass over the log
	m.branches.Hear(m.peer.forks, m.peer.heads)
	m.heard = m.branches.Doubts().Hear(m.peer.doubted.OfMember(m.conn.Peer))
	if err := m.followForks(); err != nil {
		return err
	}
	same, other, err := m.branches.Compare(m.peer.heads, false)
	if err == nil && m.awaitsTrails() && m.leftUnjudged(slices.Concat(same, other)) {
		return errTrails
	}
	for _, h := range other {
		if m.givesWay(h.Origin) {
			m.mine = append(m.mine, h)
		} else {
			m.yours = append(m.yours, h)
		}
	}
	return err
}

// followForks gives up a branch that the peer has renamed, and notes those that the peer must. Either end's trails may
// lack a fork's witness, so each also looks for the other's head on the branch: the peer's under its new name, and under its old.
func (m *meeting) followForks() error {
	for _, f := range m.peer.forks.OfBranches() {
		if same, _, err := m.branches.Compare(append(headOf(m.peer.heads, f.As, f.Origin), f.Witness), false); err != nil {
			return err
		} else if len(same) > 0 && f.Doubles(same[0].Dot) {
			return m.branches.GiveUp(replica.Forked{Fork: f})
		}
	}
	for _, f := range m.own.forks.OfBranches() {
		same, _, err := m.branches.Compare(headOf(m.peer.heads, f.Origin, f.As), false)
		if err != nil {
			return err
		} else if len(same) > 0 && same[0].Counter > f.Common && m.conn.Format >= format.Second {
			m.yours = append(m.yours, same[0])
		}
	}
	return nil
}

// headOf returns an origin's head under another name, if it is among some.
func headOf(heads []causal.Head, o, as causal.Origin) []causal.Head {
	for _, h := range heads {
		if h.Origin == o {
			h.Origin = as
			return []causal.Head{h}
		}
	}
	return nil
}

var errTrails = errors.New("this member cannot tell which branches the two hold, until the gaps in its trails have been filled")

// awaitsTrails reports whether this end may soon know what it does not now. Silence is not agreement.
// But with no other link there is nobody to ask, and what nobody has is past the horizon.
func (m *meeting) awaitsTrails() bool { return m.replica.Trails().Awaited(m.own.links > 0) }

// leftUnjudged reports whether this end has been through a head of the peer's that is not among some.
func (m *meeting) leftUnjudged(judged []causal.Head) bool {
	had, known := m.replica.Origins().With(m.replica.Clock()), causal.Clock{}
	for _, h := range judged {
		known.Raise(h.Dot)
	}
	return slices.ContainsFunc(m.peer.heads, func(h causal.Head) bool {
		return h.Digest != 0 && !known.Covers(h.Dot) && h.Counter < had.Last(h.Origin)
	})
}

// givesWay reports whether this end's branch is the one to rename. Either would do, and all who hold it
// must follow. So it is that of the end with fewer links, or else of the origin's own member.
// But a rename learns from the trails what the branches' running sums share, so an end that alone has lost those keeps its name.
func (m *meeting) givesWay(o causal.Origin) bool {
	author := o.Member()
	return cmp.Or(compareBool(m.own.lost[o] > 0, m.peer.lost[o] > 0), cmp.Compare(m.own.links, m.peer.links), compareBool(m.conn.Peer == author, m.self == author), cmp.Compare(m.conn.Peer, m.self)) < 0
}

func compareBool(a, b bool) int {
	if a == b {
		return 0
	} else if a {
		return 1
	}
	return -1
}

func (m *meeting) endTurn() error {
	var retired []causal.Head
	for _, h := range m.peer.heads {
		if last := m.branches.Retired(h.Origin); last.Counter > 0 {
			retired = append(retired, last)
		}
	}
	return m.conn.Send(wire.KindTurn, appendHeads(appendHeads(nil, m.yours), retired))
}

// listen answers the peer's questions, until its turn ends.
func (m *meeting) listen() error {
	for {
		stop := wire.KeepOpenWhileHearing(m.ctx, m.conn, pingEvery) // the peer awaits the answer while its question is still on the line
		kind, payload, err := wire.Receive(m.conn, wire.FrameBytesMax)
		stop()
		r := codec.NewReader(payload)
		switch {
		case err != nil:
		case kind == wire.KindTurn:
			m.mine, m.retiredThere = append(m.mine, causal.ReadHeads(r)...), causal.ReadHeads(r)
			return r.Done()
		case kind == wire.KindSteps:
			err = m.answer(r)
		case kind == wire.KindHeads && m.conn.Format >= format.Second:
			carried, past := m.branches.Implied(causal.Origin(r.Fixed()))
			err = m.conn.Send(wire.KindHeads, appendHeads(appendHeads(nil, carried), past))
		default:
			err = wire.Unexpected(kind)
		}
		if err != nil {
			return err
		}
	}
}
