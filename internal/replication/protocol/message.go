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
	// originsMax bounds the origins likewise. A member has a new one at each start, until the old ones retire.
	originsMax = 64 * namedMax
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

	// Interests change the sender's subscriptions, and From is what it has of the members whose cursors they place.
	Interests []Interest
	From      []causal.Dot
	// Delivered acknowledges edits of the members that it subscribes to, and so frees their room.
	Delivered []causal.Dot
	Receipt   *Receipt
	// Ended answers the peer's Interests: no more edits of these members will follow.
	Ended []causal.MemberID

	// The link's writer fills in the rest. Owes says that edits are waiting for credit or for the line,
	// and Short names origins whose next edits the sender has had, and its log lacks. Each dot is the last that it
	// lacks.
	Owes  bool
	Short []causal.Dot
}

// A Status is the part of a member's state that is in all its messages.
type Status struct {
	Phase Phase
	// Behind says that it is a poor relay for now, and Spooling that it keeps the edits that wait for its state delta.
	Behind, Spooling bool
	Limits
	Ready bool // as in NodeState
	Busy  bool // it has had edits lately, and so has a quick heartbeat
	// Thin says that its line has lately been too slow for what it sends, and Spare that this peer is not its outlet.
	Thin, Spare bool
	// Queued says that its bytes to this peer are held up on the way.
	Queued bool
	Load   Load
	// Linger, unless it is zero, is what it asks of its links while edits wait for it (intake.go).
	Linger time.Duration
	// Serving counts the other members that wait for its state deltas, or for its replays.
	Serving uint8
	// DeltaFrom is the sender of its incoming delta, if that is known.
	DeltaFrom causal.MemberID
}

// A Receipt says how far a subscriber has read a link.
type Receipt struct {
	Taken  uint64       // the cost of all the batches so far
	Parked []causal.Dot // the last edits of the link's origins that wait for others (R3)
}

// Limits are what a subscriber allows one link. Zero is no limit.
type Limits struct {
	// Room is the cost of the batches that may be unacknowledged, and Pace the edits a second of a replay.
	Room, Pace uint64
	// NoReplay says that the old edits are to come as a state delta.
	NoReplay bool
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
	Continues      bool            // the edits go on from where they are
	Has            stability.Stamp // the latest report
}

func (m *Message) empty() bool {
	return m.Summary == nil && m.Receipt == nil &&
		len(m.Distances)+len(m.Interests)+len(m.Reports)+len(m.Delivered)+len(m.Ended) == 0
}

// flags returns the fields that travel as one bit each.
func (m *Message) flags() []*bool {
	return []*bool{&m.Ready, &m.Busy, &m.Thin, &m.Spare, &m.Starved, &m.Owes, &m.Behind, &m.Spooling, &m.Queued,
		&m.NoReplay}
}

// Append appends m's encoding to b. Each direction of a link has its own Abridger.
func (m *Message) Append(b []byte, clocks *abridge.Abridger) []byte {
	var flags uint64
	for i, set := range m.flags() {
		if *set {
			flags |= 1 << i
		}
	}
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(codec.AppendUint(b, m.Phase), flags), m.Received), m.DeltaFrom)
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, m.Load), m.Serving), m.SentAt.Milliseconds())
	if b = codec.AppendBool(b, m.Summary != nil); m.Summary != nil {
		b = codec.AppendUint(clocks.Append(clocks.Append(b, m.Summary.Clock), m.Summary.Watermark), m.Summary.Reported)
	}
	b = codec.AppendList(b, m.Distances, func(d Distance, b []byte) []byte { return codec.AppendUint(codec.AppendUint(b, d.Member), d.Hops) })
	b = codec.AppendList(b, m.Reports, func(r stability.Report, b []byte) []byte { return r.Append(b, clocks) })
	b = codec.AppendList(b, m.Interests, func(i Interest, b []byte) []byte {
		b = codec.AppendBool(codec.AppendBool(codec.AppendUint(b, i.Member), i.Edits), i.Reports)
		return i.Has.Append(codec.AppendBool(b, i.Continues))
	})
	b = clocks.Append(clocks.Append(clocks.Append(b, m.From), m.Delivered), m.Short)
	b = codec.AppendList(b, m.Ended, func(id causal.MemberID, b []byte) []byte { return codec.AppendUint(b, id) })
	if b = codec.AppendBool(b, m.Receipt != nil); m.Receipt != nil {
		b = clocks.Append(codec.AppendUint(b, m.Receipt.Taken), m.Receipt.Parked)
	}
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(b, m.Room), m.Pace), m.Linger.Milliseconds())
}

// ParseMessage reads what Append wrote.
func ParseMessage(payload []byte, clocks *abridge.Abridger) (m Message, err error) {
	r := codec.NewReader(payload)
	m.Phase = Phase(min(r.Uint(), uint64(Halted)))
	flags := r.Uint()
	for i, set := range m.flags() {
		*set = flags&(1<<i) != 0
	}
	m.Received, m.DeltaFrom = r.Uint(), causal.MemberID(r.Uint())
	m.Load, m.Serving = Load(min(r.Uint(), uint64(Saturated))), uint8(r.Uint())
	m.SentAt = time.Duration(r.Uint()&(1<<40-1)) * time.Millisecond
	if r.Bool() {
		m.Summary = &Summary{clocks.Read(r), clocks.Read(r), r.Uint()}
	}
	m.Distances = codec.ReadList(r, 2, func(r *codec.Reader) Distance {
		return Distance{causal.ReadMember(r), int(min(r.Uint(), Unreachable))}
	})
	m.Reports = ReadReports(r, clocks)
	m.Interests = codec.ReadList(r, 6, func(r *codec.Reader) Interest {
		return Interest{readAuthor(r), r.Bool(), r.Bool(), r.Bool(), stability.ReadStamp(r)}
	})
	m.From, m.Delivered, m.Short = clocks.Read(r), clocks.Read(r), clocks.Read(r)
	m.Ended = codec.ReadList(r, 1, readAuthor)
	if r.Bool() {
		m.Receipt = &Receipt{min(r.Uint(), 1<<62), clocks.Read(r)}
	}
	m.Room, m.Pace = min(r.Uint(), 1<<40), min(r.Uint(), 1<<40)
	m.Linger = time.Duration(min(r.Uint(), 1<<40)) * time.Millisecond
	return m, r.Done()
}

// ReadReports reads a list of them. It holds the sender to the bounds of takeReports, since a few bytes
// can make this member copy much of a long clock.
func ReadReports(r *codec.Reader, clocks *abridge.Abridger) (reports []stability.Report) {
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

// readAuthor reads whose edits are meant. That is zero, and no member, for those that a migration from 1.x has made.
func readAuthor(r *codec.Reader) causal.MemberID {
	id := r.Uint()
	if id > uint64(causal.MaxMemberID) {
		r.Fail()
	}
	return causal.MemberID(id)
}
