package document_test

import (
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// standingIn returns the answer of a patch whose marker stands for one that it has not seen, and a depot that lacks both.
func (d *depot) standingIn() (answer causal.Context, behind *depot) {
	const empty = `{"faults":{}}`
	for range 16 {
		d.write(empty, causal.Context{})
	}
	behind = newDepot(d.t, 9)
	behind.take(d)
	d.write(empty, causal.Context{})
	return d.write(empty, causal.Context{}), behind
}

func TestNoRunOfPatchesDropsTheMarkOfAnEmptyObjectThatStandsForOthers(t *testing.T) {
	d := newDepot(t, 1)
	y, _ := d.standingIn()
	y = d.write(`{"faults":{"pad":1}}`, y)
	for i := range 40 {
		y = d.write(fmt.Sprintf(`{"n%d":{"$inc":1}}`, i), y)
		d.write(fmt.Sprintf(`{"n%d":null}`, i), d.read())
	}
	d.mustReadAgain(`{"faults":null}`, y)

	for range 200 {
		d.write(`{"faults":{}}`, causal.Context{})
		y = d.write(`{"faults":{}}`, y)
	}
	if len(y.Seen) > 70 || len(y.Markers) != 1 {
		t.Errorf("its context has grown to %v", y)
	}
}

// A depot keeps 16 markers that a write has not seen, so Y's stands for X's.
func TestAContextCannotRemoveAnEmptyObjectThatStandsForOneWhichItHasNotSeen(t *testing.T) {
	long := strings.Repeat("p", document.PathBytesMax-1)
	for _, form := range []struct {
		empty, null string
		between     []string
	}{
		{`{"faults":{}}`, `{"faults":null}`, nil},
		{`{"faults":{}}`, `{"faults":null}`, []string{`{"faults":{"pad":1}}`, `{"faults":{"pad":null}}`, `{"n":{"$inc":1}}`, `{"n":null}`}},
		{`{"` + long + `":{}}`, `{"` + long + `":null}`, nil},
		{`{}`, "", nil},
	} {
		d := newDepot(t, 1)
		for range 16 {
			d.write(form.empty, causal.Context{})
		}
		old := d.read()
		d.write(form.empty, causal.Context{})
		y := d.write(form.empty, causal.Context{})
		d.write(form.null, old)
		for _, patch := range form.between {
			y = d.write(patch, y)
		}
		d.mustReadAgain(form.null, y)
		d.shows(form.empty)
		d.write(form.null, d.read())
	}
}

// Leeds has yet to hear that the count was removed, so the writer's context must still name its increment.
func TestMarksOfEmptyObjectsCrowdNoSumOutOfAContext(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	york.standingIn()
	y := york.write(`{"pads":{"$inc":5}}`, causal.Context{})
	leeds.take(york)
	crewe.take(york)
	crewe.write(`{"pads":null}`, crewe.read())
	york.take(crewe)
	for range 17 {
		york.write(`{"faults":{}}`, causal.Context{})
		y = york.write(`{"faults":{}}`, y)
	}
	leeds.write(`{"pads":100}`, y)
	leeds.wantField("pads", "100")
}

// A reader at the depot that is behind has seen none of the empty objects that the tablet's stands for.
func TestADepotThatLacksAnEmptyObjectWhichStandsForOthersDoesNotBanIt(t *testing.T) {
	d := newDepot(t, 1)
	y, behind := d.standingIn()
	behind.write(`{"faults":{"pad":"worn"}}`, y)
	behind.write(`{"faults":null,"km":1}`, behind.read())
	d.take(behind)
	d.shows(`{"faults":{},"km":1}`)
}
