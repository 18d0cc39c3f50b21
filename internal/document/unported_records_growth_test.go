//go:build unported

package document_test

import (
	"errors"
	"strings"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// wornOut returns a depot whose document has 1,000 counters, each of which 60 runs have changed.
func wornOut(t *testing.T) *depot {
	d := newDepot(t, 1000)
	d.hearFrom(60, eachPart(1000, `{"$inc":1}`))
	return d
}

// Each of 30 depots goes on with all its 1,000 sums between every read and the delete.
func TestADocumentIsDeletedThoughMoreSumsChangeThanAContextHasRoomFor(t *testing.T) {
	bugtest.ExpectFailure(t, "D10", "read the document again", func(t *testing.T) {
		d, others := newDepot(t, 1000), make([]*depot, 30)
		addAll := func() {
			for i := range others {
				if others[i] == nil {
					others[i] = newDepot(t, causal.MemberID(1+i))
				}
				others[i].write(eachPart(1000, `{"$inc":1}`), causal.Context{})
			}
			d.take(others...)
		}
		addAll()
		ctx := d.readShort()
		addAll()
		d.write("", ctx)
		d.wantField(partName(0), "30")
	})
}

func TestASmallDocumentTakesIncrementsHoweverManyRunsHaveChangedIt(t *testing.T) {
	bugtest.ExpectFailure(t, "D10", "kept as too many patches", func(t *testing.T) {
		wornOut(t).write(`{"brake-pad-0000":{"$inc":1}}`, causal.Context{})
	})
}

func TestTheCureForADocumentOfTooManySumsWorks(t *testing.T) {
	d := wornOut(t)
	if _, _, err := d.try(`{"brake-pad-0000":{"$inc":1}}`, causal.Context{}); !errors.Is(err, document.ErrTooLarge) || !strings.Contains(err.Error(), "to a new document, and delete this one") {
		t.Fatalf("an increment: %v", err)
	}
	moved := newDepot(t, 1000)
	moved.write(string(d.merge().View().JSON), causal.Context{})
	moved.write(`{"brake-pad-0000":{"$inc":1}}`, causal.Context{})
	moved.wantField(partName(0), "61")
	d.write("", d.readShort())
	d.shows("")
}

// The deletes' offsets come first in the record, and alone would fill a read. Leeds goes on with a sum that they have replaced.
func TestADocumentThatManyDepotsOverfilledWithCountersIsDeletedInPieces(t *testing.T) {
	d, leeds := newDepot(t, 1), newDepot(t, 2)
	leeds.write(`{"n":{"$inc":20}}`, causal.Context{})
	d.take(leeds)
	d.hearFrom(140, eachPart(1000, `{"$inc":1}`))
	if !d.merge().View().Partial {
		t.Fatal("it is read whole")
	}
	for range 2 {
		d.write("", d.readShort())
	}
	d.shows("")
	leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	d.take(leeds)
	d.shows(`{"n":1}`)
}
