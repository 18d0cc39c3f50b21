//go:build unported

package replica

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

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
