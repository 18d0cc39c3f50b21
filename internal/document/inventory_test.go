package document_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
)

// Three depots add, overwrite, remove and count. One keeps an inventory for as long as that can follow.
func TestAnInventoryDraftsJustWhatItsDocumentWould(t *testing.T) {
	drafted, followed := 0, 0
	for seed := range uint64(150) {
		dice := rand.New(rand.NewPCG(seed, 0))
		depots := []*depot{newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)}
		here := depots[0]
		draw := func() string {
			values := []string{"true", "true", "true", "true", "true", "[1]", `{"in":1}`, "{}", "null", `{"$inc":1}`, `{"$max":1}`}
			value := values[dice.IntN(len(values))]
			if dice.IntN(8) == 0 {
				return fmt.Sprintf(`{"s%d":%s}`, dice.IntN(6), value)
			}
			return fmt.Sprintf(`{"s%d":{"e%d":%s}}`, dice.IntN(2), dice.IntN(60), value)
		}
		var inventory *document.Inventory
		for step := range 60 {
			d, ctx := depots[dice.IntN(len(depots))], causal.Context{}
			if dice.IntN(10) == 0 {
				ctx = d.read()
			}
			if b, _, err := d.try(draw(), ctx); err == nil {
				for _, other := range depots {
					if other != d {
						other.Apply(b)
					}
				}
				for range 1 + dice.IntN(2) { // a tap may repeat what the inventory was made from
					if inventory == nil {
						break
					} else if !inventory.Follow(b.Change(0), func(v causal.Version) ([]byte, error) { return v.Value, nil }) {
						inventory = nil
					} else {
						followed++
					}
				}
			}
			if dice.IntN(10) == 0 {
				here.stabilize()
			}
			if inventory == nil {
				inventory = here.merge().Inventory()
			}
			w := document.Write{Patch: []byte(draw()), Blind: true, ValuesMax: 8, Origin: here.Origin, Frontier: here.Frontier()}
			if inventory == nil || inventory.DocumentFor(w) == nil {
				continue
			}
			drafted++
			got, err := inventory.DocumentFor(w).Prepare(w)
			want, refusal := here.merge().Prepare(w)
			if err != nil || refusal != nil {
				t.Fatalf("seed %d, step %d: %s: the inventory says %v, and the document %v", seed, step, w.Patch, err, refusal)
			}
			dot := causal.Dot{Origin: here.Origin, Counter: here.Clock[here.Origin] + 1}
			encode := func(d document.Drafted) []byte {
				return causal.Batch{First: dot, Edits: []causal.Edit{d.Edit}}.Append(nil)
			}
			if !reflect.DeepEqual(encode(got), encode(want)) {
				t.Fatalf("seed %d, step %d: %s:\n got %+v\nwant %+v", seed, step, w.Patch, got.Edit, want.Edit)
			}
			// The inventory may remember a dot that the record has since forgotten, so its answer may span less.
			if got, want := got.Answer(dot), want.Answer(dot); !got.Seen.Has(dot) || len(got.Seen.Without(want.Seen)) > 0 || got.Whole != want.Whole {
				t.Fatalf("seed %d, step %d: %s:\n got %+v\nwant %+v", seed, step, w.Patch, got, want)
			}
		}
	}
	if drafted < 1000 || followed < 1000 {
		t.Errorf("only %d writes were drafted, and %d followed", drafted, followed)
	}
}
