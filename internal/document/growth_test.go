package document_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// Nothing is stable here, as when one depot is away.
func TestADocumentThatIsPatchedForEverStaysSmall(t *testing.T) {
	depots := []*depot{newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)}
	unread := depots[0].write(`{"n":0}`, causal.Context{})
	for i := range 3000 {
		d := depots[i%3]
		d.take(depots...)
		d.write(fmt.Sprintf(`{"f%d":%d,"set":{"e%d":true,"e%d":null}}`, i%7, i, i, i-2), d.read())
		d.write(`{"n":{"$inc":1},"empty":{}}`, causal.Context{})
		if i%3 == 0 {
			unread = d.write(fmt.Sprintf(`{"mine":{"e%d":true,"e%d":null},"m":{"$inc":2}}`, i, i-3), unread)
		}
	}
	d := depots[2]
	d.shows(`{"empty":{},"f0":2996,"f1":2997,"f2":2998,"f3":2999,"f4":2993,"f5":2994,"f6":2995,"m":2000,"mine":{"e2997":true},"n":3000,"set":{"e2998":true,"e2999":true}}`)
	if stored, read, written := d.storedBytes(), len(d.read().Append(nil)), len(unread.Append(nil)); stored > 4000 || read > 2000 || written > 600 {
		t.Errorf("it takes %d bytes, a reader's context %d, and that of a writer who never reads %d", stored, read, written)
	}
	d.write("", d.read())
	d.write(`{"n":5}`, depots[2].read())
	d.shows(`{"n":5}`)
}

func TestAContextStaysSmallWhileNothingIsStable(t *testing.T) {
	d := newDepot(t, 1)
	for i := range 512 {
		d.write(fmt.Sprintf(`{"f%d":%d}`, i%4, i), d.read())
	}
	if size := len(d.read().Append(nil)); size > 32 {
		t.Fatalf("the context of four fields has %d bytes", size)
	}
}

func TestPatchesByTurnsStaySmallWhileNothingIsStable(t *testing.T) {
	for _, shape := range []struct{ name, fields int }{{1, 1}, {10, 50}, {300, 4000}} {
		depots := []*depot{newDepot(t, 1), newDepot(t, 2)}
		for i := range 20 {
			d, other := depots[i%2], depots[1-i%2]
			patch := fmt.Sprintf(`{%q:%s}`, strings.Repeat("p", shape.name), fieldsOf(shape.fields, i))
			b, _, err := d.try(patch, d.read())
			if added := len(b.Append(nil)) - len(patch); err != nil || added > 64 {
				t.Fatalf("patch %d of %d fields is %d bytes longer: %v", i, shape.fields, added, err)
			}
			other.Apply(b)
		}
	}
}

// Neither ever reads, and each goes from depot to depot ahead of its own edits.
func TestTwoClientsThatPatchByTurnsForEverKeepSmallContexts(t *testing.T) {
	for _, goneMax := range []int{0, 4} {
		depots := []*depot{newDepot(t, 1), newDepot(t, 2)}
		depots[0].GoneMax, depots[1].GoneMax = goneMax, goneMax
		var seen [2]causal.Context
		for i := range 2000 {
			d := depots[i/6%2]
			seen[i%2] = d.write(fmt.Sprintf(`{"client%d":%d,"n":{"$inc":1}}`, i%2, i), seen[i%2])
			if size := len(seen[i%2].Append(nil)); size > 600 || d.storedBytes() > 2000 {
				t.Fatalf("the context of patch %d has %d bytes, and the record %d", i, size, d.storedBytes())
			} else if i%10 == 9 {
				depots[0].take(depots[1])
				depots[1].take(depots[0])
				d.collapse()
			}
		}
		depots[0].shows(`{"client0":1998,"client1":1999,"n":2000}`)
	}
}

// A batch may have 1,000 patches, and 16 MiB with their paths.
func TestAPatchAtADepotThatIsJustBehindFitsAFullBatch(t *testing.T) {
	for name, next := range map[string]func(d *depot, patch string, last causal.Context) causal.Context{
		"a writer that never reads": (*depot).write,
		"a read after every patch": func(d *depot, patch string, _ causal.Context) causal.Context {
			d.write(patch, d.read())
			return d.read()
		},
		"a conflict in every round": func(d *depot, patch string, _ causal.Context) causal.Context {
			seen := d.read()
			for range 2 {
				d.write(patch, seen)
			}
			d.write(patch, d.read())
			return d.read()
		},
	} {
		a, behind := newDepot(t, 1), newDepot(t, 2)
		a.write(`{"first":1}`, causal.Context{})
		seen := a.read()
		for i := range 128 {
			seen = next(a, fieldsOf(50, i), seen)
		}
		behind.take(a)
		seen = next(a, fieldsOf(50, 0), seen)
		w := document.Write{Patch: []byte(fieldsOf(50, 1)), Context: seen, ValuesMax: 1024, Origin: behind.Origin, Frontier: behind.Frontier()}
		if drafted, err := behind.merge().Prepare(w); err != nil || drafted.Size() > 16<<20/1000 {
			t.Errorf("%s: the patch counts as %d bytes: %v", name, drafted.Size(), err)
		}
	}
}

func TestASmallDocumentTakesIncrementsThoughSixtyThousandSumsHaveChangedIt(t *testing.T) {
	d := newDepot(t, 1000)
	d.hearFrom(60, eachPart(1000, `{"$inc":1}`))
	d.write(`{"brake-pad-0000":{"$inc":1}}`, causal.Context{})
	d.wantField(partName(0), "61")
}

func TestTheCureForADocumentOfTooManySumsWorks(t *testing.T) {
	d := newDepot(t, 1000)
	d.write(`{"brake-pad-0001":{"$inc":1}}`, causal.Context{})
	d.hearFrom(210, eachPart(1000, `{"$inc":1}`))
	d.write(`{"brake-pad-0001":{"$inc":1},"note":"x"}`, causal.Context{}) // which adds no sum
	_, _, err := d.try(`{"brake-pad-0000":{"$inc":1}}`, causal.Context{})
	if !errors.Is(err, document.ErrTooLarge) || !strings.Contains(err.Error(), "to a new document, and delete this one") {
		t.Fatalf("an increment: %v", err)
	}
	moved := newDepot(t, 1000)
	moved.write(string(d.merge().View().JSON), causal.Context{})
	moved.write(`{"brake-pad-0000":{"$inc":1}}`, causal.Context{})
	moved.wantField(partName(0), "211")
	d.write("", d.readShort())
	d.shows("")
}

// Leeds goes on with a sum that the delete has replaced.
func TestADocumentThatManyDepotsOverfilledWithCountersIsDeleted(t *testing.T) {
	d, leeds := newDepot(t, 1), newDepot(t, 2)
	leeds.write(`{"n":{"$inc":20}}`, causal.Context{})
	d.take(leeds)
	d.hearFrom(140, eachPart(1000, `{"$inc":1}`))
	d.write("", d.readShort())
	d.shows("")
	leeds.write(`{"n":{"$inc":1}}`, causal.Context{})
	d.take(leeds)
	d.shows(`{"n":1}`)
}

// sprawl returns a patch that gives one value to many fields under a long name of its own.
func sprawl(name int, value string) string {
	return fmt.Sprintf(`{"%01000d":%s}`, name, fieldsOf(4000, value))
}

// Each patch is of 70 kB and adds 4 MB to the header, and the document stays within its limits.
func TestOneClientCannotGrowAHeaderForEver(t *testing.T) {
	lost := newDepot(t, 2).write(`{"a":1}`, causal.Context{})
	for name, grow := range map[string]func(d *depot, round int) error{
		"by new counters": func(d *depot, round int) error {
			d.write("", d.readShort())
			_, _, err := d.try(sprawl(round, `{"$inc":1}`), causal.Context{})
			return err
		},
		"by bans at new paths": func(d *depot, round int) error {
			_, _, err := d.try(sprawl(round, "null"), lost)
			return err
		},
	} {
		d := newDepot(t, 1)
		var err error
		for round := 0; err == nil && round < 10; round++ {
			err = grow(d, round)
		}
		if !errors.Is(err, document.ErrTooLarge) || d.merge().Memory() > 32<<20 {
			t.Errorf("%s: it takes %d bytes, and answers %v", name, d.merge().Memory(), err)
		}
		d.write(`{"status":"fit"}`, d.readShort())
	}
}

// A tablet has deleted the document with the context of a depot whose edit never comes.
func TestABanThatStaysForEverCostsLaterPatchesNothing(t *testing.T) {
	d := newDepot(t, 1)
	d.write("", newDepot(t, 2).write(`{"a":1}`, causal.Context{}))
	for i := range 20 {
		if b, _, err := d.try(fmt.Sprintf(`{"e%d":true}`, i), d.read()); err != nil || len(b.Edits[0].Bans) > 0 {
			t.Fatalf("patch %d bans %v: %v", i, b.Edits[0].Bans, err)
		}
	}
}

// Tablets carry 300 contexts to a depot that is cut off. Each has seen another 200 origins, and writes a field of its own.
func TestBansOfHundredsOfDepotsLeaveAContextThatFitsAHeader(t *testing.T) {
	hub, cutOff := newDepot(t, 1000), newDepot(t, 1001)
	hub.hearFrom(200, `{"status":"fit"}`)
	for i := range 300 {
		hub.write(fmt.Sprintf(`{"f%d":"old"}`, i), causal.Context{})
		cutOff.write(fmt.Sprintf(`{"f%d":"new"}`, i), hub.read())
	}
	if size := len(cutOff.read().Append(nil)); size > 140<<10 {
		t.Errorf("a context has %d bytes", size)
	}
	cutOff.write(`{"f299":"newer"}`, cutOff.read())
	cutOff.take(hub)
	cutOff.wantField("f0", "new")
	cutOff.wantField("f299", "newer")
	if cutOff.collapse(); len(cutOff.Record(key).Bans) > 0 {
		t.Errorf("%d bans are left", len(cutOff.Record(key).Bans))
	}
}

func TestADeleteAfterPatchesByTurnsNeverTakesTheOthersField(t *testing.T) {
	for _, lag := range []int{0, 2, 8, 17, 18, 19, 20, 21, 40} {
		for turns := 64; turns < 72; turns++ {
			york, leeds := newDepot(t, 1), newDepot(t, 2)
			var seen [2]causal.Context
			for i := range 2 * turns {
				if seen[i%2] = york.write(fmt.Sprintf(`{"client%d":true}`, i%2), seen[i%2]); i == 2*turns-1-lag {
					leeds.take(york)
				}
			}
			if _, _, err := leeds.try(`{"client0":null,"client1":null}`, seen[1]); err == nil {
				leeds.shows(`{"client0":true}`)
			} else if lag <= 8 || !errors.Is(err, causal.ErrLacksReplacements) {
				t.Fatalf("after %d turns, a depot that lacks %d patches refuses: %v", turns, lag, err)
			}
		}
	}
}
