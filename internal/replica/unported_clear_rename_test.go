//go:build unported

package replica

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// renamedHolder returns a member that has renamed a branch of one edit.
func renamedHolder(t *testing.T, branch []byte) *depot {
	d := newDepot(t, 1)
	d.deliver(branch)
	head := d.Branches().Heads(causal.Clock{doubled.Origin: 1})[0]
	must(t, d.log.Sync(d.ctx, d.log.Head()))
	d.stop()
	must(t, Rename(d.opts, Forked{Fork: causal.NewFork(causal.Head{}, head, head)}))
	return d.on(d.files)
}

// The member has a version under the branch's new name, and no longer under its old. That is a removal only if nothing else explains it.
func TestARenameRemovesUnderTheNewNameOnlyWhatWasRemovedUnderTheOld(t *testing.T) {
	t.Parallel()
	edit := func(d causal.Dot, key string) []byte {
		return causal.Batch{First: d, Time: 100, Edits: []causal.Edit{{Key: key, Value: []byte("x")}}}.Append(nil)
	}
	for name, scene := range map[string]struct{ goneOn, damaged, removed bool }{
		"the old name has gone on":                   {goneOn: true, removed: true},
		"a state delta of the other branch took it":  {},
		"the old name has gone on, and is in a hole": {goneOn: true, damaged: true},
	} {
		t.Run(name, func(t *testing.T) {
			d, writer := newDepot(t, 1, restful), newDepot(t, 2, restful)
			writer.deliver(edit(doubled, wagon))
			writer.surround("spoilt")
			d.transfer(writer) // so that its log cannot mend the hole
			head := d.Branches().Heads(causal.Clock{doubled.Origin: 1})[0]
			f := causal.NewFork(causal.Head{}, head, head)
			if scene.goneOn {
				d.deliver(edit(causal.Dot{Origin: doubled.Origin, Counter: 2}, "next"))
			}
			if d.deliver(edit(f.Dot(doubled), wagon)); scene.damaged {
				d.rot("spoilt")
				must(t, d.Damage().survey())
			} else {
				must(t, d.Damage().commit(func(b *store.Batch) { b.Change(wagon, causal.Change{Removes: []causal.Dot{doubled}}) }))
			}
			must(t, d.store.Flush(d.ctx))
			d.stop()
			must(t, Rename(d.opts, Forked{Fork: f}))
			records := d.on(d.files).store.Remnants(wagon)
			defer records.Close()
			held := records.Valid() && records.Key() == wagon
			if held {
				c := records.Peek().Cursor()
				held = c.Valid()
			}
			if held == scene.removed {
				t.Errorf("the version is held: %v", held)
			}
		})
	}
}

// renamedTombstone returns a member that has renamed a branch of one delete. It has yet to find
// the damage to the block which took the old name out of its trimming queue.
func renamedTombstone(t *testing.T) *depot {
	const beside = "beside the old name"
	d := newDepot(t, 1, restful)
	d.deliver(causal.Batch{First: doubled, Time: 100, Edits: []causal.Edit{{Key: wagon, Tombstone: true}}}.Append(nil))
	head := d.Branches().Heads(causal.Clock{doubled.Origin: 1})[0]
	must(t, d.store.Flush(d.ctx))
	d.stop()
	must(t, Rename(d.opts, Forked{Fork: causal.NewFork(causal.Head{}, head, head)}))
	d = d.on(d.files)
	d.delete(beside)
	d.spoilFirst(beside, func(a, b string) int { return strings.Compare(b, a) }) // the queue's table is the last
	return d
}

// An edit would otherwise remove a version under one name, and leave it under the other.
func TestNoReplicaTakesABranchUnderBothItsNames(t *testing.T) {
	t.Parallel()
	branch := life(100, "x")
	renamed, unrenamed := renamedHolder(t, branch), newDepot(t, 2)
	unrenamed.deliver(branch)
	transfer := func(d, sender *depot) error {
		incoming, parts := d.ask(sender)
		for _, p := range parts {
			must(t, incoming.Add(p))
		}
		return incoming.Install(d.ctx)
	}
	for name, both := range map[string]func(*depot) error{
		"the old name from a spool": func(d *depot) error {
			d.transfer(renamed)
			_, err := d.Deliver(d.ctx, [][]byte{branch})
			return err
		},
		"the old name by a state delta": func(d *depot) error { d.transfer(renamed); return transfer(d, unrenamed) },
		"the new name by a state delta": func(d *depot) error { d.deliver(branch); return transfer(d, renamed) },
	} {
		d := newDepot(t, 3)
		if both(d) == nil {
			t.Errorf("it took %s", name)
		}
		d.want(wagon, "x")
	}
}

func TestARemovalThatMeantNeitherKnownBranchWaitsForAThird(t *testing.T) {
	t.Parallel()
	third, d := newDepot(t, 2), newDepot(t, 3)
	third.deliver(life(300, "third"))
	d.put(wagon, "tablet", third.get(wagon).Context)
	d.transfer(renamedHolder(t, life(100, "first")))
	d.deliver(life(200, "second"))
	if d.want(wagon, "first", "second", "tablet"); d.PendingRemovals() != 1 {
		t.Error("the removal was forgotten")
	}
}

func TestAnOldNameLeavesTheQueueThoughDamageUncoversItDuringAStateDelta(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, sender := renamedTombstone(t), newDepot(t, 2)
		sender.put("another", "x", nil)
		_, parts := d.ask(sender)
		d.scrub()
		time.Sleep(time.Minute) // in which the queue is repaired
		d.finish(parts)
		d.wantTrimmed()
	})
}

func TestAnOldNameThatDamageUncoversInTheQueueTrimsNoValueOfTheOtherBranch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := renamedTombstone(t)
		d.deliver(life(200, "other life"))
		d.scrub()
		d.wantTrimmed()
		d.want(wagon, "other life")
	})
}
