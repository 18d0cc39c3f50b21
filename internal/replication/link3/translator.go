package link3

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/causal/abridge"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/protocol"
)

// Options is what a Translator works with.
type Options struct {
	Replica *replica.Replica
	// Spooled returns what the spool has, while there is one.
	Spooled   func() causal.Clock
	Round     time.Duration
	Scheduler *budget.Scheduler
	Bandwidth *budget.Bandwidth
	Replays   *Replays
	// Send sends one frame, between the writer's. Wake has the writer look for work.
	Send func(kind byte, parts ...[]byte) error
	Wake func()
}

// Replays lets one of a member's links at a time ask for a replay. Each brings every origin, so that nothing is parked.
type Replays struct {
	mu    sync.Mutex
	owner *Translator
	until time.Time
}

// claim gives t the turn, or renews it, unless another's has yet to run out.
func (r *Replays) claim(t *Translator) bool {
	const leaseRounds = 5 // a sender with nothing ready sends an empty frame each round
	r.mu.Lock()
	defer r.mu.Unlock()
	if now := time.Now(); r.owner == nil || r.owner == t || now.After(r.until) {
		r.owner, r.until = t, now.Add(leaseRounds*t.Round)
	}
	return r.owner == t
}

func (r *Replays) release(t *Translator) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.owner == t {
		r.owner = nil
	}
}

// A Translator stands between the protocol and one link of number 3.
//
// Release 3.0 pushes only recent edits, with no credit. For older ones it says that there is a gap, and they must be
// asked for in a second lane, as must a spool's. The Translator makes and serves those subscriptions, so that to the
// protocol the peer's cursors seem to reach as far back as its log. Its reader and its writer may use it at once.
type Translator struct {
	Options
	server server

	// The reader's.
	decoder   Decoder
	decoderID uint64

	mu      sync.Mutex
	heard   message // the peer's last, for its status
	heardAt time.Time
	peer    causal.Clock
	// served is what the peer has asked for since the writer last looked.
	served message
	// interests are the members whose edits this member wants of the peer. With gap, the live lane cannot bring
	// them all, and with stale it must be told again where to begin.
	interests  map[causal.MemberID]protocol.Interest
	gap, stale bool
	// spooling and receiving are as in this member's last status. The peer pushes nothing to one that is receiving.
	spooling, receiving bool

	starved bool          // the peer's log lacks some of what follows the spool
	asked   *subscription // nil unless it is under way
	lastID  uint64
	// next is what the next message adds to the protocol's.
	next message
}

// NewTranslator returns a new link's.
func NewTranslator(opts Options) *Translator {
	return &Translator{Options: opts, server: server{Options: opts}, peer: causal.Clock{},
		interests: map[causal.MemberID]protocol.Interest{}}
}

// Close waits until nothing more is sent. The connection must have been closed.
func (t *Translator) Close() {
	t.server.stop()
	t.Replays.release(t)
}

// lingerLongest is more than a core ever grants.
const lingerLongest = time.Second

// ParseMessage reads a peer's message.
func (t *Translator) ParseMessage(payload []byte, clocks *abridge.Abridger) (protocol.Message, error) {
	m, err := parseMessage(payload, clocks)
	if err != nil {
		return m.Message, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if m.Summary != nil {
		t.peer = t.Replica.Origins().With(nil).Lacking(t.peer)
		t.peer.Join(causal.ClockOf(m.Summary.Clock))
	}
	if m.subscribe != nil {
		t.served = message{subscribe: m.subscribe}
	}
	t.served.grant = grant{max(t.served.grant.edits, m.grant.edits), t.served.grant.cancel || m.grant.cancel}
	if m.gap || m.subscribe != nil || m.grant != (grant{}) || m.phase != t.heard.phase {
		t.Wake()
	}
	t.heard, t.heardAt, t.gap = message{phase: m.phase}, time.Now(), t.gap || m.gap
	t.heard.Status, t.heard.SentAt, t.heard.Starved = m.Status, m.SentAt, m.Starved
	if m.Load == protocol.Saturated && m.Phase == protocol.Live && !m.Thin { // which is how release 3.0 asks
		m.Linger = lingerLongest
	}
	return m.Message, nil
}

// Batches decodes a frame of the catch-up lane.
func (t *Translator) Batches(payload []byte) ([]packed.Batch, error) {
	r := codec.NewReader(payload)
	id := r.Uint()
	if id != t.decoderID {
		t.decoder, t.decoderID = Decoder{}, id
	}
	t.mu.Lock()
	if t.asked != nil {
		t.Replays.claim(t)
	}
	t.mu.Unlock()
	return t.decoder.Batches(r.Rest())
}

// HearEnd takes in the end of a subscription. It returns a message for the protocol, if the peer's log fell short.
func (t *Translator) HearEnd(payload []byte) (*protocol.Message, error) {
	r := codec.NewReader(payload)
	id, refused := r.Uint(), r.Bool()
	t.mu.Lock()
	defer t.mu.Unlock()
	if err := r.Done(); err != nil || t.asked == nil || t.asked.id != id {
		return nil, err
	}
	has, until := t.Replica.Clock(), t.asked.until
	t.starved = t.asked.endless()
	m := t.heard.Message
	m.SentAt += time.Since(t.heardAt)
	for _, origin := range t.Replica.Origins().With(has).Lacking(until).Origins() {
		m.Short = append(m.Short, causal.Dot{Origin: origin, Counter: has[origin] + 1})
	}
	// After a failure the protocol subscribes again in its own time.
	t.asked, t.gap, t.stale = nil, false, len(m.Short) == 0 && !t.asked.endless()
	t.Replays.release(t)
	if t.Wake(); refused || len(m.Short) == 0 {
		return nil, nil
	}
	return &m, nil
}

// Translate changes what the protocol has for the link's writer, before that acts on it.
func (t *Translator) Translate(ctx context.Context, out *protocol.Outbound) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.server.obey(ctx, t.served, out)
	t.served, t.next = message{}, message{}
	out.Survey, out.Paused = nil, out.Paused || t.heard.phase == catchingUp
	m := &out.Message
	t.stale, t.spooling = t.stale || t.spooling != m.Spooling || t.receiving && m.DeltaFrom == 0, m.Spooling
	t.receiving = m.DeltaFrom != 0
	t.restate(m)
	t.starved = t.starved && m.Spooling
	takes := m.Spooling || m.Phase == protocol.Live && !t.receiving
	switch wanted := len(t.interests) > 0 && takes; {
	case t.asked != nil && (t.asked.endless() != m.Spooling || !takes):
		t.asked, t.next.grant.cancel = nil, true
		t.Replays.release(t)
	case t.asked == nil && wanted && m.Spooling && !t.starved && t.Replays.claim(t):
		from := t.Replica.Clock()
		from.Join(t.Spooled())
		t.ask(subscription{from: from, whole: true})
	case t.gap && t.asked == nil && wanted && !m.Spooling && !m.NoReplay && t.Replays.claim(t):
		from := t.Replica.Clock()
		from.Join(t.Spooled())
		if until := t.Replica.Origins().With(from).Lacking(t.peer); len(until) > 0 {
			t.ask(subscription{from: from, until: until})
		} else {
			t.Replays.release(t)
		}
		t.gap = false
	}
	out.Send = out.Send || len(m.Interests) > 0 || t.next.grant != grant{}
}

func (t *Translator) ask(s subscription) {
	t.lastID++
	s.id = t.lastID
	t.asked, t.next.subscribe, t.next.grant = &s, &s, grant{edits: math.MaxInt64}
}

// isMigrators reports whether an interest is in the edits that a migration from 1.x has made. Release 3.0 refuses such
// an interest, and gives those edits only in a replay.
func isMigrators(i protocol.Interest) bool { return i.Member == replica.Migrator }

// restate gives a message's interests as release 3.0 takes them: each places a cursor, and none feeds a spool.
func (t *Translator) restate(m *protocol.Message) {
	told := map[causal.MemberID]bool{}
	for _, i := range m.Interests {
		if delete(t.interests, i.Member); i.Edits {
			t.interests[i.Member] = i
		}
		told[i.Member], t.gap = true, t.gap || isMigrators(i) && i.Edits
	}
	for _, member := range slices.Sorted(maps.Keys(t.interests)) {
		if t.stale && !told[member] {
			m.Interests, told[member] = append(m.Interests, t.interests[member]), true
		}
	}
	if t.stale = false; len(told) == 0 {
		return
	}
	for i := range m.Interests {
		m.Interests[i].Edits = m.Interests[i].Edits && !m.Spooling
	}
	m.Interests = slices.DeleteFunc(m.Interests, isMigrators)
	from := t.Replica.ClockOf(func(member causal.MemberID) bool { return told[member] && t.interests[member].Edits })
	from.Join(causal.ClockOf(m.From))
	from.Join(t.Spooled().Of(func(member causal.MemberID) bool { return told[member] }))
	m.From = from.Dots()
}

// AppendMessage appends the encoding of the message that Translate was last given.
func (t *Translator) AppendMessage(b []byte, m *protocol.Message, clocks *abridge.Abridger) []byte {
	old := t.next
	old.Message, old.phase, old.gap = *m, phaseOf(m.Status), len(m.Short) > 0
	return old.append(b, clocks)
}
