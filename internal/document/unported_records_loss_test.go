//go:build unported

package document_test

import (
	"slices"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
)

// lose accepts the loss of all that do does to d's record, and returns a context that has seen it.
func (d *depot) lose(do func()) causal.Context {
	before := causal.Record{Versions: slices.Clone(d.Records[key].Versions)}
	do()
	seen := d.read()
	d.Records[key], d.loss = before, &document.Loss{Time: d.now, Own: causal.Dot{Origin: d.Origin, Counter: d.Last(d.Origin)}}
	d.now += 3_600_000
	return seen
}

func (d *depot) doubts() {
	if v := d.merge().View(); len(v.Conflicts) != 1 {
		d.t.Fatalf("it shows %s as if that were certain", v.JSON)
	}
}

// afterALostIncrement returns a depot whose counter is 4, and a context that saw 10 more in an old series or a new one.
func afterALostIncrement(t *testing.T, newSeries bool) (*depot, causal.Context) {
	d := newDepot(t, 1)
	for range 4 {
		d.Origin++
		d.write(`{"n":{"$inc":1}}`, causal.Context{})
	}
	if newSeries {
		d.Origin++
	}
	return d, d.lose(func() { d.write(`{"n":{"$inc":10}}`, causal.Context{}) })
}

func TestAFoldThatMeetsASetTakesOffNoIncrementThatWasLost(t *testing.T) {
	for _, newSeries := range []bool{false, true} {
		york, stocktake := afterALostIncrement(t, newSeries)
		leeds := newDepot(t, 2)
		york.fold(york.Covers)
		york.write(`{"n":{"$inc":100}}`, causal.Context{})
		leeds.take(york)
		if _, made := leeds.fold(leeds.Covers); !made {
			t.Fatal("it is not folded")
		}
		york.write(`{"n":5000}`, stocktake)
		york.shows(`{"n":5100}`)
		york.take(leeds)
		york.shows(`{"n":5100}`)
	}
}

func TestASetIsAConflictIfAFoldMayLackWhatItSawBeforeALoss(t *testing.T) {
	d, stocktake := afterALostIncrement(t, true)
	d.crowdAndFold(100)
	d.write(`{"n":5000}`, stocktake)
	d.doubts()
	d.write(`{"n":5000}`, d.read())
	d.shows(`{"n":5000}`)

	d.write(`{"n":7}`, d.crowdAndFold(1)) // the loss is too old to have touched those
	d.shows(`{"n":7}`)
}

func TestASetThatSawALostFoldTakesNothingOffLaterIncrements(t *testing.T) {
	d := newDepot(t, 1)
	stocktake := d.lose(func() { d.crowdAndFold(1) })
	d.write(`{"n":{"$inc":100}}`, causal.Context{})
	d.write(`{"n":5000}`, stocktake)
	d.shows(`{"n":5100}`)
}

func TestASetIsAConflictIfLaterFoldsMayNotGoOnFromTheOneThatItSaw(t *testing.T) {
	d := newDepot(t, 1)
	stocktake := d.lose(func() { d.crowdAndFold(1) })
	d.crowdAndFold(10)
	d.crowdAndFold(100)
	d.write(`{"n":5000}`, stocktake)
	d.doubts()
}

// Leeds's backup has a later sum of a series that release 1.0 has folded.
func TestASumThatGoesOnAfterAnOldFoldCountsOnce(t *testing.T) {
	bugtest.ExpectFailure(t, "Folds1", "with 1 conflicts", func(t *testing.T) {
		york, leeds := newDepot(t, 1), newDepot(t, 2)
		leeds.write(`{"n":{"$inc":100}}`, causal.Context{})
		york.take(leeds)
		leeds.write(`{"n":{"$inc":20}}`, causal.Context{})
		york.crowdAndFold(1)
		york.take(leeds)
		york.shows(`{"n":124}`)
	})
}
