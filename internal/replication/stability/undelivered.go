package stability

import (
	"maps"

	"depotledger.example/depot/internal/causal"
)

// Undelivered describes the edits that a member's disk has outside its replica: in a log that was set aside, or in a
// state delta that is on its way in. They raise no watermark and are no copy, but a poll must wait for them (R16).
type Undelivered struct {
	// Edits has the last of each origin.
	Edits causal.Clock
	// Awaits, unless it is empty, says that none of them can be delivered until one of these has come.
	// Those may be lost for good, so only a member that has one waits.
	Awaits causal.Clock
}

// stuck reports whether nothing that a member has would let any of the edits be delivered.
func (u Undelivered) stuck(has causal.Cover) bool {
	return len(u.Awaits) > 0 && len(has.Lacking(u.Awaits)) == len(u.Awaits)
}

// bearsOut reports whether an earlier report's are still to be waited for as that said.
func (u Undelivered) bearsOut(earlier Undelivered) bool {
	return u.Edits.CoversAll(earlier.Edits) && maps.Equal(u.Awaits, earlier.Awaits)
}
