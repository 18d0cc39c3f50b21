package link3

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/replication/stability"
)

// The phases of release 3.0. A member in catchingUp or a later one is pushed no edits.
const (
	live = iota
	joining
	catchingUp
	refused
	receivingDelta
	halted
)

// A message is a control message of link 3: what protocol.Message shares with it, and the rest.
type message struct {
	protocol.Message
	phase uint64
	// gap says that the live lane cannot bring the peer all that it lacks.
	gap bool
	// subscribe replaces the sender's subscription in the catch-up lane, and grant is about the latest.
	subscribe *subscription
	grant     grant
}

// A subscription asks for the edits that from lacks, in the order of the sender's log.
type subscription struct {
	id uint64 // above zero
	// until says which origins are wanted, and where to stop. If it is empty all are, without end, for a spool.
	from, until causal.Clock
	// whole says to send nothing unless the log reaches back to from for every origin.
	whole bool
}

func (s *subscription) endless() bool { return len(s.until) == 0 }

// A grant says how many edits a subscription may have sent in all. The zero value changes nothing.
type grant struct {
	edits  uint64
	cancel bool
}

func phaseOf(s protocol.Status) uint64 {
	switch {
	case s.DeltaFrom != 0 && s.Phase != protocol.Halted:
		return receivingDelta
	case s.Phase != protocol.Live:
		return refused + uint64(s.Phase-protocol.Refused)
	case s.Behind:
		return joining
	}
	return live
}

func (m *message) flags() []*bool { return []*bool{&m.Ready, &m.Busy, &m.Thin, &m.Spare, &m.Starved} }

func (m *message) append(b []byte, clocks *abridge.Abridger) []byte {
	var flags uint64
	for i, set := range m.flags() {
		if *set {
			flags |= 1 << i
		}
	}
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, m.phase), flags), m.Received)
	if m.phase == receivingDelta {
		b = codec.AppendUint(b, m.DeltaFrom)
	}
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, m.Load), m.Serving), m.SentAt.Milliseconds())
	if b = codec.AppendBool(b, m.Summary != nil); m.Summary != nil {
		b = codec.AppendUint(clocks.Append(clocks.Append(b, m.Summary.Clock), m.Summary.Watermark), m.Summary.Reported)
	}
	b = codec.AppendList(b, m.Distances, func(d protocol.Distance, b []byte) []byte {
		return codec.AppendUint(codec.AppendUint(b, d.Member), d.Hops)
	})
	b = codec.AppendList(b, m.Reports, func(r stability.Report, b []byte) []byte { return r.Append(b, clocks) })
	b = codec.AppendList(codec.AppendBool(b, m.gap), m.Interests, func(i protocol.Interest, b []byte) []byte {
		return i.Has.Append(codec.AppendBool(codec.AppendBool(codec.AppendUint(b, i.Member), i.Edits), i.Reports))
	})
	if b = codec.AppendBool(clocks.Append(b, m.From), m.subscribe != nil); m.subscribe != nil {
		s := m.subscribe
		b = codec.AppendBool(s.until.Append(s.from.Append(codec.AppendUint(b, s.id))), s.whole)
	}
	return codec.AppendBool(codec.AppendUint(b, m.grant.edits), m.grant.cancel)
}

func parseMessage(payload []byte, clocks *abridge.Abridger) (m message, err error) {
	r := codec.NewReader(payload)
	m.phase = min(r.Uint(), halted)
	if m.Behind = m.phase != live; m.phase >= refused {
		m.Phase = protocol.Refused + protocol.Phase(m.phase-refused)
	}
	flags := r.Uint()
	for i, set := range m.flags() {
		*set = flags&(1<<i) != 0
	}
	if m.Received = r.Uint(); m.phase == receivingDelta {
		m.DeltaFrom = causal.MemberID(r.Uint())
	}
	m.Load, m.Serving = protocol.Load(min(r.Uint(), uint64(protocol.Saturated))), uint8(r.Uint())
	m.SentAt = time.Duration(r.Uint()&(1<<40-1)) * time.Millisecond
	if r.Bool() {
		m.Summary = &protocol.Summary{Clock: clocks.Read(r), Watermark: clocks.Read(r), Reported: r.Uint()}
	}
	m.Distances = codec.ReadList(r, 2, func(r *codec.Reader) protocol.Distance {
		return protocol.Distance{Member: causal.ReadMember(r), Hops: int(min(r.Uint(), protocol.Unreachable))}
	})
	m.Reports, m.gap = protocol.ReadReports(r, clocks), r.Bool()
	m.Interests = codec.ReadList(r, 5, func(r *codec.Reader) protocol.Interest {
		return protocol.Interest{Member: causal.ReadMember(r), Edits: r.Bool(), Reports: r.Bool(),
			Has: stability.ReadStamp(r)}
	})
	if m.From = clocks.Read(r); r.Bool() {
		m.subscribe = &subscription{r.Uint(), causal.ReadClock(r), causal.ReadClock(r), r.Bool()}
		if m.subscribe.id == 0 {
			r.Fail()
		}
	}
	m.grant = grant{r.Uint(), r.Bool()}
	return m, r.Done()
}
