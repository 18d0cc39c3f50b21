package outbox

import (
	"maps"
	"slices"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

func (e Committed) apply(s *step) {
	receipts := e.Receipts.Clone()
	if e.Install {
		// The members have lost an operation that the edge cannot send again, as when all are restored. The stream's
		// home would wait for it, and so hold up any later write.
		s.close(func(last causal.Dot) bool {
			missing := causal.Dot{Origin: last.Origin, Counter: receipts[last.Origin] + 1}
			return missing.Counter <= last.Counter && !s.Streams.Holds(missing)
		})
	}
	for id, stream := range s.Streams {
		if e.Install {
			receipts[id] = max(receipts[id], stream.Released) // whatever the parent lacks is pending again
		} else if receipts[id] < stream.Made {
			delete(receipts, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(receipts)) {
		stream, held := s.Streams[id]
		if !held {
			stream = e.Retired[id]
		}
		stream, changed := s.receive(id, stream, receipts[id])
		if !changed {
			continue
		} else if dot, given := e.Dots[id]; given && stream.Made > stream.Released {
			s.emit(StoreReceipt{causal.Dot{Origin: id, Counter: stream.Made}, dot})
		}
		s.put(id, stream)
	}
	if e.Install && e.Lost { // the view may have lost the sums that the streams' next increments would continue
		s.open = nil
	}
	if e.Install {
		s.keepSpares(nil, e.Now)
	}
}

// receive returns a stream with a new receipt.
func (s *step) receive(id causal.Origin, stream Stream, made uint64) (_ Stream, changed bool) {
	knownOtherLife := stream.Made == stream.Last && stream.Last < made && made == s.OtherLives[id]
	switch {
	case made == stream.Made || made < stream.Released || knownOtherLife:
		return stream, false
	case made < stream.Made: // its home may not know that it has lost them
		stream.Disk = 0
	case s.SetAside[id] > stream.Made:
		s.emit(Unshow{})
	}
	if made <= stream.Last {
		stream.Made = made
		return stream, true
	}
	s.noteOtherLife(id, made)
	if stream.Released < stream.Last { // it keeps what it has, until that is stable
		stream.Made = stream.Last
		return stream, true
	}
	return Stream{Home: stream.Home, Last: made, Made: made, Released: made}, true
}

// noteOtherLife takes in a receipt for operations that this disk never wrote.
func (s *step) noteOtherLife(id causal.Origin, made uint64) {
	lives := s.OtherLives.Clone()
	lives[id] = made
	maps.DeleteFunc(lives, func(id causal.Origin, _ uint64) bool { return s.Streams[id].Last == 0 })
	s.OtherLives = lives
	s.close(func(last causal.Dot) bool { return last.Origin == id })
	s.emit(OtherLife{id}, StoreDoubts{})
}

// WentBack reports whether some operation that was made in an earlier outbox is not in this one.
func (all Streams) WentBack(earlier Streams) bool {
	for id, s := range earlier {
		if all[id].Made < s.Made {
			return true
		}
	}
	return false
}

// GivenUp returns, for each stream whose receipt the cluster has given up, the last operation that is known to stay
// made. surviving returns the last of a stream's receipts that the view has had, and whose edit the commit covers.
//
// Those operations must be released before the install, which makes all earlier commits durable. A parent reports
// a give-up only until the edge's clock covers it, so if a crash left them behind the install, the next one would
// take them for pending.
func (o Outbox) GivenUp(commit wire.Commit, surviving func(causal.Origin) causal.Dot) causal.Clock {
	made, spare := causal.Clock{}, o.LastSpares()
	for id := range o.Streams {
		if commit.GivenUp && commit.Receipts[id] == 0 {
			made.Raise(surviving(id))
			made.Raise(causal.Dot{Origin: id, Counter: spare[id]}) // its receipt's origin may have left every clock
		}
	}
	return made
}
