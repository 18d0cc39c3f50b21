package protocol

import (
	"math"
	"time"
)

// Tuning is every number that the protocol's speed depends on. No promise depends on any.
type Tuning struct {
	// Round is how often neighbours exchange summaries.
	Round time.Duration
	// Timeout is the silence after which a connection is closed.
	Timeout time.Duration

	// In a cluster that is too small for a plane, a member has two neighbours on each of Rings.
	Rings int
	// RingsOnly asks for that at any size, which saves a third of the frames among 600 members. It is off since the
	// model's p99 then rose from 265 to 289 ms. --neighbours turns it on, for a cluster that must keep fewer links.
	// See journal/two-hops.md.
	RingsOnly bool
	// The route for a member whose edits come at NarrowRate a second keeps to about NarrowLinks of the links.
	NarrowRate  float64
	NarrowLinks int
	// StrangersMax bounds the links to members that are not neighbours, which are
	// called bridges, and BridgesMax those of them that this member makes itself.
	// Neither holds for a member that there is no route to.
	StrangersMax, BridgesMax int
	// Dozens have been calling a member that comes back, and it must not become their hub.
	// So for BridgeTrial a route by a bridge counts at least BridgeHops, and after BridgeSettle
	// it is closed if its peer is nearer by another way. One that is spare goes after BridgeLife.
	BridgeSettle, BridgeTrial, BridgeLife time.Duration
	BridgeHops                            int
	// A member with no link tries every other in SearchRounds, and one that has all its
	// links tries a stranger once in IdleSearchRounds.
	SearchRounds, IdleSearchRounds int

	// A busy link gathers edits for as long as FrameEdits take to come, and long enough that all links
	// together send at most FramesMax frames a second, so that a heavier load makes only fuller frames.
	// That is within these bounds, and in a small cluster no more than LingerMin and LingerPerMember for each member.
	FrameEdits, FramesMax                 int
	LingerMin, LingerMax, LingerPerMember time.Duration
	// A link with an overloaded end lingers LingerStretch times as long, if that is within the same bounds.
	LingerStretch int
	// A member whose messages wait for over WaitMin, while its cores are at least Occupied, asks for a longer linger,
	// up to LingerSaturated. From ShedAfter it is overloaded too, unless its cores are under Relieved.
	// It remembers a wait of up to WaitMax, which fades by WaitHalfLife.
	WaitMin, ShedAfter, WaitMax, WaitHalfLife, LingerSaturated time.Duration
	Occupied                                                   Load

	// A member's edits are also taken from a second neighbour, for HedgeFor, once others have
	// waited for them for BlockedAfter, or while their link is silent for SilentAfter beyond its linger.
	// That is longer than TCP takes to send a lost packet again. Silence counts only on a link with
	// SteadyBatches a second, and while there is one the Core ticks every HedgeTick.
	BlockedAfter, SilentAfter, HedgeFor, HedgeTick time.Duration
	SteadyBatches                                  int
	// There are no hedges while more edits have come twice than HedgeShare of the rest, and HedgeBurst.
	HedgeShare float64
	HedgeBurst int

	// A member's links together may have sent Room bytes that it has not delivered, and each at least RoomMin.
	// See FitParking.
	Room, RoomMin uint64

	// Detour is added to the hops by a link or a member that is in trouble. It is enough
	// that any healthy route wins, and a troubled one still beats none.
	Detour int
	// A link is late if its messages queue for LateAfter, and slow at SlowAfter. It is
	// quiet if it misses its heartbeats, and for QuietAfter at least, or Stall while edits queue all around.
	LateAfter, SlowAfter, QuietAfter, Stall time.Duration
	// Calm is how long trouble is remembered, so that routes do not flap.
	Calm time.Duration
	// A neighbour whose link fails twice within FlapWindow is avoided as a relay.
	FlapWindow time.Duration
	// Others avoid relaying by a member from the load Overloaded, until it is under Relieved.
	// They differ by about what that saves it, or it would take up relaying only to be saturated again.
	Overloaded, Relieved Load
	// HeavyEdits a second from its own clients make a member overloaded, however it copes.
	HeavyEdits int

	// A member's line is thin once the bytes of most links have queued for QueuedAfter, while it carries under
	// ThinRate bytes a second. A faster line's load would only swamp the outlet's. It stays so for ThinFor.
	QueuedAfter, ThinFor time.Duration
	ThinRate             float64
	// Span is the time over which what a member receives is compared with what it needs.
	Span time.Duration
	// A link whose peer has another outlet offers no route for SpareWait, and then counts SpareHops more.
	// That is more than a route by the outlet, and four such links are still within reach.
	SpareWait time.Duration
	SpareHops int

	// An origin moves to another source once it has stood still for a round. That is LagRounds if its source has a
	// queue, or for Patience after edits have queued here or around, and PatientRounds if it may be in that queue.
	LagRounds, PatientRounds int
	Patience                 time.Duration
	// A gap of WideEdits at a link's start is an outage's. It comes as a state delta if it is also more than the
	// store's records and DeltaEdits.
	WideEdits, DeltaEdits uint64
	// A gap of over ReplayEditsMax also comes as a state delta. A member flushes its store each time
	// that edits fill its log, and a state delta bypasses the log. See FitLog.
	ReplayEditsMax uint64

	// More than BacklogEdits of a returning neighbour's come at BacklogRate a second while others write, or faster
	// if that would take more than BacklogSpread. A narrow tree gets at most BacklogRateMax, which fills its busiest relay's line.
	BacklogEdits                uint64
	BacklogRate, BacklogRateMax float64
	BacklogSpread               time.Duration
}

// looksPerRound is how often links are judged, and how often a busy one has a heartbeat.
const looksPerRound = 4

// DefaultTuning suits up to 1,000 members on links of 100 Mbit/s and 60 ms.
func DefaultTuning(round, timeout time.Duration) Tuning {
	const ms = time.Millisecond
	return Tuning{
		Round: round, Timeout: timeout,

		Rings: 4, NarrowRate: 1500, NarrowLinks: 8, StrangersMax: 24, BridgesMax: 4,
		BridgeSettle: 2 * round, BridgeTrial: 10 * round, BridgeLife: 60 * round, BridgeHops: 6,
		SearchRounds: 12, IdleSearchRounds: 16,

		FrameEdits: 16, FramesMax: 1200, LingerMin: min(5*ms, round/4), LingerMax: min(50*ms, round/4), LingerPerMember: ms / 10,
		LingerStretch: 2, WaitMin: 23 * ms, ShedAfter: 35 * ms, WaitMax: 100 * ms, WaitHalfLife: 4 * round,
		LingerSaturated: min(125*ms, round/8), Occupied: 25,

		BlockedAfter: 75 * ms, SilentAfter: 85 * ms, HedgeFor: round, HedgeTick: min(25*ms, round/looksPerRound), SteadyBatches: 200,
		HedgeShare: 0.02, HedgeBurst: 12_000,

		Room: 32 << 20, RoomMin: 64 << 10,

		Detour: 3, LateAfter: max(round/4, 200*ms), SlowAfter: max(round, 400*ms), QuietAfter: 400 * ms,
		Stall: 3 * round, Calm: 10 * round, FlapWindow: 60 * round, Overloaded: 88, Relieved: 65, HeavyEdits: 3000,

		QueuedAfter: max(round*7/10, 500*ms), ThinFor: 300 * round, ThinRate: 4 << 20, SpareWait: 2 * round, SpareHops: 6,
		Span: 10 * round,

		LagRounds: 5, PatientRounds: 30, Patience: 3 * round,
		WideEdits: 25_000, DeltaEdits: 100_000, ReplayEditsMax: math.MaxUint64,

		BacklogEdits: 2000, BacklogRate: 2000, BacklogRateMax: 11_000, BacklogSpread: 6 * round,
	}
}

// FitLog limits a replay to what would fill this member's log, of so many bytes, about twice.
func (t *Tuning) FitLog(limit int64) {
	const fills, editBytes = 2, 128
	t.ReplayEditsMax = uint64(limit / editBytes * fills)
}

// FitParking gives the links half of the bytes that this member has for parked edits. The origins' reserves may take
// the rest.
func (t *Tuning) FitParking(bytes int64) { t.Room = min(t.Room, uint64(bytes/2)) }

// FixLinger sets the linger whatever the load. A link sends nothing while it lingers, so the linger is held to a busy link's
// heartbeat. A longer one would make a sound link seem quiet, and would add to the rounds of every hop.
func (t *Tuning) FixLinger(linger time.Duration) {
	linger = min(linger, t.heartbeat(Status{Busy: true}))
	t.LingerMin, t.LingerMax = linger, linger
}

// heartbeat is the longest that a member leaves a link silent. An idle one's summary
// comes every round, so it needs no pings.
func (t Tuning) heartbeat(s Status) time.Duration {
	if s.Busy {
		return t.Round / looksPerRound
	}
	return t.Round + t.Round/looksPerRound
}
