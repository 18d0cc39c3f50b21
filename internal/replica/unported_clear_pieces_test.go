//go:build unported

package replica

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

// The taker has all of an edit that came after its hole, under the name of a branch. Its hole might have lost that under the old one.
func TestCopiesArePiecedTogetherThoughRenamedEditsHaveComeSinceTheHole(t *testing.T) {
	holder, hub, taker := renamedHolder(t, life(100, "old")), newDepot(t, 2, restful), newDepot(t, 3, restful)
	taker.transfer(holder)
	holder.surround("spoilt")
	hub.transfer(holder)
	hub.rot("spoilt")
	taker.transferWithHoles(hub)
	next := causal.Dot{Origin: taker.Branches().Forks()[0].As, Counter: 2}
	taker.deliver(causal.Batch{First: next, Edits: []causal.Edit{{Key: "y", Value: []byte("renamed")}}}.Append(nil))
	holder.transferWithHoles(taker)
	if !taker.piece(taker.Damage().Ranges()[0], holder) {
		t.Error("the holder's copy is of no use")
	}
}
