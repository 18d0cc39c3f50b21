//go:build unported

package replica

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

// rename gives the branch that begins with doubled another origin, and returns the next incarnation and the new name of that dot.
func (d *depot) rename() (*depot, causal.Dot) {
	d.t.Helper()
	head := d.Branches().Heads(causal.Clock{doubled.Origin: 1})[0]
	must(d.t, d.log.Sync(d.ctx, d.log.Head()))
	d.stop()
	f := causal.NewFork(causal.Head{}, head, head)
	must(d.t, Rename(d.opts, Forked{Fork: f}))
	return d.on(d.files), f.Dot(doubled)
}

// A copy has brought the edit again under its new name, so the rename only drops the older version.
func TestAHoleMayHaveLostAVersionThatCameAgainUnderItsNewName(t *testing.T) {
	d := newDepot(t, 1, restful)
	d.deliver(life(100, "first life"))
	must(t, d.store.Flush(d.ctx))
	head := d.Branches().Heads(causal.Clock{doubled.Origin: 1})[0]
	d.deliver(causal.Batch{First: causal.Dot{Origin: DrawOrigin(4), Counter: 1}, Of: causal.NewFork(causal.Head{}, head, head).Dot(doubled),
		Time: 100, Edits: []causal.Edit{{Key: wagon, Value: []byte("recovered")}}}.Append(nil))
	d.rot("recovered")
	d, renamed := d.rename()
	if d.Damage().ownWitness(d.store.Holes().Records()).vouches(wagon, renamed) {
		t.Error("it takes a version that it has lost for one that was removed")
	}
}
