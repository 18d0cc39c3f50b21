package replication

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/fork"
	"depotledger.example/depot/internal/replication/link3"
	"depotledger.example/depot/internal/replication/packing"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/stream"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/signal"
)

var errReplaced = errors.New("a newer link has taken its place")

// A link that has waited, for bytes or for a turn, reads at least turnBytes before it gives way: about a hundred edits.
// That goes by bytes since time would count other programs' turns too. A frame costs as much as frameWork more.
const turnBytes, frameWork = 8 << 10, 256

// A link is a lasting connection to a peer. One goroutine reads it, and one writes it.
type link struct {
	g      *Gossip
	conn   *transport.Conn
	toSend signal.Nudge
	// turn is held to write to the connection.
	turn signal.Mutex
	// old is nil unless the link is of number 3.
	old *link3.Translator
	// address is where the peer said it can be called, if it made this call.
	address string
	// introduced is what the peer said as the link began.
	introduced introduction
	acks       acks
	policy     policyTalk

	dictionaries dictionaryTalk
	// floor is the peer's, as it last said. Gossip.mu guards it.
	floor causal.Clock
	// sent is the log position up to which own edits have been written to the connection.
	sent atomic.Uint64

	encoder stream.Encoder // the writer's

	// The reader's.
	clocks  abridge.Abridger
	decode  decode
	reached int64 // its place in the lineup
}

// A decode returns the batches of a link's next frame.
type decode func(frame []byte) ([]packed.Batch, error)

// runLink carries a link until it fails. It calls opened once the link is up.
// A caller gives the peer's introduction.
func (g *Gossip) runLink(conn *transport.Conn, dialed bool, address string, introduced []byte, opened func()) error {
	role := fork.Called
	if dialed {
		role = fork.Caller
	}
	peer, err := parseIntroduction(introduced)
	if err != nil {
		return err
	}
	var note []byte
	if peer.stale {
		note = g.introduction().encode()
	}
	var common causal.Clock
	err = g.beginLink(conn, dialed, func() (err error) {
		if common, introduced, err = g.guard.MeetWith(g.ctx, conn, role, note); err == nil && !dialed {
			peer, err = parseIntroduction(introduced)
		}
		return err
	})
	if err == nil {
		err = g.hearIntroduction(conn, peer, common)
	}
	if err != nil {
		return err
	} else if m := g.Replica.Membership(); !g.AcceptStale && m.BansLost() && !m.KnownTo(common) { // it may lack its own removal
		return wire.RefusedStale.Send(conn)
	}
	clock := g.Replica.SyncedClock(g.ctx, false)
	l := &link{g: g, conn: conn, toSend: signal.NewNudge(), turn: signal.NewMutex(), address: address, introduced: peer}
	if conn.Link == format.Previous {
		l.old, l.encoder, l.decode = l.newTranslator(), new(link3.Encoder), new(link3.Decoder).Batches
		defer l.old.Close()
	} else {
		l.encoder, l.decode = packing.NewEncoder(g.codebooks), packing.NewDecoder(g.codebooks).Batches
	}
	if !l.open(dialed, clock) {
		return wire.RefusedBusy
	}
	opened()
	defer l.do(func() {
		delete(g.links, conn.Peer)
		g.core.Step(time.Now(), protocol.LinkDown{Peer: conn.Peer})
	})
	defer g.connector.Link(conn)()
	ctx, cancel := context.WithCancel(g.ctx)
	written := make(chan error, 1)
	go func() { written <- l.write(ctx) }()
	err = l.read()
	cancel()
	conn.Close()
	return errors.Join(err, <-written)
}

// open makes l the link to its peer, unless it is one too many.
func (l *link) open(dialed bool, clock causal.Clock) (admitted bool) {
	g, peer := l.g, l.conn.Peer
	g.change(func() {
		// Another meeting may have isolated this member since this one ended.
		if admitted = g.core.Admits(l.conn.Began(), peer, dialed) && g.guard.Isolation() == nil; admitted {
			if old := g.links[peer]; old != nil {
				old.conn.Close()
			}
			g.links[peer] = l
			g.core.Step(time.Now(), protocol.LinkUp{Peer: peer, Dialed: dialed, Clock: clock})
		}
	})
	return admitted
}

// do is Gossip.change, unless another link has replaced this one.
func (l *link) do(alter func()) error {
	err := errReplaced
	l.g.change(func() {
		if l.g.links[l.conn.Peer] == l {
			err = nil
			alter()
		}
	})
	return err
}

func (l *link) step(e protocol.Event) error { return l.do(func() { l.g.core.Step(time.Now(), e) }) }

func (l *link) read() error {
	l.conn.Gather(l.g.beat.forReader, l.g.beat.framesApart)
	for pace, unbroken := l.g.Budget.Scheduler().Link(), 0; ; { // unbroken counts the bytes since the link last waited
		var kind byte
		var payload []byte
		var err error
		waited := l.conn.Waited()
		if pace.Wait(func() { kind, payload, err = wire.ReceiveOnLink(l.conn) }); l.conn.Waited()-waited >= budget.Slice {
			pace, unbroken = l.g.Budget.Scheduler().Link(), 0 // all others have had their turn meanwhile
			if len(payload) >= turnBytes || l.g.lineup.busy() {
				l.g.lineup.pass(l.reached, pace.Queue)
			}
		} else if unbroken >= turnBytes {
			l.g.lineup.pass(l.reached, pace.Yield)
			unbroken = 0
		}
		unbroken += frameWork + len(payload)
		switch {
		case err != nil:
		case kind == wire.KindMessage:
			err = l.hearMessage(payload)
		case kind == wire.KindPing:
			err = l.hearNotice(payload[0], payload[1:])
		case kind == wire.KindHeads:
			err = l.g.guard.Hear(l.conn.Peer, payload)
		case kind == wire.KindEdits:
			err = l.hearEdits(l.decode, payload)
		case kind == wire.KindSightings:
			err = l.hearSightings(payload)
		case kind == wire.KindRevoked:
			err = l.hearRevoked(payload)
		case kind == wire.KindHolds || kind == wire.KindHeld:
			err = l.hearAck(kind, payload)
		case l.old != nil:
			err = l.hearOld(kind, payload)
		default:
			err = wire.Unexpected(kind)
		}
		if err != nil {
			return err
		}
	}
}

func (l *link) hearNotice(notice byte, body []byte) error {
	switch notice {
	case wire.NoticeFloor:
		return l.hearFloor(body)
	case wire.NoticeLateness:
		return l.hearLateness(body)
	case wire.NoticeTime:
		return l.hearTime(body)
	case wire.NoticePolicyOffer, wire.NoticePolicyQuestion, wire.NoticePolicyNews:
		return l.hearPolicy(notice, body)
	case wire.NoticeDictionaryQuery, wire.NoticeDictionaryOffer, wire.NoticeDictionaryRequest, wire.NoticeDictionaryLoan:
		return l.hearDictionary(notice, body)
	}
	return nil
}

func (l *link) hearMessage(payload []byte) error {
	parse := protocol.ParseMessage
	if l.old != nil {
		parse = l.old.ParseMessage
	}
	m, err := parse(payload, &l.clocks)
	if err != nil {
		return err
	}
	g, peer := l.g, l.conn.Peer
	if s, origins := m.Summary, g.Replica.Origins(); s != nil {
		s.Clock, s.Watermark = origins.Unretired(s.Clock), origins.Unretired(s.Watermark)
	}
	return l.do(func() {
		first := g.core.Peer(peer).Ahead == nil
		if g.core.Step(time.Now(), protocol.Received{Peer: peer, Message: m}); m.Summary != nil {
			g.hearClock(g.core.Peer(peer), first, m.Summary.Reported)
		}
	})
}

// hearEdits gives a frame to the replica, but for the edits that must wait for a state delta.
func (l *link) hearEdits(decode decode, payload []byte) error {
	g := l.g
	batches, err := decode(payload)
	if err != nil {
		return err
	}
	applied := protocol.Applied{Peer: l.conn.Peer, Batches: len(batches), Bytes: len(payload)}
	for _, b := range batches {
		applied.Cost += len(b.Plain) + protocol.BatchOverhead
	}
	g.mu.Lock()
	refused, catchingUp := g.core.Refused(), g.core.CatchingUp()
	g.mu.Unlock()
	// On link 3 a spool is fed whether or not this member has expired, so nothing may be delivered ahead of the delta.
	batches, applied.Edits = g.receiver.Spool(batches, refused || l.old != nil)
	spooled := applied.Edits > 0
	if (len(batches) > 0 || !spooled) && !refused {
		var tally replica.Tally
		tally, err = l.deliver(batches)
		applied.Edits, applied.Duplicates, applied.Dropped =
			applied.Edits+tally.Delivered+tally.Duplicates, tally.Duplicates, tally.Dropped > 0
		if g.beat.count(tally.Delivered); catchingUp {
			g.Counters.ReplayEdits.Add(uint64(tally.Delivered))
		}
		if lag := time.Now().UnixMilli() - tally.Oldest; tally.Delivered > 0 && !catchingUp && lag > g.lag.Load() {
			g.lag.Store(lag)
		}
	}
	if catchingUp || spooled {
		g.Counters.ReplayBytes.Add(uint64(len(payload)))
	}
	return errors.Join(err, l.step(applied))
}

// deliver fails only for a malformed batch, or one of another branch. On any other error the edits are dropped, and are
// subscribed to again.
func (l *link) deliver(batches []packed.Batch) (replica.Tally, error) {
	g := l.g
	tally, err := g.deliver(batches)
	if l.reached = cmp.Or(tally.Last, l.reached); err != nil {
		tally.Dropped++
	}
	if errors.Is(err, codec.ErrMalformed) {
		return tally, err
	} else if forked, ok := errors.AsType[replica.ForkError](err); ok {
		return tally, g.guard.Found(fork.Fork{Origin: forked.Origin, Peer: l.conn.Peer})
	} else if errors.Is(err, replica.ErrDiskFull) {
		g.step(protocol.Halt{})
	}
	return tally, nil
}
