package protocol

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/stability"
)

const (
	// reportEntriesMax bounds what one message sends of reports' clocks, but for the last. The rest wait.
	reportEntriesMax = 25_000
	// namedMax bounds the members that a peer can make this one keep track of, and so the
	// reports in one message. It is twice the most that a cluster may have.
	namedMax = 2048
)

// A Message is a control message: everything on a link that is not an edit. Apart from
// the status it says only what has changed since the last.
type Message struct {
	Status
	SentAt time.Duration // by the sender's own clock, after the link opened
	// Received acknowledges more bytes of the link. Starved says that the sender has been ready for any others.
	Received uint64
	Starved  bool

	Summary   *Summary
	Distances []Distance
	Reports   []stability.Report
	// Gap says that the live lane cannot bring the peer all that it lacks.
	Gap bool

	// Interests change the sender's subscription in the live lane, and From is what it has of those members.
	Interests []Interest
	From      []causal.Dot
	// Subscribe replaces its subscription in the catch-up lane, and Grant is about the latest.
	Subscribe *Subscription
	Grant     Grant
}

// A Status is the part of a member's state that is in all its messages.
type Status struct {
	Phase Phase
	Ready bool // as in NodeState
	Busy  bool // it has had edits lately, and so has a quick heartbeat
	// Thin says that its line has lately been too slow for what it sends, and Spare that this peer is not its outlet.
	Thin, Spare bool
	Load        Load
	// Serving counts the other members whose catch-up it is sending.
	Serving uint8
	// DeltaFrom is the sender of its incoming delta, if that is known.
	DeltaFrom causal.MemberID
}

// A Summary brings the peer's view of the sender's durable clock, and its watermark, up to date.
type Summary struct {
	Clock, Watermark []causal.Dot // in order, and shared between links
	// Reported counts the edits in the last report that the sender has of the peer.
	Reported uint64
}

// A Distance is how many hops the sender is from a member.
type Distance struct {
	Member causal.MemberID
	Hops   int
}

// An Interest is what the sender wants of one member from now on.
type Interest struct {
	Member         causal.MemberID
	Edits, Reports bool
	Has            stability.Stamp // the latest report
}

// A Subscription in the catch-up lane asks for the edits that From lacks, in the sender's
// delivery order, so that the subscriber need not wait for a dependency (R3).
type Subscription struct {
	ID   uint64 // above zero
	From causal.Clock
	// Until says which origins are wanted, and where to stop. If it is empty all are, without end.
	Until causal.Clock
	// Whole says to send nothing unless the log reaches back to From for every origin.
	Whole bool
}

// Endless reports whether s follows the live edits.
func (s *Subscription) Endless() bool { return len(s.Until) == 0 }

// A Grant is a subscriber's credit. The zero value changes nothing.
type Grant struct {
	// Edits is how many the sender may have sent in all before it must wait.
	Edits  uint64
	Cancel bool
}

func (m *Message) empty() bool {
	return m.Summary == nil && m.Subscribe == nil && m.Grant == Grant{} && !m.Gap && len(m.Distances)+len(m.Interests)+len(m.Reports) == 0
}

// flags returns the fields that travel as one bit each.
func (m *Message) flags() []*bool { return []*bool{&m.Ready, &m.Busy, &m.Thin, &m.Spare, &m.Starved} }

// Append appends m's encoding to b. Each direction of a link has its own Abridger.
func (m *Message) Append(b []byte, clocks *abridge.Abridger) []byte {
	var flags uint64
	for i, set := range m.flags() {
		if *set {
			flags |= 1 << i
		}
	}
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, m.Phase), flags), m.Received)
	if m.Phase == ReceivingDelta {
		b = codec.AppendUint(b, m.DeltaFrom)
	}
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, m.Load), m.Serving), m.SentAt.Milliseconds())
	if b = codec.AppendBool(b, m.Summary != nil); m.Summary != nil {
		b = codec.AppendUint(clocks.Append(clocks.Append(b, m.Summary.Clock), m.Summary.Watermark), m.Summary.Reported)
	}
	b = codec.AppendList(b, m.Distances, func(d Distance, b []byte) []byte { return codec.AppendUint(codec.AppendUint(b, d.Member), d.Hops) })
	b = codec.AppendList(b, m.Reports, func(r stability.Report, b []byte) []byte { return r.Append(b, clocks) })
	b = codec.AppendList(codec.AppendBool(b, m.Gap), m.Interests, func(i Interest, b []byte) []byte {
		return i.Has.Append(codec.AppendBool(codec.AppendBool(codec.AppendUint(b, i.Member), i.Edits), i.Reports))
	})
	if b = codec.AppendBool(clocks.Append(b, m.From), m.Subscribe != nil); m.Subscribe != nil {
		s := m.Subscribe
		b = codec.AppendBool(s.Until.Append(s.From.Append(codec.AppendUint(b, s.ID))), s.Whole)
	}
	return codec.AppendBool(codec.AppendUint(b, m.Grant.Edits), m.Grant.Cancel)
}

// ParseMessage reads what Append wrote.
func ParseMessage(payload []byte, clocks *abridge.Abridger) (m Message, err error) {
	r := codec.NewReader(payload)
	m.Phase = Phase(r.Uint())
	flags := r.Uint()
	for i, set := range m.flags() {
		*set = flags&(1<<i) != 0
	}
	if m.Received = r.Uint(); m.Phase == ReceivingDelta {
		m.DeltaFrom = causal.MemberID(r.Uint())
	}
	m.Load, m.Serving = Load(min(r.Uint(), uint64(Saturated))), uint8(r.Uint())
	m.SentAt = time.Duration(r.Uint()&(1<<40-1)) * time.Millisecond
	if r.Bool() {
		m.Summary = &Summary{clocks.Read(r), clocks.Read(r), r.Uint()}
	}
	m.Distances = codec.ReadList(r, 2, func(r *codec.Reader) Distance {
		return Distance{causal.ReadMember(r), int(min(r.Uint(), Unreachable))}
	})
	m.Reports, m.Gap = readReports(r, clocks), r.Bool()
	m.Interests = codec.ReadList(r, 5, func(r *codec.Reader) Interest {
		return Interest{causal.ReadMember(r), r.Bool(), r.Bool(), stability.ReadStamp(r)}
	})
	if m.From = clocks.Read(r); r.Bool() {
		if m.Subscribe = (&Subscription{r.Uint(), causal.ReadClock(r), causal.ReadClock(r), r.Bool()}); m.Subscribe.ID == 0 {
			r.Fail()
		}
	}
	m.Grant = Grant{r.Uint(), r.Bool()}
	return m, r.Done()
}

// readReports holds the sender to the bounds of takeReports, since a few bytes
// can make this member copy much of a long clock.
func readReports(r *codec.Reader, clocks *abridge.Abridger) (reports []stability.Report) {
	count, entries := r.Count(4), 0
	for range count {
		if count > namedMax || entries > reportEntriesMax {
			r.Fail()
			return nil
		}
		report := stability.ReadReport(r, clocks)
		reports, entries = append(reports, report), entries+report.Entries()
	}
	return reports
}
