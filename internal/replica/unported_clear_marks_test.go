//go:build unported

package replica

import (
	"testing"

	"depotledger.example/depot/internal/causal"
)

// A later search of the neighbours' trails could fill the gap, but they may be out of reach by then.
func TestAStateDeltaBringsTheTrailsOfItsEdits(t *testing.T) {
	a, b := newDepot(t, 1), newDepot(t, 2)
	removed := a.put(wagon, "old", nil)
	a.put(wagon, "new", removed)
	b.transfer(a)
	want, _ := a.store.Trails.Reaching(removed[0].Dot)
	if got, found := b.store.Trails.Reaching(removed[0].Dot); !found || got != want {
		t.Errorf("the asker has the digest %v, and the sender %v", got.Digest, want.Digest)
	}
}

func removeAnEditOfARetiredOrigin(t *testing.T, endKnown bool) {
	a, b := newDepot(t, 1), newDepot(t, 2)
	first := a.put("first", "x", nil)[0].Dot
	a.deliver(causal.Retirement(DrawOrigin(1), 0, []causal.Dot{first}).Append(nil))
	must(t, a.lock.Lock(a.ctx))
	must(t, a.origins.move(*a.origins.retiring.Load()))
	if !endKnown {
		a.branches.digests[first.Origin] = 0
	}
	a.lock.Unlock()
	later := causal.Batch{First: causal.Dot{Origin: first.Origin, Counter: 2}, Time: 1234, Edits: []causal.Edit{{Key: wagon, Value: []byte("old")}}}
	a.Renew()
	a.deliver(later.Append(nil))
	seen := a.get(wagon).Context
	a.put(wagon, "at a", seen)
	if b.put(wagon, "at b", seen); b.PendingRemovals() != 1 {
		t.Fatal("the removal is not pending")
	}
	if b.transfer(a); b.PendingRemovals() != 0 {
		t.Error("a removal waits for another branch, though no dot was used twice")
	}
	if end, _ := b.store.Trails.Reaching(later.First); (end.Digest != 0) != endKnown {
		t.Errorf("the trail has the digest %v", end.Digest)
	}
}

// An origin that goes on after it was retired has no digest unless its end is known, so its trail says nothing of when its edits were made.
func TestATrailWithNoDigestsKeepsNoRemovalPending(t *testing.T) {
	t.Run("its end is known", func(t *testing.T) { removeAnEditOfARetiredOrigin(t, true) })
	t.Run("its end is not known, as when release 1.0 has retired it", func(t *testing.T) { removeAnEditOfARetiredOrigin(t, false) })
}
