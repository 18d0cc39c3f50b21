//go:build unported

package document_test

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func TestAPatchWaitsOnlyForTheLastThatItSawOfEachOriginAndIsNoLargerToItsBatch(t *testing.T) {
	const origins = 600
	york := newDepot(t, 1)
	for i := range origins {
		other := newDepot(t, causal.MemberID(i+2))
		other.write(fmt.Sprintf(`{"a%d":1}`, i), causal.Context{})
		other.write(fmt.Sprintf(`{"b%d":1}`, i), causal.Context{})
		york.take(other)
	}
	york.hashes = true
	stored := york.storedBytes()
	_, unstable := york.draftBoth(`{"km":1}`, 0)
	b, _, err := york.try(`{"km":1}`, york.read())
	if err != nil || len(b.Edits[0].Replaces) != origins || york.storedBytes() > stored+64 {
		t.Fatalf("it waits for %d (%v), and the record has grown by %d bytes", len(b.Edits[0].Replaces), err, york.storedBytes()-stored)
	}
	if b, _, _ := york.try(`{"blind":1}`, causal.Context{}); len(b.Edits[0].Replaces) > 0 {
		t.Errorf("a patch that has seen nothing waits for %d", len(b.Edits[0].Replaces))
	}
	york.Watermark.Join(york.Clock)
	_, stable := york.draftBoth(`{"kg":1}`, 0)
	if e, _ := stable.As(york.NextDot(), 0); len(e.Replaces) > 0 || unstable.Size() > stable.Size() {
		t.Errorf("once all is stable it waits for %d, and counts as %d bytes for %d", len(e.Replaces), stable.Size(), unstable.Size())
	}
}

// York has a long line of values behind the one that Crewe holds. The tablet is shown that one, and then patches twice.
func TestAPatchsContextRemembersTheValueThatItWasShownInADocumentWithALongPast(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	for i := range 100 {
		york.write(fmt.Sprintf(`{"status":%d}`, i), york.read())
	}
	crewe.take(york)
	ctx := york.write(`{"status":"worn"}`, york.read())
	leeds.take(york)
	crewe.write("", leeds.write(`{"status":"fit"}`, ctx))
	crewe.shows("")
}

// Derby gets the last patch without Crewe's, which removed the old status and left nothing to wait for.
func TestOneFieldsLongPastDoesNotKeepAPatchFromCuttingAnothersLastValue(t *testing.T) {
	york, leeds, crewe, derby := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3), newDepot(t, 4)
	for i := range 100 {
		york.write(fmt.Sprintf(`{"miles":%d}`, i), york.read())
	}
	york.write(`{"status":"old","by":"Ann"}`, causal.Context{})
	leeds.take(york)
	leeds.write(`{"by":"Bob"}`, leeds.read())
	crewe.take(leeds)
	derby.take(leeds)
	crewe.write(`{"status":null,"note":"x"}`, crewe.read())
	leeds.take(crewe)
	ctx := leeds.read()
	york.write(`{"unseen":1}`, causal.Context{})
	leeds.take(york)
	b, _, _ := leeds.try(`{"status":"new"}`, ctx)
	derby.Apply(b)
	derby.shows(`{"by":"Bob","miles":99,"status":"new"}`)
}

// York clears some fields, and keeps only one that Leeds does not write. Crewe is offered Leeds's patch first.
func TestAPatchWaitsForOneThatItSawClearItsField(t *testing.T) {
	for name, form := range map[string]struct {
		cleared int
		last    string
	}{
		"many paths":           {1, fieldsOf(60, 1)},
		"many ancestors":       {8, `{"f7":1}`},
		"a line that has gaps": {40, `{"f0":1}`},
		"an increment":         {1, `{"f0":{"$inc":1}}`},
	} {
		for _, hashes := range []bool{false, true} {
			york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
			york.hashes, leeds.hashes = hashes, hashes
			for i := range form.cleared {
				york.write(fmt.Sprintf(`{"f%d":"old"}`, i), causal.Context{})
			}
			crewe.take(york)
			york.write(`{"km":0,`+fieldsOf(form.cleared, "null")[1:], york.read())
			leeds.take(york)
			b, _, err := leeds.try(form.last, leeds.read())
			if err != nil {
				t.Fatal(err)
			}
			if crewe.Readiness(b) != causal.Dependent {
				t.Errorf("%s, hashes %t: it does not wait", name, hashes)
			}
			crewe.take(york)
			crewe.Apply(b)
			crewe.shows(string(leeds.merge().View().JSON))
		}
	}
}

// A tablet takes the answer to York's delete to Crewe, which lacks that, and makes the document again.
func TestAPatchWaitsForADeleteWhoseTombstoneWasReplacedBeforeItCame(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	york.hashes, leeds.hashes, crewe.hashes = true, true, true
	york.write(`{"f0":"old"}`, causal.Context{})
	crewe.take(york)
	leeds.take(york)
	deleted, answer, err := york.try("", york.read())
	if err != nil {
		t.Fatal(err)
	}
	leeds.Apply(deleted)
	again, _, err := crewe.try(`{"km":0}`, answer)
	if err != nil {
		t.Fatal(err)
	}
	leeds.Apply(again)
	if b, _, err := leeds.try(fieldsOf(60, 1), leeds.read()); err != nil || crewe.Readiness(b) != causal.Dependent {
		t.Errorf("it does not wait: %v", err)
	}
}
