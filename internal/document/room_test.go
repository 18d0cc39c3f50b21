package document_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// unlike returns a patch that gives one value to some fields, whose long names share little.
func unlike(first, fields int, value string) string {
	var members []string
	for i := range fields {
		members = append(members, fmt.Sprintf(`"%d-%0100d":%s`, first+i, 0, value))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func TestAContextCarriesTheBansOfEveryFieldOfADocument(t *testing.T) {
	york, leeds, crewe, hull := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3), newDepot(t, 4)
	york.write(unlike(0, document.FieldsMax, "1"), causal.Context{})
	crewe.take(york)
	leeds.write(unlike(0, document.FieldsMax, "2"), york.read())
	for _, d := range []*depot{crewe, hull} { // Hull has York's patch only after its own
		if size := len(d.write(unlike(0, document.FieldsMax, "3"), leeds.read()).Append(nil)); size > 180<<10 {
			t.Errorf("a context has %d bytes", size)
		}
		d.take(york)
		d.wantField(fmt.Sprintf("999-%0100d", 0), "3")
	}
}

func TestAContextWithMoreBansThanHashesIsRefusedOnlyOverWhatTheyMayTake(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	york.write(unlike(20_000, 4000, "1"), causal.Context{})
	crewe.take(york)
	for first := 10_000; first <= 20_000; first += 5000 {
		leeds.write(unlike(first, 4000, "null"), york.read())
	}
	crewe.mustReadAgain(unlike(20_000, 4000, "3"), leeds.read())
	crewe.mustReadAgain("", crewe.write(`{"status":"fit"}`, leeds.read()))
	crewe.write("", crewe.read())
	crewe.shows("")
}

func TestASummaryThatNoLongerMatchesRefusesOnlyWritesOverItsCounters(t *testing.T) {
	document.ShrinkLimits(t, 2000, 16)
	d, increments := newDepot(t, 1), fmt.Sprintf(`{"stock":%s}`, eachPart(100, `{"$inc":1}`))
	d.write(increments, causal.Context{})
	seen := d.read()
	d.write(increments, causal.Context{})
	seen = d.write(`{"status":"fit","stock":{"note":"low"}}`, seen)
	for _, patch := range []string{"", `{"stock":null}`, `{"stock":{"brake-pad-0099":0}}`, `{"stock":{"brake-pad-0099":{}}}`} {
		d.mustReadAgain(patch, seen)
	}
}

func TestEqualValuesDoNotCountTowardsAFieldsLimit(t *testing.T) {
	d := newDepot(t, 1)
	old := d.write(`{"mass":1}`, causal.Context{})
	for i, status := range []string{"fit", "fit", "fit", "fit", "stopped", "stopped", "scrapped"} {
		patch := fmt.Sprintf(`{"status":%q}`, status)
		_, err := d.merge().Prepare(document.Write{Patch: []byte(patch), Context: old, ValuesMax: 2, Origin: d.Origin, Frontier: d.Frontier()})
		if errors.Is(err, document.ErrTooManyValues) != (status == "scrapped") {
			t.Fatalf("patch %d: %v", i, err)
		}
		d.write(patch, old)
	}
}

// A delete at a member of release 2.0 stores all its context's bans, and a tablet refuses a path that is not UTF-8.
func TestTheHashedPathsOfAContextAreText(t *testing.T) {
	york, leeds := newDepot(t, 1), newDepot(t, 2)
	leeds.write(unlike(0, 2000, "2"), york.write(unlike(0, 2000, "1"), causal.Context{}))
	bans := leeds.read().Bans
	for _, b := range bans {
		if !utf8.ValidString(b.Path) {
			t.Fatalf("a ban has the path %q", b.Path)
		}
	}
	if !bans.Abridged() {
		t.Error("no path is hashed")
	}
}

func TestARemovedObjectShowsNoFieldThatItsContextHadReplaced(t *testing.T) {
	york, leeds, hull, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3), newDepot(t, 4)
	exams := func(value string) string { return `{"exams":` + unlike(0, document.FieldsMax-3, value) + `}` }
	york.write(exams("1"), causal.Context{})
	leeds.write(exams("2"), york.read())
	seen := leeds.read()
	for _, patch := range []string{`{"exams":null}`, `{"exams":0}`, ""} {
		hull.mustReadAgain(patch, seen)
	}
	hull.write(`{"status":"fit","exams":{"note":1}}`, seen)
	hull.write(`{"exams":null}`, hull.read())

	crewe.take(york)
	for _, d := range []*depot{leeds, crewe} { // one has the bans, and the other what they take
		d.write(`{"exams":null,"status":"fit"}`, seen)
		d.take(york)
		d.shows(`{"status":"fit"}`)
	}
}

func TestAContextWithMoreBansThanHashesIsRefusedWhereTheirVersionsMayYetCome(t *testing.T) {
	york, leeds, hull := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	york.write(unlike(20_000, 4000, "1"), causal.Context{})
	for first := 10_000; first <= 20_000; first += 5000 {
		leeds.write(unlike(first, 4000, "null"), york.read())
	}
	hull.mustReadAgain(unlike(20_000, 4000, "3"), leeds.read())
	hull.write(`{"n":{"$inc":1}}`, leeds.read())
	leeds.write("", leeds.read())
	leeds.take(york)
	leeds.shows("")
}
