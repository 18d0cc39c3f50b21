package document_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

func TestASetReplacesOnlyTheIncrementsThatItSaw(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	for range 5 {
		leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	}
	york.take(leeds)
	york.write(`{"n":100}`, york.read())
	leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	york.stabilize() // as if Leeds had expired
	york.collapse()
	leeds.take(york)
	leeds.shows(`{"n":101}`)

	// The context of an increment has not seen another client's, though one sum holds both.
	mine := leeds.read()
	leeds.write(`{"n":{"$inc":20}}`, causal.Context{})
	leeds.mustReadAgain(`{"n":0}`, leeds.write(`{"n":{"$inc":3}}`, mine))
	leeds.shows(`{"n":124}`)
}

// Leeds's next write removes the offset, and so must cut the sum at York, which has not collapsed.
func TestTidyingLeavesASumThatAnOffsetHasReplaced(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	crewe.write(`{"n":null}`, leeds.read())
	leeds.take(crewe)
	york.take(leeds)
	leeds.stabilize()
	leeds.collapse()
	b, _, _ := leeds.try(`{"n":{"$inc":10}}`, causal.Context{})
	york.Apply(b)
	york.shows(`{"n":10}`)
}

func TestMergedSumsNeverWrap(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	most := fmt.Sprintf(`{"n":{"$inc":%d}}`, math.MaxInt64)
	york.write(most, causal.Context{})
	leeds.write(most, causal.Context{})
	york.take(leeds)
	york.shows(`{"n":18446744073709551614}`)
	if _, _, err := york.try(`{"n":{"$inc":1}}`, causal.Context{}); !errors.Is(err, document.ErrBadPatch) {
		t.Errorf("going further: %v", err)
	}
	for range 3 { // which no one running sum can hold
		york.write(strings.Replace(most, ":9", ":-9", 1), causal.Context{})
	}
	york.shows(`{"n":-9223372036854775807}`)
}

// Only its origin can know that a sum has ended.
func TestAnOffsetOutlivesItsWritersOtherPatches(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	for range 5 {
		leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	}
	york.take(leeds)
	york.write(`{"n":100}`, york.read())
	york.write(`{"other":1}`, york.read())
	leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	york.take(leeds)
	york.shows(`{"n":101,"other":1}`)
}

func TestASetWithTheContextOfAnIncrementReplacesThatOrIsRefused(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	first := york.write(`{"n":{"$inc":5}}`, causal.Context{})
	second := york.write(`{"n":{"$inc":3}}`, causal.Context{})
	for _, patch := range []string{`{"n":100}`, `{"n":null}`, ""} {
		york.mustReadAgain(patch, second)
		leeds.mustReadAgain(patch, second)
	}
	york.mustReadAgain(`{"n":100}`, leeds.write(`{"n":{"$inc":1}}`, york.write(`{"note":"x"}`, second)))
	york.write(`{"n":100}`, first)
	york.shows(`{"n":103,"note":"x"}`)
	york.write(`{"n":200}`, york.write(`{"n":{"$inc":1}}`, york.read()))
	york.shows(`{"n":200,"note":"x"}`)
}

// York may get Crewe's set before the one at Leeds, and must not lose the 5 to a context that saw neither it nor that set.
func TestTheContextOfAnIncrementHasNotSeenWhatAnotherClientReplaced(t *testing.T) {
	leeds, crewe := newDepot(t, 1), newDepot(t, 2)
	leeds.write(`{"n":null}`, leeds.write(`{"n":{"$inc":5}}`, causal.Context{}))
	crewe.mustReadAgain(`{"n":100}`, leeds.write(`{"n":{"$inc":1}}`, causal.Context{}))
}

func TestTheContextOfAClientThatSharesItsSumsStaysSmall(t *testing.T) {
	d := newDepot(t, 1)
	var ctx causal.Context
	for range 200 {
		d.write(`{"n":{"$inc":1}}`, causal.Context{})
		ctx = d.write(`{"n":{"$inc":1}}`, ctx)
	}
	if size := len(ctx.Append(nil)); size > 600 {
		t.Errorf("it has %d bytes", size)
	}
}

func TestAWriteReplacesTheSumsThatItSawThoughTheyHaveNotArrived(t *testing.T) {
	for patch, want := range map[string]string{
		`{"a":{"n":5}}`: `{"a":{"n":105},"by":"york","m":7}`, `{"a":{"n":null}}`: `{"a":{"n":100},"by":"york","m":7}`,
		`{"a":null}`: `{"a":{"n":100},"by":"york","m":7}`, "": `{"a":{"n":100},"by":"york","m":7}`,
	} {
		york, leeds := newDepot(t, 1), newDepot(t, 2)
		leeds.write(`{"a":{"n":{"$inc":1}},"m":{"$inc":2},"by":"leeds"}`, causal.Context{})
		york.take(leeds)
		leeds.write(`{"a":{"n":{"$inc":10}}}`, causal.Context{})
		seen := leeds.read()
		york.write(`{"a":{"n":{"$inc":100}},"m":7,"by":"york"}`, seen)
		york.shows(`{"a":{"n":101},"by":"york","m":7}`)
		york.write(patch, seen)
		york.shows(want)
		york.take(leeds)
		york.shows(want)
	}
}

func TestAnIncrementAloneMakesNoVersionAndWaitsForNothing(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	leeds.write(`{"status":"fit"}`, causal.Context{})
	york.take(leeds)
	b, _, _ := york.try(`{"n":{"$inc":1}}`, york.read())
	if crewe.Readiness(b) != causal.Ready || len(york.Record(key).Versions) != 1 {
		t.Fatalf("it waits for %v, and leaves %d versions", b.Edits[0].Awaits, len(york.Record(key).Versions))
	}
	leeds.take(york) // which must send a key that has no new version
	leeds.shows(`{"n":1,"status":"fit"}`)
}

// Otherwise a feed at Crewe would list the increment after the write that replaced it.
func TestAWriteWaitsForTheIncrementsThatItReplacesIfItsDepotHadThem(t *testing.T) {
	for _, patch := range []string{`{"n":5}`, `{"n":null}`, ""} {
		for _, had := range []bool{true, false} {
			york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
			leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
			if had {
				york.take(leeds)
			}
			b, _, err := york.try(patch, leeds.read())
			if err != nil {
				t.Fatal(err)
			} else if waits := crewe.Readiness(b) != causal.Ready; waits != had {
				t.Errorf("%q at a depot that had the increment (%v) waits for %v", patch, had, b.Edits[0].Awaits)
			}
		}
	}
}

func TestARunningSumGoesOnPast64BitsWhileItsCounterIsSetBack(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	for _, amount := range []int64{math.MaxInt64, math.MinInt64} {
		for range 5 { // Leeds sets the counter to 0, and York's sum goes on
			york.write(fmt.Sprintf(`{"n":{"$inc":%d}}`, amount), causal.Context{})
			york.shows(fmt.Sprintf(`{"n":%d}`, amount))
			leeds.take(york)
			leeds.write(`{"n":0}`, leeds.read())
			york.take(leeds)
			york.shows(`{"n":0}`)
		}
	}
	if r := york.Record(key); len(r.Sums) != 1 || len(r.Offsets) != 1 || len(r.Versions) != 1 {
		t.Errorf("the record is %+v", r)
	}
}

// crowd has four runs of d add an amount each, and returns a context that has seen them.
func (d *depot) crowd(amount int) causal.Context {
	for range 4 {
		d.Origin++
		d.write(fmt.Sprintf(`{"n":{"$inc":%d}}`, amount), causal.Context{})
	}
	d.Compact(key)
	return d.read()
}

func TestAnOldContextSubtractsNothingThatHasBeenReplacedAlready(t *testing.T) {
	d := newDepot(t, 1)
	old := d.crowd(1)
	d.write(`{"n":100}`, d.read())
	d.crowd(10)
	d.write(`{"n":100}`, old)
	d.shows(`{"n":140}`)
}

// A tablet reads at Leeds, whose disk is then lost with its last increment, and sets the counter at York. Much later that disk is put back.
func TestAReplacedIncrementStaysReplacedHoweverLateItArrives(t *testing.T) {
	for sets := range 3 {
		york, leeds := newDepot(t, 1), newDepot(t, 2)
		leeds.write(`{"n":{"$inc":300}}`, causal.Context{})
		york.take(leeds)
		leeds.write(`{"n":{"$inc":21}}`, causal.Context{})
		york.write(`{"n":1000}`, leeds.read())
		york.crowd(1)
		york.crowd(1)
		for range sets {
			york.write(`{"n":1004}`, york.read())
			york.crowd(1)
		}
		york.stabilize()
		york.shows(`{"n":1008}`)
		york.take(leeds)
		york.shows(`{"n":1008}`)
	}
}

// Leeds's backup has a later sum than York has ever had, and York has set the counter since.
func TestALateIncrementCountsOnceThoughTheCounterHasBeenSet(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	leeds.write(`{"n":{"$inc":500}}`, causal.Context{})
	york.take(leeds)
	york.write(`{"n":100}`, york.crowd(10))
	york.stabilize()
	leeds.write(`{"n":{"$inc":2}}`, causal.Context{})
	york.take(leeds)
	york.shows(`{"n":102}`)

	stocktake := york.crowd(1000)
	york.write(`{"n":{"$inc":1}}`, causal.Context{})
	york.write(`{"n":7}`, stocktake)
	york.shows(`{"n":8}`)
}

func TestTheContextOfAnIncrementKeepsEverySumThatWasRead(t *testing.T) {
	d := newDepot(t, 1)
	for range 5 {
		d.crowd(1000)
	}
	d.write(`{"n":50}`, d.write(`{"n":{"$inc":-4}}`, d.read()))
	d.shows(`{"n":50}`)
}

func TestASetRepeatsNoOffsetThatTheRecordHas(t *testing.T) {
	d := newDepot(t, 1)
	d.write(fieldsOf(500, `{"$inc":21}`), causal.Context{})
	d.write(fieldsOf(500, 100), d.read())
	for range 10 {
		if b, _, err := d.try(fieldsOf(500, 5), d.read()); err != nil || len(b.Edits[0].Offsets) > 0 || len(d.Record(key).Versions) != 1 {
			t.Fatalf("it makes %+v, %v", b, err)
		}
	}
}
