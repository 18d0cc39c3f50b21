package index

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/view/selector"
)

// A document is given at its first entry, which is the least that may meet the conditions. But a clipped term that begins
// one of their bounds may stand for a value that does not. The document is then shifted to the entry of a value that does.
//
// Only its present values can tell, and those may change between two pages. So the choice is made once, at whichever of the
// two entries the walk meets first, and the cursor remembers it until the walk meets the other.

// shiftedMax keeps a cursor within some tens of kilobytes.
const shiftedMax = 4096

var errTooManyShifted = fmt.Errorf(`%w: over %d documents have both a value that matches, and one that does not but shares %d bytes with a bound; narrow the prefix`,
	selector.ErrBad, shiftedMax, termBytesMax-1)

// shiftOf names a shift in a cursor. Going forward that is the entry still to give, and going backward the document already given.
func (w *walker) shiftOf(entry []byte, key string) uint64 {
	if w.page.q.Reverse {
		return xxhash.Sum64String(key)
	}
	return xxhash.Sum64(entry)
}

// mayBeShiftedTo reports whether a document may belong at the entry in hand, which is not its first.
func (w *walker) mayBeShiftedTo(key, state []byte) (bool, error) {
	if w.page.q.counts() {
		return false, nil
	}
	return w.isLeast(key, &w.terms, state, mustAdmit)
}

// belongs reports whether a candidate's document is to be given at its entry.
func (w *walker) belongs(c *candidate, doc *document.Document) (bool, error) {
	pg, key := w.page, c.key[len(document.Prefix):]
	shift, backward := w.shiftOf(c.entry, key), pg.q.Reverse
	if i := slices.Index(pg.cursor.shifted, shift); i >= 0 {
		if c.first || !backward {
			pg.cursor.shifted = slices.Delete(pg.cursor.shifted, i, i+1)
		}
		return !backward && pg.matches(doc), nil
	}
	if !pg.matches(doc) {
		return false, nil
	} else if c.first == backward { // the choice has been made, and it was not to shift
		return c.first, nil
	}
	terms := w.placeOf(c, doc)
	if here := terms == c.terms; backward && here {
		return true, w.noteShift(shift)
	} else if backward || here {
		return here, nil
	}
	place := appendEntryKey(nil, &terms, key)
	if bytes.Compare(place, c.entry) < 0 {
		return true, nil
	}
	state, err := w.stateOf(key, terms, 0, terms[0])
	reached := err == nil && len(state) > 0
	if reached {
		reached, err = w.isLeast([]byte(key), &terms, state, mustAdmit)
	}
	if err != nil {
		return false, w.blame(err)
	} else if !reached { // it has been edited, and these pages will not look for it there
		return true, nil
	}
	return false, w.noteShift(w.shiftOf(place, key))
}

func (w *walker) noteShift(shift uint64) error {
	c := &w.page.cursor
	if len(c.shifted) >= shiftedMax {
		return errTooManyShifted
	}
	c.shifted = append(c.shifted, shift)
	return nil
}

// placeOf returns the terms of the entry at which a matching document belongs, by its present values.
func (w *walker) placeOf(c *candidate, doc *document.Document) tuple {
	terms := c.terms
	for i, condition := range w.conditions {
		if condition == nil || terms[i] == termAny || c.first && mustAdmit(condition, terms[i]) {
			continue
		}
		present := selector.Terms(doc.Field(w.ix.Fields[i]))
		if least := slices.IndexFunc(present, condition.Admits); least >= 0 {
			terms[i] = clip(present[least])
		}
	}
	return terms
}
