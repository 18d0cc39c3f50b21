// Package stream serves subscriptions. Each is a cursor into the log that picks out the
// edits that one peer wants, so a slow peer costs no memory and holds up no other.
package stream

import (
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/frame"
	"depotledger.example/depot/internal/prefetch"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/wal"
)

// A stream is what both lanes share: it reads the log, and makes frames.
type stream struct {
	replica *replica.Replica
	self    causal.MemberID
	cursor  *wal.Cursor
	has     causal.Table[uint64] // each origin's last edit that the peer has, or has been sent
	// wants says whether an entry is to be sent.
	wants func(*wal.Entry) bool
	// members, if the lane has a set of them, says which entries to prefetch, and which to skip.
	members *memberSet
	// ordered says that nothing may pass an own edit.
	ordered bool
	// lends says that the values of a large batch are not copied into a frame.
	lends bool

	encoder frame.Encoder
	unread  []wal.Entry
	// unsynced are own edits, which may not leave until they are on this disk (R5).
	unsynced []wal.Entry
	// waiting are a large batch that has yet to get its turn, and those behind it. Nothing more is read meanwhile.
	waiting []wal.Entry
	turn    *Turn
	// These count the edits that have been looked at, and put in frames.
	read, sent uint64
}

// limits say where one call to next stops.
type limits struct {
	entries, bytes int
	sent           uint64
}

func (s *stream) full(frame []byte, l limits) bool {
	return len(frame) >= l.bytes || s.sent >= l.sent || s.encoder.Lending()
}

// next appends to frame the edits that can be sent now, and reports whether more may follow at once.
func (s *stream) next(frame []byte, l limits) (_ []byte, more bool, err error) {
	// heldBackMax is how many own edits gather before a stream looks whether they are synced.
	const heldBackMax = 256
	frame = s.appendWaiting(frame, l)
	for scanned := 0; !s.full(frame, l) && scanned < l.entries; scanned++ {
		if len(s.waiting) > 0 {
			return frame, false, nil
		}
		if len(s.unsynced) > heldBackMax || s.ordered && len(s.unsynced) > 0 {
			if frame = s.appendSynced(frame, l); s.ordered && len(s.unsynced) > 0 {
				return frame, false, nil
			}
		}
		if len(s.unread) == 0 {
			if s.unread, err = s.cursor.Next(); err != nil || len(s.unread) == 0 {
				frame = s.appendSynced(frame, l)
				return frame, s.full(frame, l), err
			}
			if s.members != nil {
				s.prefetch()
			}
		}
		if s.members != nil {
			scanned += s.skipOthers()
		}
		e := &s.unread[0]
		if s.unread, s.read = s.unread[1:], s.read+uint64(e.Edits); len(s.unread) == 0 {
			s.unread = nil // or it would hold a large batch while that is sent
		}
		if origin := e.First.Origin; !e.Hole() && s.wants(e) {
			if *s.has.At(origin) = e.Last().Counter; origin.Member() == s.self {
				s.unsynced = append(s.unsynced, *e)
			} else {
				frame = s.append(frame, e)
			}
		}
	}
	return s.appendSynced(frame, l), true, nil
}

// skipOthers passes the next unread entries while they are of members that the lane does not carry, and counts them.
// Every link reads every entry, and most are another link's. It always leaves one unread.
func (s *stream) skipOthers() (skipped int) {
	unread, edits := s.unread, 0
	for ; skipped < len(unread)-1 && !s.members.mayHave(unread[skipped].First.Origin.Member()); skipped++ {
		edits += unread[skipped].Edits
	}
	s.unread, s.read = unread[skipped:], s.read+uint64(edits)
	return skipped
}

// prefetch brings into the processor's cache the unread batches that may be sent, and the tables that they need.
func (s *stream) prefetch() {
	const batchBytesMax = 256 // past which the processor sees for itself what comes next
	batches := 0
	for i := range s.unread {
		if e := &s.unread[i]; s.members.mayHave(e.First.Origin.Member()) {
			prefetch.All(e.Batch[:min(len(e.Batch), batchBytesMax)])
			batches++
		}
	}
	s.has.Warm(batches)
	s.encoder.Prefetch(batches)
}

func (s *stream) append(frame []byte, e *wal.Entry) []byte {
	if len(s.waiting) > 0 || !s.turn.take(len(e.Batch)) {
		s.waiting = append(s.waiting, *e)
		return frame
	}
	return s.encode(frame, e)
}

func (s *stream) appendWaiting(frame []byte, l limits) []byte {
	n := 0
	for ; n < len(s.waiting) && !s.full(frame, l) && s.turn.take(len(s.waiting[n].Batch)); n++ {
		frame = s.encode(frame, &s.waiting[n])
	}
	s.waiting = slices.Delete(s.waiting, 0, n)
	return frame
}

func (s *stream) encode(frame []byte, e *wal.Entry) []byte {
	s.sent += uint64(e.Edits)
	if s.lends && len(e.Batch) >= largeBytes {
		return s.encoder.Lend(frame, e.Batch)
	}
	return s.encoder.Append(frame, e.Batch)
}

func (s *stream) appendSynced(frame []byte, l limits) []byte {
	if len(s.unsynced) == 0 {
		return frame
	}
	synced, n := s.replica.Log().Synced(), 0
	for ; n < len(s.unsynced) && s.unsynced[n].Position <= synced && (s.ordered || !s.full(frame, l)); n++ {
		frame = s.append(frame, &s.unsynced[n])
	}
	s.unsynced = slices.Delete(s.unsynced, 0, n)
	return frame
}

// had returns the last edit that the peer has of an origin, which it may have left out for being retired (R17).
func (s *stream) had(o causal.Origin) uint64 {
	if last := s.has.Get(o); last > 0 {
		return last
	}
	return s.replica.Origins().Last(o)
}

// raise notes that the peer has some edits.
func (s *stream) raise(has causal.Clock) {
	for origin, last := range has {
		*s.has.At(origin) = max(last, s.has.Get(origin))
	}
}

// nextDots returns, for each origin, the first dot that until covers and the peer does not have.
func (s *stream) nextDots(until causal.Clock) (next []causal.Dot) {
	for origin, last := range until {
		if had := s.had(origin); had < last {
			next = append(next, causal.Dot{Origin: origin, Counter: had + 1})
		}
	}
	return next
}
