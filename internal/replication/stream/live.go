package stream

import (
	"math"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	// FrameBytes is where a frame of edits is cut.
	FrameBytes = 128 << 10
	// liveFrameBytes is the same in the live lane. Its receiver applies a frame at one go, and its crews wait for that.
	liveFrameBytes = 16 << 10
	// thinFrameBytes takes its place on a thin line. No edit is delivered until all of its frame has crossed.
	thinFrameBytes = 8 << 10
	// liveEntriesMax bounds how long the live lane reads before its link does anything else.
	liveEntriesMax = 16 << 10
	// rewindEntriesMax is how far back a subscription may start: some seconds at full load.
	// The link's other members wait meanwhile, so an older gap is left to the catch-up lane.
	rewindEntriesMax = 200_000
)

// Live is one link's live lane. It has no end and needs no credit, and its members come and go.
type Live struct {
	stream
	paused bool
	// Thin says that this member's line is thin.
	Thin bool
}

// NewLive returns a lane with no members, at the end of the log.
func NewLive(r *replica.Replica, turn *Turn) *Live {
	l := new(Live)
	l.stream = stream{replica: r, self: r.Origin().Member(), members: newMemberSet(), turn: turn, wants: func(e *wal.Entry) bool {
		return l.members.has(e.First.Origin.Member()) && e.First.Counter == l.had(e.First.Origin)+1
	}}
	l.lends = true // since every link sends a batch at once
	l.skipToEnd()
	return l
}

func (l *Live) skipToEnd() {
	log := l.replica.Log()
	l.cursor, l.unread = log.From(log.Head()+1), nil
}

// Subscribe takes the changes that protocol.Outbound describes, and reports whether some gap is too old to push.
func (l *Live) Subscribe(changes map[causal.MemberID]causal.Clock, paused bool) (gap bool) {
	resumed := l.paused && !paused
	if l.paused = paused; len(changes) == 0 && !resumed {
		return false
	}
	changed := func(m causal.MemberID) bool { _, ok := changes[m]; return ok }
	var kept causal.Table[uint64]
	for origin, last := range l.has.All {
		if !changed(origin.Member()) {
			*kept.At(origin) = last
		}
	}
	l.has = kept
	if changed(l.self) {
		l.unsynced = nil
	}
	l.waiting = slices.DeleteFunc(l.waiting, func(e wal.Entry) bool { return changed(e.First.Origin.Member()) })
	l.members.change(changes)
	for _, has := range changes {
		l.raise(has)
	}
	return !paused && l.rewind(func(m causal.MemberID) bool { return l.members.has(m) && (resumed || changed(m)) })
}

// rewind goes back to the first edit of the chosen members that the peer lacks.
func (l *Live) rewind(chosen func(causal.MemberID) bool) (gap bool) {
	log := l.replica.Log()
	cursor, missing := log.Seek(l.nextDots(l.replica.ClockOf(chosen)), rewindEntriesMax)
	if cursor.Position() < l.cursor.Position() {
		l.cursor, l.unread = log.From(min(cursor.Position(), l.cursor.Position()-uint64(len(l.unread)))), nil
	}
	return len(missing) > 0
}

// Progress is what a call to Next came to.
type Progress struct {
	// Moved says that the log has had new entries, and More that others may follow at once.
	Moved, More bool
	// Gap says that the log had rolled past the lane, which has skipped to its end.
	Gap bool
	// AwaitsSync says that there are edits to send once the log is synced, and AwaitsTurn once other links have sent theirs.
	AwaitsSync, AwaitsTurn bool
}

// Passed returns the log position up to which the lane has nothing left to send, unless it awaits its turn.
func (l *Live) Passed() uint64 {
	if len(l.unsynced) > 0 {
		return l.unsynced[0].Position - 1
	}
	return l.cursor.Position() - 1 - uint64(len(l.unread))
}

// Pieces returns the whole of the frame that Next has made.
func (l *Live) Pieces(frame []byte) [][]byte { return l.encoder.Pieces(frame) }

// Next appends to frame the edits that can be sent now, apart from the values of a large batch. Pieces must follow.
func (l *Live) Next(frame []byte) ([]byte, Progress) {
	position := l.cursor.Position()
	if l.paused {
		l.skipToEnd()
		return frame, Progress{Moved: l.cursor.Position() != position}
	}
	bytes := liveFrameBytes
	if l.Thin {
		bytes = thinFrameBytes
	}
	frame, more, err := l.next(frame, limits{liveEntriesMax, bytes, math.MaxUint64})
	if err != nil {
		l.skipToEnd()
	}
	return frame, Progress{Moved: l.cursor.Position() != position, More: more, Gap: err != nil, AwaitsSync: len(l.unsynced) > 0, AwaitsTurn: len(l.waiting) > 0}
}
