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

// repairBackdated makes one attempt on a depot's hole, as the node would.
func (d *depot) repairBackdated(peer *depot) error {
	d.t.Helper()
	p, err := d.Damage().BeginRepair(d.ctx, d.Damage().Ranges()[0], false)
	must(d.t, err)
	defer p.End()
	must(d.t, p.Backdate(d.ctx))
	p.Ask.BytesMax = RangeBytesMax
	c, err := peer.Damage().Copy(d.ctx, p.Ask)
	must(d.t, err)
	return errors.Join(p.Add(c), p.Install(d.ctx))
}

func TestARepairBringsBackNothingThatWasReplacedSinceItBegan(t *testing.T) {
	d, peer := newDepot(t, 1, restful), newDepot(t, 2)
	old := d.put(wagon, "in the damaged table", nil)
	peer.replay(d)
	d.rot("in the damaged table")
	p, err := d.Damage().BeginRepair(d.ctx, d.Damage().Ranges()[0], false)
	must(t, err)
	defer p.End()
	p.Ask.BytesMax = RangeBytesMax
	good, err := peer.Damage().Copy(d.ctx, p.Ask)
	must(t, err)
	peer.put(wagon, "meanwhile", old)
	d.replay(peer)
	must(t, errors.Join(p.Add(good), p.Install(d.ctx)))
	d.want(wagon, "meanwhile")
}

// The state delta could not read the old value, and so left no record that it has been replaced.
func TestABackdatedRepairBringsBackNothingThatAStateDeltaReplacedInTheHole(t *testing.T) {
	d, behind, sender := newDepot(t, 1, restful), newDepot(t, 2), newDepot(t, 3)
	old := d.put(wagon, "in the damaged table", nil)
	behind.replay(d)
	sender.replay(d)
	sender.put(wagon, "new", old)
	d.rot("in the damaged table")
	d.transfer(sender)

	p, err := d.Damage().BeginRepair(d.ctx, d.Damage().Ranges()[0], false)
	must(t, err)
	defer p.End()
	if must(t, p.Backdate(d.ctx)); p.back == nil {
		t.Fatal("the repair is not backdated")
	}
	p.Ask.BytesMax = RangeBytesMax
	if !behind.Clock().CoversAll(p.Ask.Clock) { // it catches up only if the ask makes it wait
		behind.replay(sender)
	}
	c, err := behind.Damage().Copy(d.ctx, p.Ask)
	must(t, errors.Join(err, p.Add(c), p.Install(d.ctx)))
	d.want(wagon, "new")
}

// The copy has an edit that the clock here does not cover, which would show before its dependencies.
func TestARepairWaitsForTheEditsThatItsCopyHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := newDepot(t, 1, restful), newDepot(t, 2)
		old := d.put(wagon, "in the old table", nil)
		peer.replay(d)
		peer.put(wagon, "newer", old)
		d.rot("in the old table")
		p, err := d.Damage().BeginRepair(d.ctx, d.Damage().Ranges()[0], false)
		must(t, err)
		defer p.End()
		c, err := peer.Damage().Copy(d.ctx, p.Ask)
		must(t, errors.Join(err, p.Add(c)))
		ctx, cancel := context.WithTimeout(d.ctx, time.Second)
		defer cancel()
		if p.Install(ctx) == nil {
			t.Fatal("it was installed without the peer's edit")
		}
		d.replay(peer)
		must(t, p.Install(d.ctx))
		d.want(wagon, "newer")
	})
}

// A depot that was away for several restarts returns while the peer's copy is on a slow link.
func TestARepairKeepsAValueWhoseOriginIsRetiredMeanwhile(t *testing.T) {
	d, peer := newDepot(t, 1, restful), newDepot(t, 2)
	d.put(wagon, "in the old table", nil)
	peer.replay(d)
	d.rot("in the old table")
	p, err := d.Damage().BeginRepair(d.ctx, d.Damage().Ranges()[0], false)
	must(t, err)
	defer p.End()
	c, err := peer.Damage().Copy(d.ctx, p.Ask)
	must(t, err)
	d.deliver(retiredPut("late")...)
	must(t, errors.Join(p.Add(c), p.Install(d.ctx)))
	d.want(wagon, "in the old table", "late")
}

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

func TestASecondRepairKeepsWhatTheFirstPutBack(t *testing.T) {
	held, resume := context.WithCancel(t.Context()) // a compaction follows the repair, and would replace the table that is to rot next
	d, peer := newDepot(t, 1, restful, func(o *Options) { o.BeforeCompaction = func(context.Context) { <-held.Done() } }), newDepot(t, 2)
	d.crowd(1, 1, 40<<10) // which makes the record wide
	must(t, d.store.Flush(d.ctx))
	d.put(wagon, "a small sibling", nil)
	peer.replay(d)
	d.rot("a small sibling")
	d.repair(peer)
	wantSame(t, d, peer)

	d.rot(string(d.get(wagon).Siblings[1].Value[:100]))
	resume()
	must(t, d.repairBackdated(peer))
	wantSame(t, d, peer)
}

func TestAHoleIsNotRepairedFromAnotherBranch(t *testing.T) {
	d, peer := newDepot(t, 1, restful), newDepot(t, 2)
	twice := causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: 2}
	batch := func(first causal.Dot, time int64, key, value string) []byte {
		return causal.Batch{First: first, Time: time, Edits: []causal.Edit{{Key: key, Value: []byte(value)}}}.Append(nil)
	}
	common := batch(causal.Dot{Origin: twice.Origin, Counter: 1}, 1, wagon, "before the snapshot")
	d.deliver(common)
	must(t, d.store.Flush(d.ctx))
	d.deliver(batch(twice, 2, wagon, "only here"))
	peer.deliver(common, batch(twice, 3, "other", "only there"))
	d.rot("before the snapshot")

	if d.repairBackdated(peer) == nil {
		d.want(wagon, "before the snapshot", "only here")
	}
	sound := newDepot(t, 4)
	sound.replay(d)
	if len(d.Damage().Ranges()) > 0 {
		must(t, d.repairBackdated(sound))
	}
	d.want(wagon, "before the snapshot", "only here")
}

// The peer lacks the overwrite, and the store has folded that and its version away.
func TestABackdatedRepairBringsBackNoValueOfARetiringOrigin(t *testing.T) {
	d, peer := newDepot(t, 1, restful), newDepot(t, 2)
	d.put("wagon/6", "in the old table", nil)
	d.put("wagon/8", "and so is this", nil)
	must(t, d.store.Flush(d.ctx))
	d.deliver(retiredPut("overwritten")...)
	peer.replay(d)
	d.put(wagon, "new", d.get(wagon).Context)
	d.rot("in the old table")
	must(t, d.repairBackdated(peer))
	d.want(wagon, "new")
}

func TestABackdatedRepairKeepsJustWhatIsLeftOfAnOriginThatCameRetired(t *testing.T) {
	for _, want := range []string{"as it came", "overwritten"} {
		d, peer := newDepot(t, 1, restful), newDepot(t, 2, restful)
		d.put("wagon/6", "in the old table", nil)
		d.put("wagon/8", "and so is this", nil)
		must(t, d.store.Flush(d.ctx))
		peer.replay(d)
		peer.deliver(retiredPut("as it came")...)
		must(t, peer.lock.Lock(peer.ctx))
		must(t, peer.origins.move(*peer.origins.retiring.Load()))
		peer.lock.Unlock()
		if d.transfer(peer); want == "overwritten" {
			d.put(wagon, want, d.get(wagon).Context)
		}
		d.rot("in the old table")
		must(t, d.repairBackdated(peer))
		d.want(wagon, want)
	}
}

// loseSinceFlush damages the table with the edits of worldDocument since the last flush, and accepts that.
func (d *depot) loseSinceFlush() {
	d.t.Helper()
	d.write(Op{Key: worldDocument + "+", Value: []byte(`{"spoilt":1}`)})
	d.rot("spoilt")
	d.acceptLoss()
}
