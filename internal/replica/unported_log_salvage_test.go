//go:build unported

package replica

import (
	"fmt"
	"reflect"
	"testing"

	"depotledger.example/depot/internal/causal"
)

func recoverWithoutTheFittersPatch(t *testing.T, recovered string) {
	writer, recovering, peer, fitter := newDepot(t, 1), newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
	patch := func(d *depot, text string) (causal.Context, []byte) {
		return d.patch(text, d.get(worldDocument).Context), d.lastBatch()
	}
	_, first := patch(peer, `{"brake":"none","status":"pad worn"}`)
	for _, d := range []*depot{writer, recovering, fitter} {
		d.deliver(first)
	}
	_, fitted := patch(fitter, `{"brake":{"left":"new"}}`)
	writer.deliver(fitted)
	_, parent := patch(writer, `{"status":"pad ordered"}`)
	answer, original := patch(writer, recovered)
	peer.deliver(parent)
	peer.deliver(original)

	b, err := causal.ParseBatch(original)
	must(t, err)
	recovering.NewSalvage(nil, false).NameAncestors(b, (&idempotencyRecord{results: []Result{{Context: answer}}}).encode())
	for i, p := range b.Edits[0].Replaces {
		b.Edits[0].Replaces[i].Unseen = p.Unseen || !recovering.covers(p.Dot)
	}
	b.First, b.Of = causal.Dot{Origin: DrawOrigin(b.First.Origin.Member()), Counter: 1}, b.First
	recovering.deliver(b.Append(nil))

	peer.deliver(b.Append(nil))
	recovering.deliver(parent)
	recovering.deliver(original)
	here, there := recovering.get(worldDocument).Document, peer.get(worldDocument).Document
	if string(here.JSON) != string(there.JSON) || len(here.Conflicts) != len(there.Conflicts) || !reflect.DeepEqual(recovering.Clock(), peer.Clock()) {
		t.Fatalf("the copy leaves %s with %d conflicts at %v, and the original %s with %d at %v", here.JSON, len(here.Conflicts), recovering.Clock(), there.JSON, len(there.Conflicts), peer.Clock())
	}
}

// The fitter's patch is lost for good, so the peer never learns that it had replaced the brake. The copy must not say so either.
func TestARecoveredPatchShowsAsItsOriginalThoughAnotherMembersPatchIsLost(t *testing.T) {
	t.Run("it repeats the fitter's cut", func(t *testing.T) {
		recoverWithoutTheFittersPatch(t, `{"brake":{"right":"new"},"status":"fit"}`)
	})
	t.Run("it has too many fields to repeat that", func(t *testing.T) {
		text := `{"brake":{"right":"new"},"status":"fit"`
		for i := range 100 {
			text += fmt.Sprintf(`,"bolt %d":"tight"`, i)
		}
		recoverWithoutTheFittersPatch(t, text+"}")
	})
}
