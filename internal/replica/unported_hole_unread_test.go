//go:build unported

package replica

import (
	"fmt"
	"testing"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
)

// The sender has trimmed its tombstone, so only its silence says that the record has gone.
func TestAFullResyncIsFinishedWhenTheBlockThatItCouldNotReadComesBack(t *testing.T) {
	d, sender, table := shareUnreadable(t)
	sender.write(Op{Key: "wagon/6", Delete: true, Context: sender.get("wagon/6").Context})
	sender.stabilise()
	must(t, sender.Damage().commit(func(b *store.Batch) { b.Put("wagon/6", causal.Record{}) }))
	d.failSector(table)
	d.transfer(sender)
	d.wantSound()
	d.want("wagon/6")
	d.want(wagon, "old", "own")
	d.want("wagon/8", "beside it")
}

func TestAStateDeltaIsNotFinishedFromAListThatLacksAnEntry(t *testing.T) {
	d, sender, table := shareUnreadable(t)
	sender.overwrite("new")
	d.failSector(table)
	incoming, parts := d.ask(sender)
	for _, part := range parts {
		must(t, incoming.Add(part))
	}
	incoming.Sent.Count++
	must(t, incoming.Install(d.ctx))
	if d.recoverSectors(); len(d.Damage().Ranges()) == 0 {
		t.Error("the hole has ended")
	}
}

func TestASectorThatRecoversAfterAVeryLargeStateDeltaEndsItsHole(t *testing.T) {
	bugtest.ExpectFailure(t, "Disks4", "keys are still refused", func(t *testing.T) {
		d, sender, table := shareUnreadable(t)
		for n := range sentBytesMax/1024 + 1 {
			sender.put(fmt.Sprintf("wagon/7/%0*d", 1024-8, n), "x", nil)
		}
		d.failSector(table)
		d.transfer(sender)
		d.wantSound()
	})
}

// The overwrite is in a block that could not be read when the older table's hole was surveyed.
func TestAPiecedCopyUndoesNoRemovalInABlockThatCameBackAfterASurvey(t *testing.T) {
	d, holder, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3, restful)
	writer.overwrite("old")
	writer.surround("spoilt")
	d.transfer(writer)
	holder.transfer(writer)
	writer.overwrite("new")
	d.transfer(writer)
	d.rot("spoilt")
	d.failSector(d.tablesWith("new")[0])
	must(t, d.Damage().survey())
	holder.transferWithHoles(d)
	for d.recoverSectors(); d.store.Holes().Hold(wagon); { // a part at a time
		if !d.piece(d.Damage().Ranges()[0], holder) {
			t.Fatal("the holder's copy is of no use")
		}
	}
	d.want(wagon, "new")
}

// The rename could not read the first life's value, so it has not written that again.
func TestASecondSurveyDoesNotCountOnARenameThatCameAfterTheDamage(t *testing.T) {
	d, writer := newDepot(t, 1, restful), newDepot(t, 2, restful)
	writer.deliver(life(100, "first life"))
	d.transfer(writer)
	d.rot("first life")
	d.put("z", "so that the rename has a sequence number of its own", nil)
	d, renamed := d.rename()
	d.surround("later")
	d.failSector(d.tablesWith("later")[0])
	d.recoverSectors()
	must(t, d.Damage().survey())
	if d.Damage().ownWitness(d.store.Holes().Records()).vouches(wagon, renamed) {
		t.Error("it takes a version that it has lost for one that was removed")
	}
}

// The member's branch has nothing to do with the block.
func TestASectorThatRecoversAfterARenameOfOtherRecordsEndsItsHole(t *testing.T) {
	for key, ends := range map[string]bool{"z": true, "wagon/65": false} {
		d, writer := newDepot(t, 1, restful), newDepot(t, 2, restful)
		writer.surround("around")
		d.transfer(writer) // or the rename would put back the log's edits
		writer.deliver(causal.Batch{First: doubled, Time: 100, Edits: []causal.Edit{{Key: key, Value: []byte("first life")}}}.Append(nil))
		d.transfer(writer)
		d.failSector(d.tablesWith("around")[0])
		d, _ = d.rename()
		if d.recoverSectors(); ends {
			d.wantSound()
			d.want("wagon/6", "around")
		} else if len(d.Damage().Ranges()) == 0 {
			t.Error("a block has come back under records that the rename has changed")
		}
	}
}

func TestAStateDeltaIsFinishedWhenTheBlockThatItCouldNotReadComesBack(t *testing.T) {
	for name, story := range map[string]func(d, sender *depot, table string) *depot{
		"it was known": func(d, sender *depot, table string) *depot {
			d.failSector(table)
			d.transfer(sender)
			must(d.t, d.Damage().reread()) // which is too early
			return d
		},
		"the delta finds it": func(d, sender *depot, table string) *depot {
			d.failSectorUnseen(table)
			d.transfer(sender)
			return d
		},
		"it fails after the delta was staged": func(d, sender *depot, table string) *depot {
			incoming, parts := d.ask(sender)
			for _, part := range parts {
				must(d.t, incoming.Add(part))
			}
			d.failSector(table)
			must(d.t, incoming.Install(d.ctx))
			return d
		},
		"there are two, and a restart": func(d, sender *depot, table string) *depot {
			d.failSector(table)
			d.transfer(sender)
			sender.put("wagon/8", "again", sender.get("wagon/8").Context)
			d.transfer(sender)
			return d.crash()
		},
	} {
		t.Run(name, func(t *testing.T) {
			d, sender, table := shareUnreadable(t)
			sender.overwrite("new")
			d = story(d, sender, table)
			d.wantSound()
			d.want(wagon, "new", "own")
			d.want("wagon/6", "around")
			if len(d.get("wagon/8").Siblings) != 1 {
				t.Error("a replaced value is back")
			}
		})
	}
}

// The record comes in pieces, each of which names only some of the versions that stay.
func TestAStateDeltaIsFinishedThoughItsRecordWasSplit(t *testing.T) {
	d, sender, table := shareUnreadable(t)
	const wide = 2 * partBytesMax / (80 << 10)
	for range wide + 2 {
		sender.put(wagon, wideValue(), nil)
	}
	d.failSector(table)
	d.transfer(sender)
	d.wantSound()
	record, err := d.store.Get(wagon)
	if must(t, err); len(record.Versions) != wide+4 {
		t.Errorf("it has %d versions, and should have %d", len(record.Versions), wide+4)
	}
}

// recoverSectors ends the holes that can end. A try gives way if the replica has just ended one by itself.
func (d *depot) recoverSectors() {
	d.t.Helper()
	d.files.Before(nil)
	for range len(d.store.Holes()) + 1 {
		must(d.t, d.Damage().reread())
	}
}

func (d *depot) wantSound() {
	d.t.Helper()
	d.recoverSectors()
	if ranges := d.Damage().Ranges(); len(ranges) > 0 {
		d.t.Fatalf("keys are still refused: %q", ranges)
	}
}
