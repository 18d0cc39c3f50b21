package index

import (
	"time"

	"depotledger.example/depot/internal/causal"
)

// rewindTime is longer than edits go on naming a reference.
const rewindTime = 8 * time.Second

// A rewind is a log position somewhat before an index's own, with the replica's clock there.
//
// After a restart the follower begins at one, and only fills its window until it comes to the index's position.
// The edits that the index had not saved can then use their rows. Otherwise each would need a read, which on a
// slow disk would keep queries waiting for a minute.
type rewind struct {
	Position uint64
	Clock    causal.Clock
}

// rewindTo returns the position after which a restart from c needs the log.
func (c *checkpoint) rewindTo() uint64 {
	if c.Rewind != nil {
		return c.Rewind.Position
	}
	return c.Position
}

// rewinds are the follower's source of them.
type rewinds struct {
	next    *rewind // which is not old enough yet
	takenAt time.Time
}

// advanceRewinds gives the indexes a later rewind, if one is old enough and they have passed it.
func (f *follower) advanceRewinds() {
	r := &f.rewinds
	if f.log == nil || time.Since(r.takenAt) < rewindTime || r.next != nil && r.next.Position > f.reached {
		return
	}
	for _, ix := range f.set.all() {
		ix.Rewind = r.next
	}
	now, frontier := f.set.eng.Store().MomentAtFrontier()
	r.next, r.takenAt = &rewind{now.Position, frontier.Clock.Clone()}, time.Now()
	_ = now.Close() // which never fails
}

// rewindToSaved has a follower that is opening its first indexes begin at the earliest of their rewinds, if the log has that.
func (f *follower) rewindToSaved() {
	var earliest *rewind
	var readTo uint64
	for _, ix := range f.set.all() {
		if ix.Rewind == nil || ix.failed() {
			return
		} else if readTo = max(readTo, ix.Seen.Position); earliest == nil || ix.Rewind.Position < earliest.Position {
			earliest = ix.Rewind
		}
	}
	if _, err := f.set.eng.Log().From(earliest.Position + 1).Next(); err == nil {
		f.reached, f.carried.readTo = earliest.Position, readTo
		f.carried.clock, f.carried.settleAt = earliest.Clock, earliest.Position
	}
}
