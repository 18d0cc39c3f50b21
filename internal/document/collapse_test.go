package document_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// drawObject returns a patch that writes a few of a few names again, with every kind of field. "a" and "b" are placeholders' names too.
func drawObject(r *rand.Rand, depth int) map[string]any {
	object := map[string]any{}
	for range r.IntN(6) {
		name := []string{"a", "b", "", "7", "x/~y", "é\"{", strings.Repeat("long", 20)}[r.IntN(7)]
		switch kind := r.IntN(8); {
		case kind == 0:
			object[name] = nil
		case kind == 1:
			object["n"] = map[string]any{"$inc": 1}
		case kind == 2:
			object["peak"] = map[string]any{"$max": r.IntN(100)}
		case kind < 5 && depth < 2:
			object[name] = drawObject(r, depth+1)
		default:
			object[name] = []any{r.IntN(100), strings.Repeat("v", 200*r.IntN(3))}
		}
	}
	return object
}

func cutsOf(b causal.Batch) map[causal.Dot]causal.Cut {
	cuts := map[causal.Dot]causal.Cut{}
	for _, e := range b.Edits {
		for _, a := range e.Awaits {
			cuts[a.Dot] = a.Cut
		}
	}
	return cuts
}

// takenByBoth returns the first of so many parts that both cuts take, or -1. If the earlier edit is lost, a salvage of the later would remove that part.
func takenByBoth(earlier, later causal.Cut, parts int) int {
	for part := range parts {
		if earlier.Takes(part) && later.Takes(part) {
			return part
		}
	}
	return -1
}

// playHistory returns every answer that three depots give in one drawn history, and the bytes that they store at its end.
func playHistory(t *testing.T, seed uint64, collapse bool) (answers []any, stored int) {
	r := rand.New(rand.NewPCG(seed, 0))
	depots := []*depot{newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)}
	parts := map[causal.Dot]int{}
	for step := range 250 {
		d, other := depots[r.IntN(3)], depots[r.IntN(3)]
		object, seen := drawObject(r, 0), d.read()
		if object[fmt.Sprint("day", r.IntN(12))] = step; r.IntN(8) == 0 {
			seen = other.read() // which leaves bans
		}
		patch, _ := json.Marshal(object)
		if r.IntN(60) == 0 {
			patch = nil
		}
		before := d.Record(key)
		made, _, err := d.try(string(patch), seen)
		cuts := cutsOf(made)
		for _, v := range before.Versions {
			if part := takenByBoth(v.Cut, cuts[v.Dot], parts[v.Dot]); part >= 0 {
				t.Fatalf("seed %d, step %d: part %d of %s is cut again", seed, step, part, v.Dot)
			}
		}
		parts[made.First] = document.CountParts(patch)
		if r.IntN(12) == 0 {
			d.take(depots...)
		}
		if collapse {
			if d.collapse(); d.merge().Collapsible() {
				t.Fatalf("seed %d, step %d: a collapse leaves more to collapse", seed, step)
			}
		}
		doc := d.merge()
		answers = append(answers, []any{fmt.Sprint(err), doc.View(), doc.Sources(), cuts})
	}
	for _, d := range depots {
		stored += d.storedBytes()
	}
	return answers, stored
}

func TestLongHistoriesGiveTheSameAnswersWithACollapseAlwaysAndNever(t *testing.T) {
	partial, refused, freed := 0, 0, 0
	for seed := range uint64(6) {
		document.ShrinkMemory(t, 6000<<(seed%3))
		always, less := playHistory(t, seed, true)
		never, more := playHistory(t, seed, false)
		for step := range always {
			if !reflect.DeepEqual(always[step], never[step]) {
				t.Fatalf("seed %d, step %d:\nwith    %.2000s\nwithout %.2000s", seed, step, fmt.Sprintf("%s", always[step]), fmt.Sprintf("%s", never[step]))
			} else if answer := always[step].([]any); answer[1].(document.View).Partial {
				partial++
			} else if strings.HasPrefix(answer[0].(string), document.ErrTooLarge.Error()) {
				refused++
			}
		}
		freed += more - less
	}
	if partial == 0 || refused == 0 || freed <= 0 {
		t.Errorf("%d reads were partial, %d patches too large, and %d bytes freed", partial, refused, freed)
	}
}

// Each patch stays for the sake of one field.
func TestADocumentIsNotChargedForWhatItsPatchesOnceHad(t *testing.T) {
	document.ShrinkMemory(t, 100<<10)
	for _, reading := range []string{`%d`, `{"$max":%d}`} {
		d := newDepot(t, 1)
		for day := range 60 {
			d.write(fmt.Sprintf(`{"day%d":true,"readings":%s,"photo":"%09000d"}`, day, eachPart(40, fmt.Sprintf(reading, day)), day), d.read())
		}
		d.wantField("day59", "true")
		if d.collapse(); d.storedBytes() > 15_000 {
			t.Errorf("a document of 11 kB is stored in %d bytes", d.storedBytes())
		}
		d.wantField("day0", "true")
	}
}

// An index follows an edit by whether its cut takes that number.
func TestAFieldsHolderKeepsItsNumberWhenEarlierPartsHaveGone(t *testing.T) {
	d := newDepot(t, 1)
	d.write(`{"a":2}`, d.write(`{"a":1,"b":1}`, d.read()))
	if holder := d.merge().Field("/b").Holder; holder.Number != 1 {
		t.Errorf("its holder is %v", holder)
	}
}

func TestARelayedPatchCutsOnlyTheFieldsThatItNames(t *testing.T) {
	only := func(number int) causal.Cut { return causal.CutParts(5, func(part int) bool { return part == number }) }
	whole := causal.Version{Value: fmt.Appendf(nil, `{"defect":1,"km":1,"~5":1,"owner":1,"report":"%09000d"}`, 0), Cut: only(0).With(only(4))}
	shrunk := whole
	if document.Shrink(&shrunk); len(shrunk.Value) > 100 {
		t.Fatal("the patch has not shrunk")
	}
	write, _ := document.Relay([]byte(`{"km":2}`))
	for _, v := range []causal.Version{whole, shrunk} {
		if cut, err := write.Cut(v, nil, true, ""); err != nil || cut != only(1) {
			t.Errorf("of %.60s it leaves %05b (%v)", v.Value, []byte(cut), err)
		}
	}
}
