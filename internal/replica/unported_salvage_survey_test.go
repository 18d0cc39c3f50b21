//go:build unported

package replica

import (
	"errors"
	"fmt"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// acceptLossWith accepts the loss of the first damaged range, with the remnants of some depots that are level with this one.
func (d *depot) acceptLossWith(others ...*depot) {
	d.t.Helper()
	keys := d.Damage().Ranges()[0]
	must(d.t, errors.Join(d.Damage().ReplayLog(), d.Damage().Concede(d.ctx, keys)))
	for _, other := range others {
		other.deliver(d.batches(d.log.Head())...)
	}
	for rest, more := keys, true; more; {
		p, err := d.Damage().BeginRepair(d.ctx, rest, true)
		must(d.t, err)
		for _, other := range others {
			p.Ask.BytesMax = RangeBytesMax
			remnants, err := other.Damage().Copy(other.ctx, p.Ask)
			must(d.t, errors.Join(err, p.Add(remnants)))
		}
		must(d.t, p.Install(d.ctx))
		p.End()
		rest.From, more = p.Ask.To, p.Ask.To != rest.To
	}
}

// In each story the writer's disk is then gone. The stale member has the old value, and covers its removal only by way of a hole.
func TestAnAcceptedLossUndoesNoRemovalThatADiskKnowsOf(t *testing.T) {
	for name, story := range map[string]func(writer, knowing, stale *depot){
		"the value came and went above the damage": func(writer, knowing, stale *depot) {
			writer.surround("spoilt")
			knowing.transfer(writer)
			writer.overwrite("old")
			stale.transfer(writer)
			writer.overwrite("new")
			knowing.transfer(writer)
			knowing.rot("spoilt")
		},
		"the value lies under the damage": func(writer, knowing, stale *depot) {
			writer.overwrite("old")
			knowing.transfer(writer)
			writer.surround("spoilt")
			knowing.transfer(writer)
			stale.transfer(writer)
			writer.overwrite("new")
			knowing.transfer(writer)
			knowing.rot("spoilt")
		},
		"the value lies in the damaged table": func(writer, knowing, stale *depot) {
			removeAboveDamage(writer, knowing, stale)
		},
		"a compaction comes first to the damaged table that has the value": func(writer, knowing, stale *depot) {
			removeAboveDamage(writer, knowing, stale)
			knowing.compact()
		},
		"a wide record comes before it": func(writer, knowing, stale *depot) {
			writer.overwrite("old")
			knowing.transfer(writer)
			writer.surround("spoilt")
			knowing.transfer(writer)
			stale.transfer(writer)
			writer.put("wagon/65", wideValue(), nil)
			writer.overwrite("new")
			knowing.transfer(writer)
			knowing.rot("spoilt")
		},
		"the record has been written whole since": func(writer, knowing, stale *depot) {
			writer.overwrite("old")
			writer.surround("spoilt")
			knowing.transfer(writer)
			stale.transfer(writer)
			writer.overwrite("new")
			knowing.transfer(writer)
			b := knowing.store.NewBatch()
			record, err := knowing.store.Get(wagon)
			must(knowing.t, err)
			b.Put(wagon, record)
			b.Commit(0)
			knowing.put("z", "so that the flush has a clock of its own", nil)
			must(knowing.t, knowing.store.Flush(knowing.ctx))
			knowing.rot("spoilt")
		},
		"so have thousands before it": func(writer, knowing, stale *depot) {
			writer.overwrite("old")
			writer.surround("spoilt")
			knowing.transfer(writer)
			stale.transfer(writer)
			writer.overwrite("new")
			knowing.transfer(writer)
			b := knowing.store.NewBatch()
			for i := range 3000 { // which take several parts to list
				b.Put(fmt.Sprintf("wagon/6/%0100d", i), causal.Record{})
			}
			record, err := knowing.store.Get(wagon)
			must(knowing.t, err)
			b.Put(wagon, record)
			b.Commit(0)
			knowing.rot("spoilt")
		},
		"a compaction comes to the damage first": func(writer, knowing, stale *depot) {
			writer.overwrite("old")
			knowing.transfer(writer)
			knowing.compact()
			writer.surround("spoilt")
			knowing.put("z", "so that it is flushed with a clock of its own", nil)
			knowing.transfer(writer)
			stale.transfer(writer)
			writer.overwrite("new")
			knowing.transfer(writer)
			knowing.stabilise() // so that it forgets its earlier clocks
			knowing.rot("spoilt")
			knowing.compact()
		},
		"the removal lies under the damage, and is stable": func(writer, knowing, stale *depot) {
			removeUnderDamage(writer, knowing, stale, func() {})
			knowing.stabilise()
			knowing.rot("spoilt")
		},
		"the removal was compacted before the damage": func(writer, knowing, stale *depot) {
			removeUnderDamage(writer, knowing, stale, knowing.compact)
			knowing.rot("spoilt")
		},
		"the removal came into a sender's hole": func(writer, knowing, stale *depot) {
			knowing.put("z", "so that it is not empty", nil)
			writer.surround("spoilt")
			stale.transfer(writer)
			for range 2 * causal.AncestorsMax {
				writer.put(wagon, "old", nil)
			}
			stale.transfer(writer)
			stale.rot("spoilt")
			knowing.transferWithHoles(stale)
			writer.put(wagon, "new", writer.get(wagon).Context)
			knowing.replay(writer)
		},
	} {
		for _, accepter := range []string{"the one that knows", "the other"} {
			t.Run(name+", and "+accepter+" accepts", func(t *testing.T) {
				knowing, stale, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
				story(writer, knowing, stale)
				stale.transferWithHoles(knowing)
				must(t, errors.Join(knowing.Damage().survey(), knowing.store.Flush(knowing.ctx)))
				knowing = knowing.crash()
				if knowing.scrub(); accepter == "the other" {
					knowing, stale = stale, knowing
				}
				knowing.acceptLossWith(stale)
				knowing.want(wagon, "new")
				for kept := range knowing.pending.within(store.Range{}) {
					t.Errorf("it still keeps %v", kept)
				}
			})
		}
	}
}

// The removal has left no entry in any table. Only a clock could say that the lost block never had the value.
func TestAnAcceptedLossUndoesNoRemovalThatOnlyAnAbsenceShows(t *testing.T) {
	for name, story := range map[string]func(writer, knowing, stale *depot){
		"the member that has the value has expired": func(writer, knowing, stale *depot) {
			removeUnderDamage(writer, knowing, stale, knowing.compact)
			knowing.stabilise()
			knowing.rot("spoilt")
		},
		"the damaged table was written while there was another hole": func(writer, knowing, stale *depot) {
			writer.put("a", "harmed earlier", nil)
			knowing.transfer(writer)
			knowing.rot("harmed earlier")
			must(knowing.t, knowing.Damage().survey())
			removeUnderDamage(writer, knowing, stale, func() {
				knowing.compact()
				must(knowing.t, knowing.repairBackdated(writer))
				knowing.surround("of its own")
			})
			knowing.rot("of its own")
		},
	} {
		t.Run(name, func(t *testing.T) {
			knowing, stale, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
			story(writer, knowing, stale)
			stale.transferWithHoles(knowing)
			if knowing.acceptLossWith(stale); len(knowing.get(wagon).Siblings) != 1 {
				t.Error("the replaced value is back")
			}
		})
	}
}

// A table names a removed version only by its dot, which here might stand for the edit of another branch (R15).
func TestAnAcceptedLossUndoesNoRemovalOfADotThatWasUsedTwice(t *testing.T) {
	knowing, stale, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	writer.overwrite("old")
	writer.surround("spoilt")
	knowing.transfer(writer)
	stale.transfer(writer)
	writer.overwrite("new")
	knowing.transfer(writer)
	knowing.rot("spoilt")
	stale.transferWithHoles(knowing)
	must(t, knowing.lock.Lock(knowing.ctx))
	knowing.branches.forks = causal.Forks{{Origin: writer.Origin(), As: DrawOrigin(3)}}
	knowing.lock.Unlock()
	if knowing.acceptLossWith(stale); len(knowing.get(wagon).Siblings) != 1 {
		t.Error("the replaced value is back")
	}
}

// No clock that was flushed ever named the writer, which came and was retired between two flushes.
func TestAnAcceptedLossKeepsAGoodCopyOfAVersionWhoseOriginNoFlushHasSeen(t *testing.T) {
	d, other, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	d.put("z", "so that there is an earlier flush", nil)
	must(t, d.store.Flush(d.ctx))
	writer.put(wagon, "kept", nil)
	d.replay(writer)
	d.retire(writer.Origin())
	other.transfer(writer)
	other.transfer(d)
	d.rot("kept")
	other.surround("spoilt")
	other.rot("spoilt")
	d.replay(other)
	must(t, d.Damage().survey())
	if d.Damage().ownWitness(d.store.Holes().Records()).vouches(wagon, causal.Dot{Origin: writer.Origin(), Counter: 1}) {
		t.Error("it takes a version that it has lost for one that was removed")
	}
}

// The first life's value is in a sound table under its old name, and in the damaged one under its new.
func TestAnAcceptedLossUndoesNoRemovalUnderARenamesTableAndKeepsWhatThatRenamed(t *testing.T) {
	d, writer := newDepot(t, 1, restful), newDepot(t, 2, restful)
	old := writer.put(wagon, "old", nil)
	d.transfer(writer)
	writer.put(wagon, "new", old)
	writer.deliver(life(100, "first life"))
	d.transfer(writer)
	d.compact()
	d.put("z", "so that the rename has a sequence number of its own", nil)
	must(t, d.store.Flush(d.ctx))
	d.put("z", "likewise", nil)
	d, renamed := d.rename()
	d.rotNewest("first life")
	must(t, d.Damage().survey())
	if w := d.Damage().ownWitness(d.store.Holes().Records()); w.vouches(wagon, renamed) {
		t.Error("it takes a version that it has lost for one that was removed")
	} else if !w.vouches(wagon, old[0].Dot) {
		t.Error("it does not know that the old value was removed")
	}
}

// The damaged table is the one in which a repair had put an old version back, so its age proves nothing.
func TestAnAcceptedLossKeepsAGoodCopyOfAVersionWhoseRepairWasLostInTurn(t *testing.T) {
	d, other := newDepot(t, 1, restful), newDepot(t, 2, restful)
	other.put(wagon, "kept", nil)
	d.transfer(other)
	d.rot("kept")
	must(t, d.Damage().survey())
	other.put("z", "so that a flush comes between", nil)
	d.replay(other)
	d.compact()
	must(t, d.repairBackdated(other))
	d.put("y", "so that the repair is flushed with a clock of its own", nil)
	d.rot("kept")
	other.replay(d)
	d.acceptLossWith(other)
	d.want(wagon, "kept")
}

// The removal is in a sound table above the damage.
func TestAnAcceptedLossUndoesNoRemovalThatIsInAWideChange(t *testing.T) {
	for _, value := range []string{"under the damage", "in the damaged table"} {
		knowing, stale, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
		if writer.overwrite("old"); value == "under the damage" {
			knowing.transfer(writer)
		}
		writer.surround("spoilt")
		knowing.transfer(writer)
		stale.transfer(writer)
		writer.overwrite("between")
		writer.put(wagon, wideValue(), writer.get(wagon).Context)
		knowing.transfer(writer)
		knowing.rot("spoilt")
		stale.transferWithHoles(knowing)
		knowing.acceptLossWith(stale)
		if len(knowing.get(wagon).Siblings) != 1 {
			t.Errorf("the replaced value, which was %s, is back", value)
		}
	}
}

// Nothing says which edits the store had before the damaged table.
func TestAnAcceptedLossUndoesNoRemovalUnderATableThatCannotBeDated(t *testing.T) {
	for name, forget := range map[string]func(*depot) *depot{
		"release 1.0 has run": (*depot).passThroughFirstRelease,
		"the retired origins have been rebuilt": func(d *depot) *depot {
			d.store.Retired().Rebuild(causal.Clock{}, nil, causal.Clock{})
			must(d.t, d.store.Flush(d.ctx))
			d.store.Retired().Completed()
			return d
		},
	} {
		t.Run(name, func(t *testing.T) {
			bugtest.ExpectFailure(t, "P4", "the replaced value is back", func(t *testing.T) {
				knowing, stale, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
				removeUnderDamage(writer, knowing, stale, knowing.compact)
				knowing = forget(knowing)
				knowing.rot("spoilt")
				stale.transferWithHoles(knowing)
				if knowing.acceptLossWith(stale); len(knowing.get(wagon).Siblings) != 1 {
					t.Error("the replaced value is back")
				}
			})
		})
	}
}

// Nobody is behind. One member's damage has uncovered the value, and the other has compacted it away under a block that it has lost.
func TestAnAcceptedLossUndoesNoStableRemovalThatOnlyOneMemberHasLost(t *testing.T) {
	for _, writers := range []string{"running", "retired"} {
		t.Run("its writer is "+writers, func(t *testing.T) {
			knowing, stale, writer, later := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful), newDepot(t, 4, restful)
			writer.overwrite("old")
			knowing.transfer(writer)
			stale.transfer(writer)
			writer.overwrite("new")
			knowing.transfer(writer)
			stale.transfer(writer)
			knowing.compact()
			later.surround("spoilt")
			for _, d := range []*depot{knowing, stale} {
				d.transfer(later)
				d.stabilise()
			}
			if writers == "retired" {
				knowing.retire(writer.Origin())
				stale.replay(knowing)
			}
			must(t, knowing.store.Flush(knowing.ctx))
			knowing = knowing.crash()
			knowing.rot("spoilt")
			stale.rot("new")
			if knowing.acceptLossWith(stale); len(knowing.get(wagon).Siblings) != 1 {
				t.Error("the replaced value is back")
			}
			knowing.want(wagon, "new")
		})
	}
}
