package replica

import (
	"errors"
	"fmt"

	"depotledger.example/depot/internal/document"
)

// This file bounds what one request's patches may cost. Their text says little of that: it names
// an object once, and a draft spells out the whole path of each field inside.

const (
	// draftedBytesMax keeps a batch, with any plain values, within what a link carries.
	draftedBytesMax = 16 << 20
	// lockedWorkMax is some tens of milliseconds of drafting, for which every other key waits.
	lockedWorkMax = 8 << 20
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
