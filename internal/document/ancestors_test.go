package document_test

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/causal"
)

// York has the patch that was made with a carried context, and has never seen the note.
func TestAContextHasNotSeenTheRestOfAPatchThatWasCutFromUnseen(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	b, _, _ := crewe.try(`{"status":"fit"}`, leeds.write(`{"status":"stopped","note":"hot axle box"}`, causal.Context{}))
	york.Apply(b)
	york.write(`{"note":null}`, york.read())
	york.take(leeds)
	york.shows(`{"note":"hot axle box","status":"fit"}`)
}

// A tablet removes a status, and sets it again at Crewe. York has the old one, and nothing that was written at Leeds since.
func TestAFieldThatIsRemovedAndSetAgainIsNeverShownBesideItsOldValue(t *testing.T) {
	const old = `{"status":"old"}`
	for name, patches := range map[string][]string{
		"a null beside another field": {old, `{"status":null,"note":"x"}`},
		"the rest of its patch stays": {`{"status":"old","axles":4}`, `{"status":null,"note":"x"}`},
		"a delete of a counter too":   {`{"status":"old","n":{"$inc":1}}`, ""},
		"the tombstone is gone":       {old, "", `{"note":"x"}`},
		"the lone null is gone":       {old, `{"status":null}`, `{"note":"x"}`},
		"the null's patch is gone":    {old, `{"status":null,"note":"x"}`, `{"note":"y"}`},
	} {
		t.Run(name, func(t *testing.T) {
			leeds, crewe, york := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
			leeds.write(patches[0], causal.Context{})
			york.take(leeds)
			ctx := leeds.read()
			for _, patch := range patches[1:] {
				ctx = leeds.write(patch, ctx)
			}
			crewe.take(leeds)
			york.getsNoConflictFrom(crewe, `{"status":"new"}`, ctx)
		})
	}
}

// Derby replaces the tombstone without having had it, so waiting for Derby's patch is not enough.
func TestAPatchHidesWhatItsWritersDeleteRemovedThoughAnEarlierPatchOvertookThat(t *testing.T) {
	leeds, crewe, york, derby := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3), newDepot(t, 4)
	leeds.write(`{"status":"old"}`, causal.Context{})
	derby.take(leeds)
	ctx := derby.write(`{"note":"x"}`, leeds.write("", leeds.read()))
	york.take(derby)
	crewe.take(leeds, derby)
	york.getsNoConflictFrom(crewe, `{"status":"new"}`, ctx)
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

// Derby is offered the last patch without Crewe's, which removed the old status.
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
	if derby.Readiness(b) != causal.Dependent {
		t.Error("it does not wait")
	}
	derby.take(crewe, york)
	derby.Apply(b)
	derby.shows(`{"by":"Bob","miles":99,"note":"x","status":"new","unseen":1}`)
}

// A tablet takes the answer to York's delete to Crewe, which lacks that, and makes the document again.
func TestAPatchWaitsForADeleteWhoseTombstoneWasReplacedBeforeItCame(t *testing.T) {
	york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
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

// York clears some fields, and keeps only one that Leeds does not write. Crewe is offered Leeds's patch first.
func TestAPatchWaitsForOneThatItSawClearItsField(t *testing.T) {
	for cleared, last := range map[int]string{1: fieldsOf(60, 1), 8: `{"f7":1}`, 40: `{"f0":1}`} {
		york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
		for i := range cleared {
			york.write(fmt.Sprintf(`{"f%d":"old"}`, i), causal.Context{})
		}
		crewe.take(york)
		york.write(`{"km":0,`+fieldsOf(cleared, "null")[1:], york.read())
		leeds.take(york)
		b, _, err := leeds.try(last, leeds.read())
		if err != nil || crewe.Readiness(b) != causal.Dependent {
			t.Errorf("after %d were cleared it does not wait: %v", cleared, err)
		}
		crewe.take(york)
		crewe.Apply(b)
		crewe.shows(string(leeds.merge().View().JSON))
	}
}

func TestAPatchWaitsOnlyForTheLastUnstableVersionOfEachOrigin(t *testing.T) {
	const origins = 600
	york := newDepot(t, 1)
	for i := range origins {
		other := newDepot(t, causal.MemberID(i+2))
		other.write(fmt.Sprintf(`{"a%d":1}`, i), causal.Context{})
		other.write(fmt.Sprintf(`{"b%d":1}`, i), causal.Context{})
		york.take(other)
	}
	stored := york.storedBytes()
	b, _, err := york.try(`{"km":1}`, york.read())
	if err != nil || len(b.Edits[0].Awaits) != origins || york.storedBytes() > stored+64 {
		t.Fatalf("it waits for %d (%v), and the record has grown by %d bytes", len(b.Edits[0].Awaits), err, york.storedBytes()-stored)
	}
	york.stabilize()
	if b, _, _ := york.try(`{"kg":1}`, york.read()); len(b.Edits[0].Awaits) > 0 {
		t.Errorf("once all is stable it waits for %d", len(b.Edits[0].Awaits))
	}
}

// Crewe has replaced York's value, and Derby has only that. The tablet read at Leeds, and patches at York, which lacks Leeds's patch.
func TestAPatchAheadOfItsParentHidesAnAncestorThatHasGoneFromItsDepot(t *testing.T) {
	york, leeds, derby := newDepot(t, 1), newDepot(t, 2), newDepot(t, 4)
	york.write(`{"note":"old"}`, causal.Context{})
	leeds.take(york)
	derby.take(york)
	leeds.write(`{"note":"parent"}`, leeds.read())
	crewe := newDepot(t, 3)
	crewe.take(york)
	crewe.write("", crewe.read())
	york.take(crewe)
	derby.getsNoConflictFrom(york, `{"note":"new"}`, leeds.read())
	derby.take(york, leeds)
	derby.shows(`{"note":"new"}`)
}

// A client reads a version, another crew replaces that, and the client patches twice, the second time over what it read.
func TestAnAnswerKeepsWhatWasReadThoughAnUnseenEditHasRemovedIt(t *testing.T) {
	york, derby := newDepot(t, 1), newDepot(t, 2)
	york.write(`{"status":"read"}`, causal.Context{})
	derby.take(york)
	ctx := york.read()
	york.write(`{"status":"other"}`, york.read())
	derby.write(`{"status":"second"}`, york.write(`{"note":"first"}`, ctx))
	derby.shows(`{"status":"second"}`)
}
