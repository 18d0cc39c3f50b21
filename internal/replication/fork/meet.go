package fork

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/storage/disk"
)

// A Role is one end's part in a meeting.
type Role int

// The roles at the start of a link, and at the start of a state delta.
const (
	Caller Role = iota
	Called
	Asker
	Sender
)

// pingEvery keeps the peer waiting while the log is searched.
const pingEvery = time.Second / 2

// A meeting is one end of the exchange that opens a link or a transfer:
//
//	called or sender     caller or asker
//	hello            →
//	                 ←   hello, verdict
//	verdict          →
type meeting struct {
	*Guard
	ctx  context.Context
	conn *transport.Conn
	role Role
	// holdBack is set for an asker.
	holdBack func(senderHas causal.Clock) error

	own, peer     hello
	given, gotten verdict
}

// Meet compares heads with the peer on a new connection. If that may go on, it returns the clock that both ends have.
// A sender must have taken its snapshot, so that this cannot gain a branch afterwards.
func (g *Guard) Meet(ctx context.Context, conn *transport.Conn, role Role) (common causal.Clock, err error) {
	common, _, err = g.MeetWith(ctx, conn, role, nil)
	return common, err
}

// MeetWith is Meet, and also exchanges notes. Release 2.0 refuses a note, so only a peer that has asked may be given one.
func (g *Guard) MeetWith(ctx context.Context, conn *transport.Conn, role Role, note []byte) (common causal.Clock, peerNote []byte, _ error) {
	return (&meeting{Guard: g, ctx: ctx, conn: conn, role: role}).run(note)
}

// MeetSender is Meet for the asker of a state delta. Once holdBack has returned, the replica must deliver none of the
// edits that the sender has, so that it cannot gain another branch of those.
func (g *Guard) MeetSender(ctx context.Context, conn *transport.Conn, holdBack func(senderHas causal.Clock) error) error {
	_, _, err := (&meeting{Guard: g, ctx: ctx, conn: conn, role: Asker, holdBack: holdBack}).run(nil)
	return err
}

func (m *meeting) run(note []byte) (common causal.Clock, peerNote []byte, _ error) {
	takeHeads := func() error {
		m.own = hello{m.Replica.Heads().Of(m.Replica.Clock()), m.questions(m.conn.Peer), note}
		return nil
	}
	steps := []func() error{takeHeads, m.sendHello, m.hearHello, m.hearVerdict, m.sendVerdict, m.conclude}
	switch m.role {
	case Caller:
		steps = []func() error{takeHeads, m.hearHello, m.sendHello, m.sendVerdict, m.hearVerdict, m.conclude}
	case Asker:
		holdBack := func() error { return m.holdBack(clockOf(m.peer.heads)) }
		steps = []func() error{m.hearHello, holdBack, takeHeads, m.sendHello, m.sendVerdict, m.hearVerdict, m.conclude}
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, nil, err
		}
	}
	common = m.peerHas()
	common.Meet(clockOf(m.own.heads))
	return common, m.peer.note, nil
}

func (m *meeting) peerHas() causal.Clock {
	has := clockOf(m.peer.heads)
	has.Join(m.gotten.has)
	return has
}

func clockOf(heads []causal.Head) causal.Clock {
	clock := make(causal.Clock, len(heads))
	for _, h := range heads {
		clock.Raise(h.Dot)
	}
	return clock
}

func (m *meeting) sendHello() error { return m.conn.Send(wire.KindHeads, m.own.append(nil)) }

func (m *meeting) hearHello() error {
	payload, err := wire.Expect(m.conn, wire.KindHeads, wire.FrameBytesMax)
	if err == nil {
		m.peer, err = parseHello(payload)
	}
	return err
}

func (m *meeting) sendVerdict() error {
	stopPings := wire.KeepOpen(m.ctx, m.conn, pingEvery)
	m.given = verdict{findings: m.judge(), has: causal.Clock{}}
	stopPings()
	clock, told := m.Replica.Origins().With(m.Replica.Clock()), clockOf(m.own.heads)
	for _, h := range m.peer.heads {
		if h.Origin.Member() == m.conn.Peer || told[h.Origin] == 0 {
			m.given.has.Raise(causal.Dot{Origin: h.Origin, Counter: clock.Last(h.Origin)})
		}
		if end := m.Replica.Heads().Retired(h.Origin); told[h.Origin] == 0 && 0 < end.Counter && end.Counter < h.Counter {
			m.given.ends = append(m.given.ends, end)
		}
	}
	if err := m.ctx.Err(); err != nil { // a search that was cut short says nothing
		return err
	}
	return m.conn.Send(wire.KindVerdict, m.given.append(nil))
}

// judge returns a finding for each of the peer's heads.
func (m *meeting) judge() []causal.Finding {
	judge, heads := m.Replica.Heads(), m.peer.all()
	findings := make([]causal.Finding, len(heads))
	var passed []causal.Head
	for i, h := range heads {
		switch findings[i] = judge.Judge(h); {
		case findings[i] != causal.Unknown:
		case i >= len(m.peer.heads) || h.Origin.Member() == m.conn.Peer:
			findings[i] = max(causal.Unknown, judge.JudgeByLog(heads[i:i+1], 0)[h])
		default:
			passed = append(passed, h)
		}
	}
	var reach uint64
	if m.isLink() {
		reach = replica.RecentEntries
	}
	logged := judge.JudgeByLog(passed, reach)
	for i, h := range heads {
		finding, searched := logged[h]
		findings[i] = max(findings[i], finding)
		// A branch that parts further back shows as soon as a replay brings its next batch, so that is no gap.
		next := causal.Dot{Origin: h.Origin, Counter: h.Counter + 1}
		if m.isLink() && !searched && slices.Contains(passed, h) && m.Replica.Log().Holds(next) {
			findings[i] = causal.Lacked
		}
	}
	return findings
}

func (m *meeting) isLink() bool { return m.role == Caller || m.role == Called }

func (m *meeting) hearVerdict() error {
	payload, err := wire.Expect(m.conn, wire.KindVerdict, wire.FrameBytesMax)
	if err == nil {
		m.gotten, err = parseVerdict(payload, len(m.own.heads)+len(m.own.questions))
	}
	return err
}

// conclude acts on both verdicts. Both ends find the same forks, except in an origin that one has retired.
// An end that is isolated tells the other.
func (m *meeting) conclude() (err error) {
	peer := m.conn.Peer
	forked := slices.Concat(forkedAmong(m.peer.all(), m.given), forkedAmong(m.own.all(), m.gotten))
	if end, ok := errors.AsType[replica.ForkError](m.Replica.Heads().Compare(m.gotten.ends)); ok {
		forked = append(forked, end.Origin)
	}
	m.forget(peer, forked)
	for _, origin := range forked {
		err = m.Found(Fork{origin, peer})
	}
	if err != nil {
		return err
	}
	if present := m.Replica.Origin(); clockOf(m.peer.heads)[present] > 0 && m.Replica.Clock()[present] == 0 {
		m.OnOvertaken(peer) // it has no head here to be weighed
	}
	m.adopt(m.peer.heads)
	for i, h := range m.own.heads {
		if h.Origin.Member() == m.self {
			m.weighOwn(h, m.gotten.findings[i], peer, m.gotten.has[h.Origin])
		}
	}
	m.closeQuestions()
	if err := m.Isolation(); err != nil {
		m.OnWentBack()
		return errors.Join(err, wire.RefusedWentBack.Send(m.conn))
	}
	if !m.isLink() {
		return m.allowDelta()
	}
	// Release 3.0 cannot judge the heads of any member that has been away for some seconds, which is no sign of a gap.
	if m.Replica.Format().Level() == format.Current {
		_ = m.keepInEscrow(m.gaps()) // the edits on a full or failed disk must still leave
	}
	return nil
}

// allowDelta weighs the heads that the end which is ahead could not judge. A state delta would join two branches
// there, and drop writes of both. So an end that knows itself to hold a branch refuses.
// An asker consults the members that keep the hashes, and keeps those heads. Both ends keep an escrow.
func (m *meeting) allowDelta() error {
	own := unjudgedAmong(m.own.heads, m.gotten)
	for _, f := range m.Forks() {
		if slices.ContainsFunc(own, func(h causal.Head) bool { return h.Origin == f.Origin }) {
			return fmt.Errorf("the peer cannot tell which branch of %s it holds: %w", f.Origin, ErrForked)
		}
	}
	if m.role != Asker {
		_ = m.keepInEscrow(m.gaps()) // a full or failed disk must still send
		return nil
	}
	gaps, err := m.consultKeepers(m.keptFirst(m.gaps()))
	if err != nil {
		return err
	}
	// A store that is too damaged to checkpoint may need this very state delta for its repair.
	if err := m.keepInEscrow(gaps); err != nil && !errors.Is(err, disk.ErrDamaged) {
		return err
	}
	m.noteUnchecked(slices.Concat(own, unjudgedAmong(m.peer.heads, m.given)))
	return nil
}

func unjudgedAmong(heads []causal.Head, v verdict) (unjudged []causal.Head) {
	for i, h := range heads {
		if v.findings[i] == causal.Unknown && h.Digest != 0 {
			unjudged = append(unjudged, h)
		}
	}
	return unjudged
}

// closeQuestions drops the unchecked heads that the peer has confirmed. A peer that is behind
// confirms none, since it may hold just the branch that a state delta has left.
func (m *meeting) closeQuestions() {
	own, peer, stable := clockOf(m.own.heads), m.peerHas(), m.Replica.Watermark()
	for i, h := range m.own.questions {
		finding := m.gotten.findings[len(m.own.heads)+i]
		// Its author may have lost its hashes with a disk. Until the head is stable, a member that keeps them may yet return.
		forgotten := finding == causal.Unknown && h.Origin.Member() == m.conn.Peer && (own[h.Origin] == 0 || stable.Covers(h.Dot))
		// A head that has shown a fork may be the only sign of it.
		disputed := slices.ContainsFunc(m.Forks(), func(f Fork) bool { return f.Origin == h.Origin })
		if (finding == causal.Same || forgotten && !disputed) && peer[h.Origin] >= own[h.Origin] {
			m.dropUnchecked(h)
		}
	}
}

func forkedAmong(heads []causal.Head, v verdict) (origins []causal.Origin) {
	for i, h := range heads {
		if v.findings[i] == causal.Forked {
			origins = append(origins, h.Origin)
		}
	}
	return origins
}
