//go:build unported

package replica

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
)

func TestAWatchIsResetWhenAnotherMemberAcceptsALossThatItShares(t *testing.T) {
	d := newDepot(t, 1, restful)
	d.put(wagon, "lost everywhere", nil)
	watcher, _, err := d.Watch(d.ctx, "", Session{})
	must(t, err)
	d.rot("lost everywhere")
	_, err = d.Damage().Copy(d.ctx, RangeAsk{Range: d.Damage().Ranges()[0], Remnants: true})
	must(t, err)
	d.put("z", "the next change", nil)
	if changes, err := watcher.Next(d.ctx); err != nil || !changes[0].Reset {
		t.Errorf("a mirror would keep the lost value, since it hears only %+v: %v", changes, err)
	}
}

// loseSinceFlush damages the table with the edits of worldDocument since the last flush, and accepts that.
func (d *depot) loseSinceFlush() {
	d.t.Helper()
	d.write(Op{Key: worldDocument + "+", Value: []byte(`{"spoilt":1}`)})
	d.rot("spoilt")
	d.acceptLoss()
}
