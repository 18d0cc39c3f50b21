package replica

import (
	"errors"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// This file bounds what one request's patches may cost. Their text says little of that: it names
// an object once, and a draft spells out the whole path of each field inside.

const (
	// draftedBytesMax keeps a batch, with any plain values, within what a link carries.
	draftedBytesMax = 16 << 20
	// lockedWorkMax is some tens of milliseconds of drafting, for which every other key waits.
	lockedWorkMax = 8 << 20
	// Every member holds pending removals in memory. One whose cut is over smallCutBytes
	// may be made only while the cuts of all come to pendingCutBytesMax at most.
	smallCutBytes, pendingCutBytesMax = 4 << 10, 2 << 20
)

// errLongDraft says that a request must begin again, and draft its patches before it takes the write lock.
var errLongDraft = errors.New("its patches take too long to draft")

// A draftCost is that of a request's patches so far.
type draftCost struct{ bytes, lockedWork int }

// add passes any one patch, which has limits of its own.
func (c *draftCost) add(d document.Drafted) error {
	first := c.bytes == 0
	if c.bytes += d.Size(); !first && c.bytes > draftedBytesMax {
		return fmt.Errorf("%w: with their whole paths these patches are over %d bytes; send fewer at once", document.ErrTooLarge, draftedBytesMax)
	}
	return nil
}

// checkPendingCuts refuses an edit that would describe too much of versions that have not arrived (R21).
// Descriptions add up for as long as the version's depot is cut off.
func checkPendingCuts(h *causal.History, e *causal.Edit) error {
	large, total := false, 0
	for _, p := range e.Replaces {
		if p.Unseen && p.Cut != "" {
			large, total = large || len(h.Pending[p.Dot].Cut)+len(p.Cut) > smallCutBytes, total+len(p.Cut)
		}
	}
	if !large {
		return nil
	}
	for _, p := range h.Pending {
		total += len(p.Cut)
	}
	if total > pendingCutBytesMax {
		return fmt.Errorf("%w: too many fields have been replaced in patches that this replica lacks; read the document here", document.ErrTooLarge)
	}
	return nil
}
