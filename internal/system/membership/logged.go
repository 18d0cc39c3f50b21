package membership

import (
	"slices"

	"depotledger.example/depot/internal/causal"
)

// loggedEdits are those that a pass over the log has found: without a gap, each origin's edits after before and up to last.
// What a replica has lost of its bookkeeping it can learn again from these, and of the rest only from a peer that has them.
type loggedEdits struct{ before, last causal.Clock }

func newLoggedEdits() loggedEdits { return loggedEdits{causal.Clock{}, causal.Clock{}} }

func (l loggedEdits) add(b causal.Batch) {
	o := b.First.Origin
	if l.last[o]+1 != b.First.Counter {
		l.before[o] = b.First.Counter - 1
	}
	l.last[o] = b.Last().Counter
}

// lacking returns that rest, for a replica's clock. It has all that is stable too, which implies the origins that have left the clock (R17).
func (l loggedEdits) lacking(clock, watermark causal.Clock) causal.Clock {
	rest := clock.Beyond(l.last)
	for _, d := range slices.Concat(l.before.Entries(), watermark.Entries()) {
		rest.Raise(d)
	}
	return rest
}
