package feeder

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/auth/identity"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/packing"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/wal"
)

// linkTimeout outlasts any pause of a member that is given more than it can take.
const linkTimeout = time.Minute

// lingerSlack keeps a turn that comes a little early from being missed.
const lingerSlack = 5 * time.Millisecond

// A peer plays one neighbour. It says only as much of the protocol as keeps a link live, and keeps to its credit.
type peer struct {
	id     causal.MemberID
	conn   *transport.Conn
	opened time.Time

	// The sender's.
	encoder *packing.Encoder
	frame   []byte
	clocks  abridge.Abridger
	told    causal.Clock
	unsent  []*made
	owes    bool // as it last said
	sentAt  time.Time
	// relayed are the members whose edits it takes from the member, unless it shuns that as a relay.
	relayed []causal.MemberID
	shuns   bool

	// mu guards what the member has said.
	mu     sync.Mutex
	credit protocol.Credit
	status protocol.Status

	// The receiver's. has is guarded by Feeder.mu.
	decoder     *packing.Decoder
	heardClocks abridge.Abridger
	has         causal.Clock
}

// dial opens a link to the real member, as the member whose folder is dir.
func dial(ctx context.Context, dir string, to roster.Member, books *packing.Codebooks) (*peer, error) {
	self, err := identity.Load(filepath.Join(dir, "identity"))
	if err != nil {
		return nil, err
	}
	endpoint := &transport.Endpoint{Identity: self, Network: &transport.TCP{}, ConnectTimeout: linkTimeout, AnswerTimeout: linkTimeout, Timeout: linkTimeout}
	conn, err := endpoint.Dial(ctx, to, nil)
	if err != nil {
		return nil, err
	}
	if err := meet(conn, self.Self().Address); err != nil {
		conn.Close()
		return nil, fmt.Errorf("link to %s: %w", to.Address, err)
	}
	p := &peer{id: self.Self().ID, conn: conn, opened: time.Now()}
	p.encoder, p.decoder = packing.NewEncoder(books), packing.NewDecoder(books)
	return p, nil
}

// meet asks for a link, and claims to have just the heads that the other end has.
func meet(conn *transport.Conn, address string) error {
	if err := conn.Send(wire.KindLink, []byte(address)); err != nil {
		return err
	} else if _, err := wire.Expect(conn, wire.KindProceed, wire.FrameBytesMax); err != nil {
		return err
	}
	hello, err := wire.Expect(conn, wire.KindHeads, wire.FrameBytesMax)
	if err != nil {
		return err
	}
	verdict := codec.AppendList(nil, causal.ReadHeads(codec.NewReader(hello)), func(_ causal.Head, b []byte) []byte { return append(b, byte(causal.Same)) })
	conn.Queue(wire.KindHeads, hello)
	conn.Queue(wire.KindVerdict, codec.AppendUint(causal.Clock{}.Append(verdict), 0))
	sendErr := conn.Flush()
	_, err = wire.Expect(conn, wire.KindVerdict, wire.FrameBytesMax)
	return errors.Join(sendErr, err)
}

// queueSummary tells of the clock, with whatever else the message has.
func (p *peer) queueSummary(m protocol.Message, clock causal.Clock) {
	m.Summary, p.told = &protocol.Summary{Clock: clock.Beyond(p.told).Dots()}, clock
	p.queueMessage(m)
}

func (p *peer) queueMessage(m protocol.Message) {
	m.Status, m.SentAt, m.Owes = protocol.Status{Phase: protocol.Live, Ready: true, Busy: true}, time.Since(p.opened), p.owes
	p.conn.Queue(wire.KindMessage, m.Append(nil, &p.clocks))
}

// hearMessage takes in the member's status and acknowledgements.
func (p *peer) hearMessage(payload []byte) error {
	m, err := protocol.ParseMessage(payload, &p.heardClocks)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.status = m.Status
	if p.credit.Obey(m.Limits); m.Receipt != nil {
		p.credit.Hear(m.Receipt)
	}
	if m.Summary != nil { // for the edits that the member has asked of another peer, which goes unheeded
		m.Delivered = append(m.Delivered, m.Summary.Clock...)
	}
	for _, d := range m.Delivered {
		p.credit.Acknowledge(d)
	}
	return err
}

// subscribe is the first message. It asks for the edits of some members.
func (p *peer) subscribe(members []causal.MemberID, clock causal.Clock) error {
	m := protocol.Message{Distances: []protocol.Distance{{Member: p.id}}, From: clock.Dots()}
	for _, member := range members {
		m.Interests = append(m.Interests, protocol.Interest{Member: member, Edits: true})
	}
	p.has = clock.Clone()
	p.queueSummary(m, clock)
	return p.conn.Flush()
}

// reroute returns the message of a heartbeat. It leaves a relay that is overloaded, as if it had another way to those
// edits, and comes back with all that the clock covers.
func (f *Feeder) reroute(p *peer) (m protocol.Message) {
	p.mu.Lock()
	shuns := p.status.Load >= protocol.DefaultTuning(time.Second, linkTimeout).Overloaded
	p.mu.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	if shuns == p.shuns {
		return m
	}
	for _, member := range p.relayed {
		if m.Interests = append(m.Interests, protocol.Interest{Member: member, Edits: !shuns}); !shuns {
			has := f.clock.OfMember(member)
			m.From = append(m.From, has.Dots()...)
			p.has.Join(has)
		}
	}
	m.From, p.shuns = causal.ClockOf(m.From).Dots(), shuns
	return m
}

// keepAlive pings until the link ends, which its reader reports. A member closes a link after seconds of silence,
// so the pings wait for nothing else: not for the stream to begin, for the member's status, or for crews that outlast the stream.
func (p *peer) keepAlive() {
	for p.conn.Interject(wire.KindPing) == nil {
		time.Sleep(heartbeat)
	}
}

// queueEdits queues those that there is credit for, in order. The oldest of all the peers' waits for no other, so
// that cannot deadlock.
func (p *peer) queueEdits() {
	const frameBytes = 16 << 10 // where a lane cuts one
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.owes && time.Since(p.sentAt) < p.status.Linger-lingerSlack {
		return
	}
	for p.sentAt = time.Now(); len(p.unsent) > 0 && !p.credit.Stalled(); p.frame = p.frame[:0] {
		for ; len(p.unsent) > 0 && len(p.frame) < frameBytes && !p.encoder.Lending(); p.unsent = p.unsent[1:] {
			m := p.unsent[0]
			if !p.credit.Allows(m.First.Origin) {
				break
			}
			if m.First.Origin.Member() == p.id { // the member acknowledges no second route
				p.credit.Spend(m.First, m.Last().Counter, len(m.encoded)+protocol.BatchOverhead)
			}
			p.frame, p.unsent[0] = p.encoder.Append(p.frame, &wal.Entry{First: m.First, Edits: len(m.Edits), Batch: m.encoded}), nil
		}
		if len(p.frame) == 0 {
			break
		}
		p.conn.Queue(wire.KindEdits, p.encoder.Pieces(slices.Clone(p.frame))...)
	}
	if owes := len(p.unsent) > 0; owes != p.owes {
		p.owes = owes
		p.queueMessage(protocol.Message{})
	}
}
