package index

import (
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
)

// rewindTime is longer than edits go on naming a reference. In a flood, rewindEntries of the log count for as much.
const rewindTime, rewindEntries = 8 * time.Second, 4 * windowEditsMin

// rewindsMax bounds those that wait for a follower which is far behind. Each has a clock.
const rewindsMax = 64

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
	coming  []*rewind // which are not old enough yet, oldest first
	takenAt time.Time
}

// advanceRewinds takes a rewind if one is due. It gives the indexes a later one once they have passed its successor too.
func (f *follower) advanceRewinds() {
	r, eng := &f.rewinds, f.set.eng
	if f.log == nil {
		r.coming = nil
		return
	}
	if n := len(r.coming); n == 0 || time.Since(r.takenAt) >= rewindTime || eng.Applied() >= r.coming[n-1].Position+rewindEntries {
		now, frontier := eng.Store().MomentAtFrontier()
		r.coming, r.takenAt = append(r.coming, &rewind{now.Position, frontier.Clock}), time.Now()
		_ = now.Close() // which never fails
	}
	if len(r.coming) > rewindsMax {
		r.coming = slices.Delete(r.coming, rewindsMax-1, rewindsMax)
	}
	for ; len(r.coming) > 1 && r.coming[1].Position <= f.reached; r.coming = slices.Delete(r.coming, 0, 1) {
		for _, ix := range f.set.all() {
			ix.Rewind = r.coming[0]
		}
	}
}

// rewindToSaved has a follower that is opening its first indexes begin at the earliest of their rewinds, if the log has that.
func (f *follower) rewindToSaved() {
	var earliest *rewind
	for _, ix := range f.set.all() {
		if ix.Rewind == nil || ix.failed() {
			return
		} else if earliest == nil || ix.Rewind.Position < earliest.Position {
			earliest = ix.Rewind
		}
	}
	if _, err := f.set.eng.Log().From(earliest.Position + 1).Next(); err == nil {
		f.reached, f.carried.clock, f.carried.settleAt = earliest.Position, earliest.Clock, earliest.Position
		for _, ix := range f.set.all() {
			f.carried.ahead.resume(&ix.checkpoint)
		}
	}
}
