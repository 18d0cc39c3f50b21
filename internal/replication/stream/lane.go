// Package stream serves subscriptions. Each is a cursor into the log for every origin that one peer wants, with
// credit. So a slow peer costs no memory and holds up no other, and one that is hours behind is served as one that is
// current is.
package stream

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	// FrameBytes is more than a frame takes, unless it has a large batch.
	FrameBytes = 128 << 10
	// cutBytes is where a frame is cut. Its receiver applies a frame at one go, and its crews wait for that.
	cutBytes = 16 << 10
	// thinCutBytes takes its place on a thin line. No edit is delivered until all of its frame has crossed.
	thinCutBytes = 8 << 10
	// readsMax bounds how often the log is read for one frame, before the link does anything else.
	readsMax = 4
)

// An Encoder makes a link's frames, as packing.Encoder does.
type Encoder interface {
	Append(frame []byte, e *wal.Entry) []byte
	// Lending reports whether the frame lacks some bytes, which Pieces puts in their places. No batch may then follow.
	Lending() bool
	Pieces(frame []byte) [][]byte
}

// Options is what a Lane works with.
type Options struct {
	Replica *replica.Replica
	Encoder Encoder
	Turn    *Turn
	// Bandwidth is shared by replays, which also keep to the peer's pace. A cursor that begins among old edits is a
	// replay until it has sent all that was there then, and the peer asks for no pace.
	Bandwidth *budget.Bandwidth
	// Read counts the entries that are read from the log's files.
	Read *atomic.Uint64
}

// A Lane chooses the edits that one link carries, and makes its frames. It is not safe for concurrent use.
type Lane struct {
	Options
	self      causal.MemberID
	members   map[causal.MemberID]bool
	selection *wal.Selection
	// unsent have been read, and wait for the next frame or for a large batch's turn.
	unsent []wal.Entry
	short  []causal.Dot
	passed uint64

	orders protocol.Outbound // the latest, without its changes
	credit protocol.Credit
	// held are the origins that have been stopped, for want of credit, until replayAt, or as those in awaitsLine are.
	held       map[causal.Origin]bool
	awaitsLine map[causal.Origin]bool // their next batch has large values, and another link has the line
	replay     causal.Clock           // where each origin's replay ends
	replayAt   time.Time
}

// NewLane returns a lane with no members.
func NewLane(opts Options) *Lane {
	l := &Lane{Options: opts, self: opts.Replica.Origin().Member()}
	l.reset()
	return l
}

func (l *Lane) reset() {
	l.members, l.held, l.replay, l.unsent = map[causal.MemberID]bool{}, map[causal.Origin]bool{}, causal.Clock{}, nil
	l.awaitsLine = map[causal.Origin]bool{}
	l.selection = l.Replica.Log().Select(l.Replica.Origins().Last) // the peer leaves out what is retired (R17)
}

// Obey takes in what the peer has asked for.
func (l *Lane) Obey(out *protocol.Outbound) {
	resumed := l.orders.Paused && !out.Paused
	l.orders = protocol.Outbound{Paused: out.Paused, Limits: out.Limits, Linger: out.Linger, Old: out.Old}
	l.orders.Message.Thin = out.Message.Thin
	if l.credit.Obey(out.Limits); resumed {
		l.place(l.restart(out.Cursors))
	} else {
		l.place(out.Cursors)
	}
	if out.Receipt != nil {
		l.credit.Hear(out.Receipt)
	}
	for origin, counter := range out.Delivered {
		delivered := causal.Dot{Origin: origin, Counter: counter}
		if received, placed := out.Cursors[origin.Member()][origin]; !placed {
			l.credit.Acknowledge(delivered)
		} else {
			l.credit.Inherit(delivered, received)
		}
		if l.members[origin.Member()] && counter > l.selection.Given(origin) { // they have come another way
			l.selection.Want(origin, counter, wal.Endless)
			if delete(l.held, origin); counter >= l.replay[origin] {
				delete(l.replay, origin)
			}
		}
	}
	if out.Survey != nil {
		l.findShort(l.Replica.Clock(), causal.Cover{Clock: out.Survey, Retired: l.Replica.Origins()}.Last)
	}
	if out.Message.Summary != nil && !out.Paused { // which may tell of a state delta
		l.findShort(l.clockOf(l.members), l.selection.Given)
	}
}

func (l *Lane) clockOf(members map[causal.MemberID]bool) causal.Clock {
	clock, _ := l.Replica.Received(slices.Collect(maps.Keys(members)))
	return clock
}

// restart begins a new selection after a pause, since the old one would search all that has been logged meanwhile.
// It returns the cursors to place, given the latest changes.
func (l *Lane) restart(changes map[causal.MemberID]causal.Clock) map[causal.MemberID]causal.Clock {
	cursors := map[causal.MemberID]causal.Clock{}
	for member := range l.members {
		cursors[member] = causal.Clock{}
	}
	for origin := range l.clockOf(l.members) {
		cursors[origin.Member()][origin] = l.selection.Given(origin)
	}
	for _, e := range slices.Backward(l.unsent) {
		cursors[e.First.Origin.Member()][e.First.Origin] = e.First.Counter - 1
	}
	maps.Copy(cursors, changes)
	l.reset()
	return cursors
}

// place sets the cursors of the members that have a clock, and drops those of the members that have none.
func (l *Lane) place(cursors map[causal.MemberID]causal.Clock) {
	if len(cursors) == 0 {
		return
	}
	changed := func(m causal.MemberID) bool { _, found := cursors[m]; return found }
	l.credit.Forget(changed)
	l.unsent = slices.DeleteFunc(l.unsent, func(e wal.Entry) bool { return changed(e.First.Origin.Member()) })
	l.short = slices.DeleteFunc(l.short, func(d causal.Dot) bool { return changed(d.Origin.Member()) })
	maps.DeleteFunc(l.held, func(o causal.Origin, _ bool) bool { return changed(o.Member()) })
	maps.DeleteFunc(l.replay, func(o causal.Origin, _ uint64) bool { return changed(o.Member()) })
	has := causal.Clock{}
	for member, clock := range cursors {
		if l.members[member] {
			l.selection.Unfollow(member)
			delete(l.members, member)
		}
		if clock != nil {
			l.selection.Follow(member, wal.Endless)
			l.members[member] = true
			has.Join(clock)
		}
	}
	clock := l.Replica.ClockOf(func(m causal.MemberID) bool { return cursors[m] != nil })
	for origin := range clock {
		if has[origin] == 0 {
			has[origin] = l.Replica.Origins().Last(origin)
		}
	}
	for origin, counter := range has {
		if l.selection.Want(origin, counter, wal.Endless); counter < l.orders.Old[origin] {
			l.replay[origin] = clock[origin]
		}
	}
	if !l.orders.Paused {
		l.findShort(clock, l.selection.Given)
	}
}

// findShort notes the origins whose next edit is in a clock and not in the log. No later entry need ever show that.
func (l *Lane) findShort(clock causal.Clock, has func(causal.Origin) uint64) {
	for origin, last := range clock {
		next := causal.Dot{Origin: origin, Counter: has(origin) + 1}
		if next.Counter <= last && !l.Replica.Log().Holds(next) {
			l.short = append(l.short, next)
		}
	}
}

// takeShort returns, for each origin that has fallen short, the last edit before the log holds it again.
func (l *Lane) takeShort() []causal.Dot {
	clock, held, short := l.Replica.Clock(), l.Replica.Log().Held(), causal.Clock{}
	for _, next := range l.short {
		last := clock[next.Origin]
		if i := slices.IndexFunc(held[next.Origin], func(r wal.Run) bool { return r.Last >= next.Counter }); i >= 0 {
			last = held[next.Origin][i].After // which is before next, if that is there and cannot be read
		}
		short.Raise(causal.Dot{Origin: next.Origin, Counter: max(last, next.Counter)})
	}
	l.short = nil
	return short.Dots()
}

// Progress is what a call to Next came to.
type Progress struct {
	// Moved says that the log has had new entries, and More that others may follow at once.
	Moved, More bool
	// Replayed says that the frame has edits of a replay or of the log's files. A replay or a large value may go on
	// at ResumesAt, if that is not zero.
	Replayed  bool
	ResumesAt time.Time
	// AwaitsSync says that there are edits to send once the log is synced, and AwaitsTurn once other links have sent
	// theirs.
	AwaitsSync, AwaitsTurn bool
	// Owes and Short are for the peer, as in protocol.Message.
	Owes  bool
	Short []causal.Dot
}

// Passed returns the log position up to which the lane has none of this member's own edits left to send.
func (l *Lane) Passed() uint64 { return l.passed }

// Next appends to frame the edits that can be sent now, apart from any that it lends. Encoder.Pieces must follow.
func (l *Lane) Next(frame []byte) (_ []byte, p Progress) {
	if l.orders.Paused {
		if l.passed = l.Replica.Log().Head(); len(l.short) > 0 {
			p.Short = l.takeShort()
		}
		p.Moved = true // so that its writer lingers, and is not woken by every edit
		return frame, p
	}
	cut, before, hadUnsent := l.cut(), l.selection.Passed(), len(l.unsent) > 0
	l.release()
	l.holdWithoutCredit()
	l.holdReplay()
	p.More = true
	for range readsMax {
		if !p.More || p.AwaitsTurn || l.credit.Stalled() || len(frame) >= cut*3/4 || l.Encoder.Lending() {
			break
		}
		if len(l.unsent) == 0 {
			// An origin whose edits cannot be read comes among the gaps.
			l.unsent, p.More, _ = l.selection.Next(cut - len(frame))
		}
		frame = l.encode(frame, &p)
	}
	read, stalled := l.selection.TakeRead(), l.credit.Stalled()
	l.Read.Add(read)
	p.More, p.Replayed = (p.More || len(l.unsent) > 0) && !p.AwaitsTurn && !stalled, p.Replayed || read > 0
	p.Moved, p.AwaitsSync = l.selection.Passed() != before || stalled, l.selection.AwaitsSync() > 0
	p.Owes = p.More && len(frame) > 0 || stalled || len(l.held) > 0
	// A message goes ahead of its frame, and the peer must hear of a gap after the edits that come before it.
	if len(l.short) > 0 && !hadUnsent {
		p.Short = l.takeShort()
	}
	l.short = append(l.short, l.selection.Gaps()...)
	p.More = p.More || len(l.short) > 0 && !p.AwaitsTurn && !stalled
	ownHeld := false
	for origin := range l.held {
		if ownHeld = ownHeld || origin.Member() == l.self; l.awaitsPace(origin) && !l.orders.Limits.NoReplay {
			p.ResumesAt = l.replayAt
		}
	}
	if len(l.awaitsLine) > 0 { // which is seldom much later than a replay may go on
		p.ResumesAt = time.Now().Add(lineLookEvery)
	}
	if len(l.unsent) == 0 && !ownHeld {
		l.passed = l.selection.Passed()
	}
	return frame, p
}

func (l *Lane) cut() int {
	cut := cutBytes
	if l.orders.Message.Thin {
		cut = thinCutBytes
	}
	if len(l.replay) > 0 {
		cut = min(cut, max(4, l.Bandwidth.Burst()))
	}
	return cut
}

// encode moves unsent entries to the frame, and holds the origins that have used up their credit.
func (l *Lane) encode(frame []byte, p *Progress) []byte {
	n, replayed, bytes := 0, 0, len(frame)
	for n < len(l.unsent) && !l.Encoder.Lending() {
		e := &l.unsent[n]
		if hasLargeValues(e) && !l.Turn.lineFree() {
			l.putBack(n)
			continue
		} else if p.AwaitsTurn = !l.Turn.take(len(e.Batch)); p.AwaitsTurn {
			break
		} else if n++; hasLargeValues(e) {
			l.Turn.takeLine(len(e.Batch))
		}
		if frame = l.Encoder.Append(frame, e); l.Encoder.Lending() {
			bytes -= len(e.Batch)
		}
		origin, last := e.First.Origin, e.Last().Counter
		l.credit.Spend(e.First, last, len(e.Batch)+protocol.BatchOverhead)
		if until := l.replay[origin]; until > 0 {
			if replayed += e.Edits; last >= until && l.orders.Limits.Pace == 0 {
				delete(l.replay, origin)
			}
		}
	}
	l.holdWithoutCredit()
	clear(l.unsent[:n]) // or it would keep a large batch after that is sent
	if l.unsent = l.unsent[n:]; replayed > 0 {
		p.Replayed = true
		l.spendOnReplay(replayed, len(frame)-bytes)
	}
	return frame
}

// spendOnReplay holds the replay's origins, if it has got ahead of its pace or of its share of the line.
func (l *Lane) spendOnReplay(edits, bytes int) {
	now := time.Now()
	l.replayAt = l.credit.Replayed(now, edits)
	// The writer lingers whenever it stops, so it may run that far ahead.
	if free := now.Add(l.Bandwidth.Reserve(bytes) - l.orders.Linger); free.After(l.replayAt) {
		l.replayAt = free
	}
	l.holdReplay()
}

func (l *Lane) holdReplay() {
	if len(l.replay) > 0 && l.replayWaits() {
		for origin := range l.replay {
			l.hold(origin)
		}
	}
}

func (l *Lane) replayWaits() bool { return l.orders.Limits.NoReplay || time.Until(l.replayAt) > 0 }

func (l *Lane) awaitsPace(origin causal.Origin) bool {
	return l.replay[origin] > 0 && l.replayWaits()
}

func (l *Lane) holdWithoutCredit() {
	if !l.credit.Full() {
		return
	}
	for origin := range l.credit.Owing {
		if !l.held[origin] && !l.credit.Allows(origin) {
			l.hold(origin)
		}
	}
}

func (l *Lane) hold(origin causal.Origin) {
	l.held[origin] = true
	l.selection.Allow(origin, l.selection.Given(origin))
}

func (l *Lane) release() {
	if len(l.awaitsLine) > 0 && l.Turn.lineFree() {
		clear(l.awaitsLine)
	}
	for origin := range l.held {
		if l.credit.Allows(origin) && !l.awaitsPace(origin) && !l.awaitsLine[origin] {
			delete(l.held, origin)
			l.selection.Allow(origin, wal.Endless)
		}
	}
}
