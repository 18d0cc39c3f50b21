package replication

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/frame"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	// editsBytesMax is where a frame of edits is cut.
	editsBytesMax = 128 << 10
	// scanEntriesMax bounds how long a feed reads before its link does anything else.
	scanEntriesMax = 16 << 10
	// rewindEntriesMax is how far back a subscription may start: some seconds
	// at full load. The link's other members wait while it catches up, so an
	// older gap is left to a replay.
	rewindEntriesMax = 200_000
	// heldBackMax is how many own edits gather before a feed looks whether they are synced.
	heldBackMax = 256
)

// orders are a peer's changes to what it is pushed.
type orders struct {
	// members gives what the peer has of each member it now subscribes to, and
	// nil for each that it no longer does.
	members map[causal.MemberID]causal.Clock
	paused  bool
	// ownMax is the most of this member's own edits that may be pushed late.
	ownMax uint64
}

func (o *orders) set(m causal.MemberID, has causal.Clock) {
	if o.members == nil {
		o.members = map[causal.MemberID]causal.Clock{}
	}
	o.members[m] = has
}

// A feed picks out of the log the edits that one peer subscribes to. It is only
// a cursor, so a slow peer costs no memory and holds up no other.
type feed struct {
	replica *replica.Replica
	cursor  *wal.Cursor
	encoder frame.Encoder
	members map[causal.MemberID]bool
	has     causal.Clock // what the peer has of those members, or has been sent
	paused  bool
	unread  []wal.Entry
	// unsynced are own edits, which may not leave until they are on this disk
	// (R5). Other members' edits go past them.
	unsynced []wal.Entry
}

func newFeed(r *replica.Replica) *feed {
	return &feed{replica: r, cursor: r.Log().From(r.Log().Head() + 1), members: map[causal.MemberID]bool{}, has: causal.Clock{}}
}

// obey carries out orders, and reports whether some gap is too old to push.
func (f *feed) obey(o orders) (tooFar bool) {
	resumed := f.paused && !o.paused
	if f.paused = o.paused; len(o.members) == 0 && !resumed {
		return false
	}
	ordered := func(m causal.MemberID) bool { _, ok := o.members[m]; return ok }
	maps.DeleteFunc(f.has, func(origin causal.Origin, _ uint64) bool { return ordered(origin.Member()) })
	if ordered(f.replica.Origin().Member()) {
		f.unsynced = nil
	}
	for m, has := range o.members {
		if delete(f.members, m); has != nil {
			f.members[m] = true
			f.has.Join(has)
		}
	}
	return !f.paused && f.rewind(func(m causal.MemberID) bool { return f.members[m] && (resumed || ordered(m)) }, o.ownMax)
}

// rewind goes back to the first edit of the chosen members that the peer lacks.
// A backlog is left for the peer to pull.
func (f *feed) rewind(chosen func(causal.MemberID) bool, ownMax uint64) (tooFar bool) {
	until := f.replica.ClockOf(chosen)
	self := f.replica.Origin().Member()
	if tooFar = f.has.Lacks(until.OfMember(self)) > ownMax; tooFar {
		delete(f.members, self) // or a rewind for another member would push it
		until = until.Of(func(m causal.MemberID) bool { return m != self })
	}
	wanted := nextDots(f.has, until)
	cursor, missing := f.replica.Log().Seek(wanted, rewindEntriesMax)
	if cursor.Position() < f.cursor.Position() {
		position := min(cursor.Position(), f.cursor.Position()-uint64(len(f.unread)))
		f.cursor, f.unread = f.replica.Log().From(position), nil
	}
	return tooFar || len(missing) > 0
}

// nextDots returns, for each origin, the first dot that until covers and has does not.
func nextDots(has, until causal.Clock) (next []causal.Dot) {
	for origin := range until.Beyond(has) {
		next = append(next, causal.Dot{Origin: origin, Counter: has[origin] + 1})
	}
	return next
}

// next appends to frame the edits that can be sent now, and reports whether
// more may follow at once. After an error the feed has skipped to the end of
// the log, and the peer needs a replay.
func (f *feed) next(frame []byte) (_ []byte, more bool, err error) {
	log := f.replica.Log()
	if f.paused {
		f.cursor, f.unread = log.From(log.Head()+1), nil
		return frame, false, nil
	}
	for scanned := 0; len(frame) < editsBytesMax && scanned < scanEntriesMax; scanned++ {
		if len(f.unread) == 0 {
			if f.unread, err = f.cursor.Next(); err != nil {
				f.cursor = log.From(log.Head() + 1)
				return frame, false, err
			} else if len(f.unread) == 0 {
				frame = f.appendSynced(frame)
				return frame, len(frame) >= editsBytesMax, nil
			}
		}
		e := &f.unread[0]
		f.unread = f.unread[1:]
		origin := e.First.Origin
		if !f.members[origin.Member()] || e.First.Counter != f.has[origin]+1 {
			continue
		}
		if f.has[origin] = e.Last().Counter; origin.Member() == f.replica.Origin().Member() {
			if f.unsynced = append(f.unsynced, *e); len(f.unsynced) > heldBackMax {
				frame = f.appendSynced(frame)
			}
		} else {
			frame = f.encoder.Append(frame, e.Batch)
		}
	}
	return f.appendSynced(frame), true, nil
}

// send sends the frame that next returned.
func (f *feed) send(conn *transport.Conn, frame []byte) error {
	conn.Queue(kindEdits, frame)
	return conn.Flush()
}

func (f *feed) appendSynced(frame []byte) []byte {
	if len(f.unsynced) == 0 {
		return frame
	}
	synced, n := f.replica.Log().Synced(), 0
	for ; n < len(f.unsynced) && f.unsynced[n].Position <= synced && len(frame) < editsBytesMax; n++ {
		frame = f.encoder.Append(frame, f.unsynced[n].Batch)
	}
	f.unsynced = slices.Delete(f.unsynced, 0, n)
	return frame
}

// awaitsSync reports whether the feed has edits to send once the log is synced.
func (f *feed) awaitsSync() bool { return len(f.unsynced) > 0 && !f.paused }
