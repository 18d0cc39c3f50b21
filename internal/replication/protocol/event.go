package protocol

import (
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replication/stability"
)

// An Event is something that has happened: one of the types below.
type Event interface{ event() }

type (
	// Members lists every member that is declared and not removed, this one included.
	Members []causal.MemberID

	// NodeState is what the node's own disk says of it.
	NodeState struct {
		// Ready says that it answers clients, and may stand for a current copy.
		Ready bool
		// Refused says that it needs a full resync (R11).
		Refused bool
	}

	// LinkUp is a new link, which Admits has allowed. It replaces any other to that peer.
	LinkUp struct {
		Peer   causal.MemberID
		Dialed bool         // by this member
		Clock  causal.Clock // durable, and no older than the connection
	}

	// LinkDown is the end of a link.
	LinkDown struct{ Peer causal.MemberID }

	// Received is a message from a peer.
	Received struct {
		Peer    causal.MemberID
		Message Message
	}

	// Applied is a frame of edits from a peer, once the replica or the spool has had them.
	Applied struct {
		Peer causal.MemberID
		// Edits counts the Duplicates too. Cost is what the batches took of the link's credit.
		Batches, Edits, Duplicates, Bytes, Cost int
		// Dropped says that some were neither delivered nor parked.
		Dropped bool
	}

	// Halt says that the disk is full or has failed. A Round can end that.
	Halt struct{}

	// Tick is due at NextTick.
	Tick struct {
		// Silence returns how long a link has been waiting for a byte.
		Silence func(peer causal.MemberID) time.Duration
		// Unread, unless it is nil, returns how long a link's reader has been away from its socket. One that is stuck,
		// as behind a disk that has stalled, reads no message that could show the delay.
		Unread func(peer causal.MemberID) time.Duration
		// Traffic, unless it is nil, returns what a link has carried so far.
		Traffic func(peer causal.MemberID) Traffic
		Blocked []Blocked
		// Crawling are the peers from which a large frame is arriving slowly.
		Crawling []causal.MemberID
	}

	// Round is due once a round, as soon as the clock is durable, and after an install.
	Round struct {
		stability.Round
		// Spare is the share of the cores that a repair could lately have had.
		Spare float64
		// Sending counts the state deltas that this member is sending.
		Sending int
		// Received counts the bytes that all its connections have brought.
		Received uint64
	}

	// DeltaAsked says that a peer has agreed to make an offer.
	DeltaAsked struct{ Sender causal.MemberID }

	// DeltaBegan says that an incoming delta exists, so that the edits which it brings cannot be delivered (R8).
	DeltaBegan struct{ Sender causal.MemberID }

	// Spooling describes the spool, or with a nil Clock says that there is none.
	Spooling struct {
		// Clock returns the spool's origins, each with the last edit that need not be sent again.
		Clock func() causal.Clock
		// Full says that it takes no more edits.
		Full bool
		// Moved has the origins in which the member has just skipped ahead to a snapshot, or has lost what was spooled.
		Moved causal.Clock
	}

	// DeltaInstalled says that the incoming delta has become part of the replica (R9).
	DeltaInstalled struct {
		Full bool
		Wall time.Time
	}

	// DeltaEnded answers each StartDelta, once it has failed or is installed.
	DeltaEnded struct {
		Sender causal.MemberID
		// Speed is the bytes a second that it gave, if it was ever left for being slow, and else infinite.
		Speed       float64
		Failed      bool
		Busy        bool // the sender said so
		Withheld    bool // the sender has holes that it may yet repair, and so sends no state delta
		NoGoodCopy  bool // the sender has holes that it cannot repair, and would send a state delta with them
		HasIncoming bool // an incoming delta is left, and must be taken up again
	}
)

// Traffic is the bytes that one connection has carried, and how long its reader has waited for them.
type Traffic struct {
	Sent, Received uint64
	Waited         time.Duration
}

// Blocked says that an origin's edits are parked until a dot arrives (R3).
type Blocked struct {
	Origin causal.Origin
	For    causal.Dot
}

func (Members) event()        {}
func (NodeState) event()      {}
func (LinkUp) event()         {}
func (LinkDown) event()       {}
func (Received) event()       {}
func (Applied) event()        {}
func (Halt) event()           {}
func (Tick) event()           {}
func (Round) event()          {}
func (DeltaAsked) event()     {}
func (DeltaBegan) event()     {}
func (Spooling) event()       {}
func (DeltaInstalled) event() {}
func (DeltaEnded) event()     {}

// Ready is what the caller must do.
type Ready struct {
	// Send lists the links for which Take has something.
	Send []causal.MemberID
	// Dial lists members to call, unless a call is under way, and Close links to close.
	Dial, Close []causal.MemberID
	// Abort lists links to close, throwing away what they have yet to send.
	Abort []causal.MemberID
	// StartDelta asks for a state delta. If there is an incoming delta, that is resumed instead.
	StartDelta *StartDelta
	// RaiseWatermark holds the entries by which the watermark can rise.
	RaiseWatermark causal.Clock
	// Refuse, if not nil, must be persisted: this member needs a full resync (R11).
	// It holds what the member lacks of a peer's watermark, which may be nothing.
	Refuse causal.Clock
	// Replays counts the times that this member has begun to catch up from logs.
	Replays int
}

// StartDelta names the sender of a state delta.
type StartDelta struct {
	Peer causal.MemberID
	Full bool
	// TakeHoles asks for it even if the peer has holes that it cannot repair.
	TakeHoles bool
	// Side has the members that were cut off from the Peer together with this one, in order, if they are enough to share
	// a state delta. Edits is how many the Peer has for this member, and Thin says that this one's line is.
	Side  []causal.MemberID
	Edits uint64
	Thin  bool
}

// Outbound is what one link's writer must do.
type Outbound struct {
	// Message goes to the peer if Send is set.
	Message Message
	Send    bool
	// Heartbeat is the longest that the link may stay silent, and Linger how long it gathers edits when it is busy.
	Heartbeat, Linger time.Duration

	// Cursors gives what the peer has of each member that it has just subscribed to, and nil for each that it no
	// longer wants. Delivered is what it has acknowledged since.
	Cursors   map[causal.MemberID]causal.Clock
	Delivered causal.Clock
	Receipt   *Receipt // its latest, if that is new
	Limits    Limits
	// Old is this member's clock of a round or two ago, and must not be changed. A cursor that begins before that is a
	// replay.
	Old causal.Clock
	// Survey, unless it is nil, is the peer's first clock. The peer is told of every origin in which the log falls
	// short of that.
	Survey causal.Clock
	// Paused says that the link must carry no edits.
	Paused bool
}
