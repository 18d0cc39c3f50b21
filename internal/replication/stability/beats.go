package stability

import (
	"time"

	"depotledger.example/depot/internal/causal"
)

// beatsReserved is how many reports pass between two changes to Memory's limit.
// It is small, so that quick restarts do not carry beats ahead of the wall clock.
const beatsReserved = 256

// beats numbers a member's reports. They rise across restarts for two reasons,
// so that either may fail. Each block of them starts at the limit of the last,
// which is on the disk; and no lower than the wall clock in milliseconds, which
// reports are too rare to outrun.
type beats struct{ next, limit uint64 }

// after returns a beat that is above last, and above all that went before.
func (b *beats) after(last uint64, wall time.Time) uint64 {
	beat := max(b.next, last+1)
	if beat >= b.limit {
		beat = max(beat, uint64(max(0, wall.UnixMilli())))
		b.limit = beat + beatsReserved
	}
	b.next = beat + 1
	return beat
}

// MustOvertake reports whether a member must be told of a stamp that a peer holds for it. That is so if it is beyond
// the latest by more reports than could be on their way, or by any while the member waits for its poll to be heard (R16).
// One with no claims is already on its way back. It goes on though the wait has ended, since those who passed it hear nothing below it.
func (t *Tracker) MustOvertake(id causal.MemberID, held Stamp) bool {
	s := t.latest(id)
	return s.stamp.Beat > 0 && (held.Beat > s.stamp.Beat+beatsReserved || (s.claims.waiting || held.Since == 0) && held.Beat > s.stamp.Beat)
}
