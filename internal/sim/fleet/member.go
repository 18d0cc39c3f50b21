package fleet

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/stability"
)

// A member is a real Core, and a model of the shell that package replication puts around one.
type member struct {
	f       *fleet
	index   int
	machine *machine
	nic     nic
	replica replica
	writer  writer

	// beating says that a beat waits for the core. The last that read all there was came at readAt.
	beating    bool
	readAt     time.Duration
	reading    []*end
	readsFirst int

	receivedBytes uint64 // by all its links

	core    *protocol.Core // nil while it is not running
	began   time.Duration
	ends    []*end // of its links, by the peer's index
	links   []*end // the same, with no gaps
	dialing []bool
	side    int // of a cut: only members on the same side reach each other

	faulty  bool // some fault is planned for it
	starved bool
	absence *absence // nil until then
}

func newMember(f *fleet, index int, machine *machine) *member {
	m := &member{f: f, index: index, machine: machine, ends: make([]*end, f.Members), dialing: make([]bool, f.Members)}
	m.replica = newReplica(m)
	return m
}

func (m *member) start() {
	const retention = 7 * 24 * time.Hour
	f, id := m.f, idOf(m.index)
	m.began, m.writer = f.now, newWriter(m)
	m.core = protocol.New(protocol.Config{
		Tuning: f.tuning, Self: id, Replica: &m.replica, Seed: f.rand.Uint64(),
		Tracker: stability.NewTracker(id, f.tuning.Round, retention, stability.Memory{}),
	})
	m.do(func() {
		m.step(f.ids)
		m.step(protocol.NodeState{Ready: true})
		m.round()
		if m.beating = false; f.Beats {
			m.beat()
		} else {
			m.tick()
		}
	})
}

func (m *member) kill() {
	m.stop()
	m.f.meter.left(m)
}

func (m *member) stop() {
	for len(m.links) > 0 {
		m.links[0].close()
	}
	m.core = nil
	m.replica.dropParked()
	m.replica.spool, m.replica.staged, m.replica.synced = nil, nil, m.replica.has[m.index]
	clear(m.dialing)
}

func (m *member) restart() {
	m.start()
	m.f.meter.returned(m)
}

func (m *member) cutOff(side int) {
	m.side = side
	m.f.meter.left(m)
	if side > 0 && m.f.Together > 1 {
		m.doAt(m.f.now, m.joinGroup)
	}
}

// joinGroup links a member at once to those that were cut off with it, as a search would early in a long cut.
func (m *member) joinGroup() {
	for _, peer := range m.f.members {
		if peer.side != m.side {
			m.drop(m.ends[peer.index])
		} else if peer.index < m.index && m.ends[peer.index] == nil {
			m.dial(peer)
		}
	}
}

func (m *member) heal() {
	m.side = 0
	m.f.meter.returned(m)
}

// do gives the core a job, which is dropped if the member is killed first.
func (m *member) do(job func()) {
	core := m.core
	m.machine.run(func() {
		if core != nil && m.core == core {
			job()
		}
	})
}

// doAt is do, at a later time.
func (m *member) doAt(at time.Duration, job func()) {
	core := m.core
	m.f.at(at, func() {
		if m.core == core {
			m.do(job)
		}
	})
}

// step passes an event to the core, and does what that decides.
func (m *member) step(e protocol.Event) {
	m.core.Step(m.f.time(), e)
	r := m.core.Ready()
	if m.f.trace != nil {
		m.f.trace(m.f.now, idOf(m.index), e, r)
	}
	for _, peer := range r.Send {
		m.ends[indexOf(peer)].owed = true
		m.writer.wake()
	}
	for _, peer := range r.Dial {
		m.dial(m.f.members[indexOf(peer)])
	}
	for _, peer := range slices.Concat(r.Close, r.Abort) {
		m.drop(m.ends[indexOf(peer)])
	}
	if d := r.StartDelta; d != nil {
		m.doAt(m.f.now, func() { m.takeDelta(m.f.members[indexOf(d.Peer)]) })
	}
	if len(r.RaiseWatermark) > 0 {
		m.replica.watermark = m.replica.watermark.Clone()
		m.replica.watermark.Join(r.RaiseWatermark)
	}
}

func (m *member) tick() {
	for _, e := range slices.Clone(m.links) {
		if e.silence() > m.f.tuning.Timeout {
			m.drop(e)
		}
	}
	m.step(protocol.Tick{
		Silence: func(peer causal.MemberID) time.Duration { return m.ends[indexOf(peer)].silence() },
		Traffic: func(peer causal.MemberID) protocol.Traffic { return m.ends[indexOf(peer)].traffic() },
		Blocked: m.replica.blocked(),
	})
	m.writer.wake() // for heartbeats
	if !m.f.Beats {
		m.doAt(m.core.NextTick().Sub(epoch), m.tick)
	}
}

func (m *member) round() {
	f, clock := m.f, m.replica.current().Clone()
	if clock[originOf(m.index)] = uint64(m.replica.synced); m.replica.synced == 0 {
		delete(clock, originOf(m.index))
	}
	m.nic.review(f)
	m.replica.noteRound()
	spare := m.machine.review()
	if float64(m.index) < f.Filled*float64(f.Members) {
		spare = 0
	}
	m.step(protocol.Round{
		Round: stability.Round{Wall: f.time(), Clock: clock, Claim: clock, Watermark: m.replica.watermark},
		Spare: spare, Received: m.receivedBytes,
	})
	m.doAt(m.nextMultiple(f.tuning.Round), m.round)
}

// nextMultiple returns when the member will next have run for a multiple of some period.
func (m *member) nextMultiple(period time.Duration) time.Duration {
	return m.f.now + period - (m.f.now-m.began)%period
}

// dial calls a peer, which takes a round trip each for TCP, TLS and the greeting.
func (m *member) dial(peer *member) {
	const handshakeCost = time.Millisecond
	f := m.f
	if m.dialing[peer.index] {
		return
	}
	m.dialing[peer.index] = true
	ended := func() { m.dialing[peer.index] = false }
	if m.side != peer.side || peer.nic.behindNAT || peer.core == nil {
		m.doAt(f.now+f.tuning.Round*19/10, ended)
		return
	}
	here, there := connect(m, peer)
	began := f.now
	if f.now > settle {
		began += f.exponential(f.FirstCall)
	}
	peer.doAt(began+here.roundTrip*5/2, func() {
		peer.machine.charge(handshakeCost)
		peer.open(there, false)
	})
	m.doAt(began+here.roundTrip*3, func() {
		ended()
		m.machine.charge(handshakeCost)
		m.open(here, true)
	})
}

// open makes a new connection the link to its peer, unless it is one too many.
func (m *member) open(e *end, dialed bool) {
	peer := e.far.m.index
	if e.closed || !m.core.Admits(m.f.time(), idOf(peer), dialed) {
		e.close()
		return
	}
	if old := m.ends[peer]; old != nil {
		old.close()
	}
	m.ends[peer], m.links = e, append(m.links, e)
	e.heardAt, e.sentAt = m.f.now, m.f.now
	m.step(protocol.LinkUp{Peer: idOf(peer), Dialed: dialed, Clock: m.replica.current().Clone()})
	e.read()
}

// drop closes a connection, which may be nil, and tells the core if it was a link.
func (m *member) drop(e *end) {
	if e == nil {
		return
	}
	wasLink := e.isLink()
	if e.close(); wasLink {
		m.step(protocol.LinkDown{Peer: idOf(e.far.m.index)})
	}
}

// hear handles what one write of a peer has brought.
func (m *member) hear(e *end, p *packet) {
	f, peer := m.f, idOf(e.far.m.index)
	m.machine.charge(f.FrameCost + time.Duration(f.ByteCost*float64(p.bytes)))
	if p.message != nil {
		m.machine.charge(f.EntryCost * time.Duration(entries(p.message)))
		m.step(protocol.Received{Peer: peer, Message: *p.message})
	}
	if len(p.spans) == 0 {
		return
	}
	spans, spooled := m.replica.addToSpool(p.spans)
	got := m.replica.receive(spans)
	f.meter.received(m, got.edits, got.duplicates)
	each := f.EditCost + f.ScanCost*time.Duration(len(m.links))
	m.machine.charge(each*time.Duration(got.edits-got.duplicates) + f.SendCost*time.Duration(got.duplicates+spooled))
	got.edits += spooled
	m.step(protocol.Applied{
		Peer: peer, Batches: got.edits, Edits: got.edits, Duplicates: got.duplicates, Dropped: got.dropped,
		Bytes: got.edits * f.EditBytes, Cost: got.edits * f.creditCost(),
	})
}

// entries counts what a message's bytes and its cost grow with.
func entries(m *protocol.Message) int {
	n := len(m.Distances) + len(m.Interests) + len(m.From) + len(m.Delivered) + len(m.Short)
	if s := m.Summary; s != nil {
		n += len(s.Clock) + len(s.Watermark)
	}
	if m.Receipt != nil {
		n += 1 + len(m.Receipt.Parked)
	}
	for _, r := range m.Reports {
		n += 1 + r.Entries()
	}
	return n
}
