package fleet

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"depotledger.example/depot/internal/replication/protocol"
)

const (
	// writeBytes frame each write, for TLS and the transport, and packetBytes each packet, for TCP and IP.
	writeBytes, packetBytes = 26, 52
	// entryBytes is about what each entry of a control message takes.
	entryBytes = 3
	// timeoutMin is the least that Linux waits to send a packet again, beyond a round trip.
	timeoutMin = 200 * time.Millisecond
	// A path's outages last as long as those that were seen between real machines.
	outage, outageP99 = 500 * time.Millisecond, 2 * time.Second
)

// A nic is a member's share of the network: a queue each way, which all its links share.
type nic struct {
	mbit        float64
	behindNAT   bool
	east, north float64 // on a map one unit square

	upFreeAt, downFreeAt time.Duration
	sent, frames         int64

	// Catch-up may send repairRate bytes a second, and has used that up until repairFreeAt.
	repairRate           float64
	repairFreeAt         time.Duration
	repaired, liveBefore int64
}

// layLines gives each member its place and its line. They have a source of chance of their own, so that a seed's machines stay the same.
func (f *fleet) layLines() {
	chance := rand.New(rand.NewPCG(f.Seed, 1))
	thin, hidden := chance.Perm(f.Members), chance.Perm(f.Members)
	for i, m := range f.members {
		if m.nic = (nic{mbit: f.Mbit, behindNAT: hidden[i] < f.NAT, east: chance.Float64(), north: chance.Float64()}); thin[i] < f.Thin {
			m.nic.mbit, m.faulty = f.ThinMbit, true
		}
	}
}

func (f *fleet) roundTrip(a, b *nic) time.Duration {
	const meanDistance, access = 0.5214, 0.1 // between two points of the map; the share of the mean that no distance adds to
	if !f.Uneven {
		return f.RoundTrip
	}
	return scale(f.RoundTrip, access+(1-access)*math.Hypot(a.east-b.east, a.north-b.north)/meanDistance)
}

// takes returns how long some bytes occupy the line.
func (n *nic) takes(bytes int) time.Duration { return scale(time.Microsecond, float64(8*bytes)/n.mbit) }

// review fits catch-up into what the last round's live traffic left, in place of TCP's sharing, which the model lacks.
func (n *nic) review(f *fleet) {
	most, live := f.RepairMbit*n.mbit/f.Mbit*1e6/8, float64(n.sent-n.repaired-n.liveBefore)/f.tuning.Round.Seconds()
	n.repairRate, n.liveBefore = max(most/2, min(most, 1.25*most-live)), n.sent-n.repaired
}

// spendOnRepair uses up some of the rate for catch-up.
func (n *nic) spendOnRepair(f *fleet, bytes int) {
	n.repaired += int64(bytes)
	n.repairFreeAt = max(n.repairFreeAt, f.now) + scale(time.Second, float64(bytes)/n.repairRate)
}

// A packet is one write to a connection. With nothing in it, it is a ping.
type packet struct {
	message   *protocol.Message
	spans     []span
	bytes     int // on the wire, once it is sent
	arrivesAt time.Duration
}

func (p *packet) edits() (n int) {
	for _, s := range p.spans {
		n += int(s.until - s.from)
	}
	return n
}

// An end is one member's end of a TCP connection.
type end struct {
	m         *member
	far       *end
	closed    bool
	roundTrip time.Duration
	carried   protocol.Traffic

	lane
	sentAt time.Duration
	// arrivesAt is when the last write reaches the far member. None may pass it, which is how one lost packet holds up the rest.
	arrivesAt time.Duration
	outageAt  time.Duration
	severed   bool // a write has been lost to a cut

	unread  []*packet
	onWay   []*packet // takes the place of unread, if links are read on a beat
	heardAt time.Duration
}

func connect(a, b *member) (here, there *end) {
	here, there = &end{m: a, outageAt: a.f.nextOutage()}, &end{m: b, outageAt: a.f.nextOutage()}
	here.far, there.far = there, here
	here.roundTrip = a.f.roundTrip(&a.nic, &b.nic)
	there.roundTrip = here.roundTrip
	return here, there
}

func (f *fleet) nextOutage() time.Duration {
	if f.OutageEvery == 0 {
		return math.MaxInt64
	}
	return f.now + f.exponential(f.OutageEvery)
}

func (e *end) isLink() bool  { return e.m.ends[e.far.m.index] == e }
func (e *end) crosses() bool { return !e.severed && e.m.side == e.far.m.side }

func (e *end) close() {
	m, f := e.m, e.m.f
	if e.isLink() {
		m.ends[e.far.m.index], m.links = nil, slices.DeleteFunc(m.links, func(l *end) bool { return l == e })
		m.writer.forget(e)
	}
	if !e.closed && e.crosses() {
		e.far.m.doAt(max(e.arrivesAt, f.now+e.roundTrip/2), func() { e.far.m.drop(e.far) })
	}
	e.closed, e.unread = true, nil
}

// silence returns how long the reader has been waiting for a byte.
func (e *end) silence() time.Duration {
	if len(e.unread) > 0 || e.hasArrived() {
		return 0
	}
	return e.m.f.now - e.heardAt
}

func (e *end) traffic() protocol.Traffic {
	t := e.carried
	t.Waited += e.silence()
	return t
}

// send writes a packet, and returns its bytes on the wire.
func (e *end) send(p *packet) int {
	m, f, edits, idle := e.m, e.m.f, p.edits(), e.m.f.now-e.sentAt
	bytes := writeBytes + f.EditBytes*edits
	if p.message != nil {
		bytes += entryBytes * entries(p.message)
		m.machine.charge(f.EntryCost * time.Duration(entries(p.message)))
	}
	packets := 1 + bytes/f.PacketBytes
	bytes += packets * packetBytes
	m.machine.charge(f.FrameCost + f.SendCost*time.Duration(edits) + time.Duration(f.ByteCost*float64(bytes)))
	if e.sentAt, e.severed = f.now, !e.crosses(); e.severed {
		return bytes
	}
	p.bytes, e.carried.Sent = bytes, e.carried.Sent+uint64(bytes)
	m.nic.sent, m.nic.frames = m.nic.sent+int64(bytes), m.nic.frames+1
	m.nic.upFreeAt = max(m.nic.upFreeAt, m.machine.freeAt) + m.nic.takes(bytes)
	e.arrivesAt = max(e.arrivesAt, m.nic.upFreeAt+f.delayed(e.roundTrip/2)+e.stall(packets, idle))
	if p.arrivesAt = e.arrivesAt; f.Beats {
		e.far.onWay = append(e.far.onWay, p)
	} else {
		f.at(e.arrivesAt, func() { e.far.arrive(p) })
	}
	return bytes
}

// stall draws how much longer than the path's delay a write takes. Linux finds a packet lost
// when a later one is acknowledged, though not before a round trip and a quarter, or else by a timeout.
// The wait for a later one is taken to be as long as the link was idle before.
func (e *end) stall(packets int, idle time.Duration) (stall time.Duration) {
	f := e.m.f
	for ; packets > 0; packets-- {
		for lost := time.Duration(1); f.rand.Float64()*100 < f.Loss; lost++ {
			stall = max(stall, lost*(e.roundTrip+min(max(idle, e.roundTrip/4), timeoutMin)))
		}
	}
	if e.outageAt <= f.now {
		stall, e.outageAt = stall+f.logNormal(outage, outageP99), f.nextOutage()
	}
	return stall
}

func (e *end) arrive(p *packet) {
	f, nic, takes := e.m.f, &e.m.nic, e.m.nic.takes(p.bytes)
	queue := func() {
		e.carried.Received, e.carried.Waited = e.carried.Received+uint64(p.bytes), e.carried.Waited+e.silence()
		e.m.receivedBytes += uint64(p.bytes)
		if e.unread, e.heardAt = append(e.unread, p), f.now; len(e.unread) == 1 {
			e.read()
		}
	}
	if nic.downFreeAt < f.now {
		nic.downFreeAt = f.now + takes
		queue()
	} else {
		f.at(nic.downFreeAt, queue)
		nic.downFreeAt += takes
	}
}

// read handles what has arrived, a write at a time, so that the member's links take turns.
func (e *end) read() {
	if !e.isLink() || len(e.unread) == 0 {
		return
	}
	e.m.do(func() {
		if e.isLink() {
			p := e.unread[0]
			e.unread, e.heardAt = e.unread[1:], e.m.f.now
			e.m.hear(e, p)
			e.read()
		}
	})
}
