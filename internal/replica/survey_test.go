package replica

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// transferWithHoles is transfer as the last way.
func (d *depot) transferWithHoles(sender *depot) {
	d.t.Helper()
	incoming, err := d.Transfers().BeginIncoming(d.ctx, sender.opts.Member, false)
	must(d.t, err)
	incoming.Ask.TakesHoles = true
	sender.endWithholding()
	d.finish(d.borrow(incoming, sender))
}

// endWithholding lets a depot's holes be sent, and reports whether they were being withheld.
func (d *depot) endWithholding() (was bool) {
	withheld := &d.damage.withheld
	withheld.mu.Lock()
	defer withheld.mu.Unlock()
	was, withheld.until = time.Now().Before(withheld.until), time.Now()
	return was
}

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

// surround writes on either side of the wagon, so that damage to those writes makes a hole over it.
func (d *depot) surround(value string) {
	d.t.Helper()
	d.put("wagon/6", value, nil)
	d.put("wagon/8", "beside it", nil)
}

// overwrite replaces the wagon's value so often that no later version has room to name the last as an ancestor.
func (d *depot) overwrite(value string) {
	d.t.Helper()
	for range causal.LineMax + 2 {
		d.put(wagon, value, d.get(wagon).Context)
	}
}

func (d *depot) compact() {
	d.t.Helper()
	must(d.t, d.store.Compact(d.ctx))
}

// removeAboveDamage spoils the table that has knowing's old value. No clock can vouch for that, so only the table above tells of its removal.
func removeAboveDamage(writer, knowing, stale *depot) {
	writer.overwrite("old")
	writer.surround("spoilt")
	knowing.transfer(writer)
	stale.transfer(writer)
	writer.overwrite("new")
	knowing.transfer(writer)
	knowing.rot("spoilt")
}

// removeUnderDamage gives knowing a removal that stale lacks, and later a table around it that can be spoilt.
func removeUnderDamage(writer, knowing, stale *depot, between func()) {
	writer.overwrite("old")
	knowing.transfer(writer)
	stale.transfer(writer)
	writer.overwrite("new")
	knowing.transfer(writer)
	between()
	writer.surround("spoilt")
	knowing.transfer(writer)
}

// wideValue makes its record wide, however it is compressed.
func wideValue() string {
	value := make([]byte, 80<<10)
	_, _ = rand.Read(value)
	return string(value)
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

// The largest of values is among the edits.
func TestTheNotesOnAHoleGoWithIt(t *testing.T) {
	d := newDepot(t, 1, restful)
	d.surround("spoilt")
	d.rot("spoilt")
	batch := causal.Batch{First: causal.Dot{Origin: DrawOrigin(2), Counter: 1}, Edits: []causal.Edit{{Key: wagon, Value: make([]byte, 2<<20)}}}.Append(nil)
	survey, notes := &store.Survey{ID: 1}, store.NotesIn(d.store)
	must(t, d.Damage().commit(func(b *store.Batch) {
		b.SetAside(causal.Dot{Origin: 1, Counter: 1}, batch)
		for i := range 1200 {
			b.NoteWhole(survey.ID, fmt.Sprint(i))
		}
	}))
	aside := func() (bytes int) {
		must(t, notes.EachAside(func(_ causal.Dot, batch []byte) error { bytes += len(batch); return nil }))
		return bytes
	}
	must(t, errors.Join(d.store.Flush(d.ctx), d.Damage().sweepNotes(false)))
	if listed, _, err := notes.Whole(survey, store.Range{}, 1); len(listed) > 0 || err != nil || aside() != len(batch) {
		t.Fatalf("it lists %q for no hole, or has %d of the %d bytes that one needs: %v", listed, aside(), len(batch), err)
	}
	must(t, d.repairBackdated(d.twin()))
	if must(t, d.Damage().sweepNotes(false)); aside() > 0 {
		t.Error("it keeps edits for a hole that has ended")
	}
}

// twin returns a sound depot that has had all of this one's log.
func (d *depot) twin() *depot {
	twin := newDepot(d.t, d.opts.Member+1)
	twin.replay(d)
	return twin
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

// The damaged table cannot be dated, but an older one still names the version that it has removed.
func TestAnAcceptedLossUndoesNoRemovalThatATableOfRelease1Names(t *testing.T) {
	knowing, stale, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	removeUnderDamage(writer, knowing, stale, func() {})
	knowing = knowing.passThroughFirstRelease()
	knowing.rot("spoilt")
	stale.transferWithHoles(knowing)
	if knowing.acceptLossWith(stale); len(knowing.get(wagon).Siblings) != 1 {
		t.Error("the replaced value is back")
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

// retire has an origin leave a depot's clock.
func (d *depot) retire(o causal.Origin) {
	d.t.Helper()
	d.deliver(causal.Retirement(DrawOrigin(98), 0, []causal.Dot{{Origin: o, Counter: d.Clock()[o]}}).Append(nil))
	d.sweepRetiring()
}

func (d *depot) sweepRetiring() {
	d.t.Helper()
	must(d.t, d.lock.Lock(d.ctx))
	defer d.lock.Unlock()
	must(d.t, d.origins.move(*d.origins.retiring.Load()))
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

// The record was written whole between two tables that are both damaged. Or it is that table which is lost next, with the only sign of the value.
func TestARecordThatWasWrittenWholeCountsForAsLongAsItCanBeRead(t *testing.T) {
	for _, next := range []string{"later", "kept"} {
		d, writer := newDepot(t, 1, restful), newDepot(t, 2, restful)
		old := writer.put(wagon, "old", nil)
		writer.surround("spoilt")
		kept := writer.put(wagon, "first", nil)
		d.transfer(writer)
		d.put(wagon, "kept", old)
		record, err := d.store.Get(wagon)
		must(t, errors.Join(err, d.Damage().commit(func(b *store.Batch) { b.Put(wagon, record) }), d.store.Flush(d.ctx)))
		d.surround("later")
		for _, text := range []string{"spoilt", next} {
			d.rot(text)
			must(t, d.Damage().survey())
		}
		w := d.Damage().ownWitness(d.store.Holes().Records())
		if next == "later" && !w.vouches(wagon, old[0].Dot) {
			t.Error("it does not know that the old value was removed")
		} else if next == "kept" && w.vouches(wagon, kept[0].Dot) {
			t.Error("it takes a version that it has lost for one that was removed")
		}
	}
}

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

// Both lives wrote the wagon under one dot. The first life's value was in the lost block and has been removed, and the second's is only at another member.
func TestARemovalThatASurveyKeepsTakesOnlyItsOwnBranchsVersion(t *testing.T) {
	for _, damaged := range []string{"before the rename", "after it"} {
		t.Run(damaged, func(t *testing.T) {
			d, other, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
			writer.deliver(life(100, "first life"))
			writer.surround("spoilt")
			d.transfer(writer)
			writer.overwrite("new")
			if d.transfer(writer); damaged == "before the rename" {
				d.rot("spoilt")
				must(t, d.Damage().survey())
			}
			d.put("z", "so that the rename has a sequence number of its own", nil)
			d, renamed := d.rename()
			if damaged == "after it" {
				d.rot("spoilt")
			}
			other.deliver(life(200, "second life"))
			other.transfer(renamedHolder(t, life(100, "first life")))
			if !slices.Contains(other.left(wagon), renamed) {
				t.Fatal("the story needs a stale copy")
			}
			other.transferWithHoles(d)
			d.transferWithHoles(other)
			d.acceptLossWith(other)
			d.want(wagon, "new", "second life")
		})
	}
}

// The member has the branch that stays, and has removed its version. The other life's has the same dot, and is in the lost block.
func TestARemovalThatASurveyKeepsSparesTheRenamedVersion(t *testing.T) {
	d, writer, holder := newDepot(t, 1, restful), newDepot(t, 3, restful), renamedHolder(t, life(100, "first life"))
	writer.deliver(life(200, "second life"))
	writer.surround("spoilt")
	d.transfer(writer)
	writer.overwrite("new")
	d.transfer(writer)
	d.rot("spoilt")
	must(t, d.Damage().survey())
	d.transfer(holder)
	d.acceptLossWith()
	d.want(wagon, "first life", "new")
}

// The hole's clocks are from before the rename, when the dot stood for the other life's edit.
func TestAHoleFromBeforeARenameVouchesForNeitherBranchWrongly(t *testing.T) {
	d := newDepot(t, 1, restful)
	d.put("z", "so that there is an earlier flush", nil)
	must(t, d.store.Flush(d.ctx))
	writer := newDepot(t, 2, restful)
	writer.deliver(life(100, "first life"))
	d.transfer(writer)
	d.rot("first life")
	d, renamed := d.rename()
	if w := d.Damage().ownWitness(d.store.Holes().Records()); w.vouches(wagon, renamed) || w.knows(renamed) {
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

// A tablet wrote at one depot and deleted at this one, so the log has the removal before the version.
func TestApplyingTheLogAgainBringsBackNoVersionThatCameAfterItsRemoval(t *testing.T) {
	for _, damaged := range []string{"the table that has both", "an older table"} {
		d, other := newDepot(t, 1, restful), newDepot(t, 2)
		if d.surround("spoilt"); damaged == "an older table" {
			must(t, d.store.Flush(d.ctx))
		}
		d.put(wagon, "first", other.put(wagon, "removed before it came", nil))
		d.overwrite("new")
		d.replay(other)
		d.rot("spoilt")
		d.acceptLossWith()
		d.want(wagon, "new")
	}
}

// Here the line is so long, and has so many of the other depot's versions, that none names the first of those as an ancestor.
func TestApplyingTheLogAgainBringsBackNoVersionThatOnlyItsRemovalNames(t *testing.T) {
	d, other := newDepot(t, 1, restful), newDepot(t, 2)
	d.surround("spoilt")
	for range 2 {
		d.overwrite("between")
		d.put(wagon, "over both", append(d.get(wagon).Context, other.put(wagon, "removed before it came", nil)...))
	}
	d.overwrite("new")
	d.replay(other)
	d.rot("spoilt")
	d.acceptLossWith()
	d.want(wagon, "new")
}

// The removal's version is not among what the hub has left, so only the pending removal tells of it.
func TestAPooledRepairGetsAPendingRemovalFromAPeerThatHasTakenTheHole(t *testing.T) {
	hub, east, west := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	east.surround("spoilt")
	west.put(wagon, "new", east.put(wagon, "old", nil))
	hub.replay(east)
	hub.replay(west)
	hub.rot("spoilt")
	west.transferWithHoles(hub)

	p, err := hub.Damage().BeginRepair(hub.ctx, hub.Damage().Ranges()[0], false)
	must(t, err)
	defer p.End()
	must(t, p.Pool(hub.ctx))
	for _, peer := range []*depot{east, west} {
		p.Ask.BytesMax = RangeBytesMax
		c, err := peer.Damage().Copy(peer.ctx, p.Ask)
		must(t, errors.Join(err, p.Add(c)))
	}
	must(t, p.Install(hub.ctx))
	hub.want(wagon, "new")
}
