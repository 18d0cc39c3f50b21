//go:build unported

package replica

import "testing"

// undoARemoval has a loss bring back a value whose removal only an old disk has. The other two have the result.
func undoARemoval(t *testing.T) (replayed, transferred, old *depot) {
	replayed, transferred, old = newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	writer := newDepot(t, 4, restful)
	writer.overwrite("old")
	replayed.transfer(writer)
	writer.surround("spoilt")
	writer.overwrite("new")
	replayed.transfer(writer)
	old.transfer(writer)
	replayed.rot("spoilt")
	replayed.acceptLossWith()
	transferred.transfer(replayed)
	transferred.want(wagon, "old")
	return replayed, transferred, old
}

// The old disk's next write travels in both ways.
func TestAnOldDisksWriteInALostRangeHasOneResultHoweverItTravels(t *testing.T) {
	for name, transfer := range map[string]func(to, old *depot) *depot{
		"it has heard of the loss": func(to, old *depot) *depot { old.transfer(to); to.transfer(old); return to },
		"it has not":               func(to, old *depot) *depot { to.transfer(old); return to },
		"the power is cut before the install, and after": func(to, old *depot) *depot {
			old.transfer(to)
			incoming, parts := to.ask(old)
			for _, p := range parts {
				must(to.t, incoming.Add(p))
			}
			to = to.crash()
			to.finish(nil)
			return to.crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			replayed, transferred, old := undoARemoval(t)
			old.put(wagon, "unsent", old.get(wagon).Context)
			replayed.deliver(old.batches(old.log.Head())...)
			level(t, replayed, transfer(transferred, old))
			replayed.want(wagon, "unsent")
		})
	}
}

func TestAFullResyncFromADiskOfBeforeALossLeavesOneResult(t *testing.T) {
	other, resynced, old := undoARemoval(t)
	incoming, err := resynced.Transfers().BeginIncoming(resynced.ctx, old.opts.Member, true)
	must(t, err)
	resynced.finish(resynced.borrow(incoming, old))
	level(t, other, resynced)
}

func TestAStateDeltaBetweenMembersThatHaveTheResultOfALossSpreadsNothing(t *testing.T) {
	a, b, _ := undoARemoval(t)
	a.put(wagon, "later", a.get(wagon).Context)
	if b.transfer(a); a.Clock().Digest() != b.Clock().Digest() {
		t.Error("it has made edits of its own")
	}
}
