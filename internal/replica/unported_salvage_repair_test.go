//go:build unported

package replica

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/store"
)

func TestSiblingsThatAnAcceptedLossBroughtBackCanBeReplacedAgain(t *testing.T) {
	d := newDepot(t, 1, restful)
	d.crowd(contendedFrom, 1, 10)
	must(t, d.store.Flush(d.ctx))
	d.put(wagon, "the lost merge", d.get(wagon).Context)
	d.rot("the lost merge")
	p, err := d.Damage().BeginRepair(d.ctx, d.Damage().Ranges()[0], true)
	must(t, err)
	must(t, p.Install(d.ctx))
	p.End()
	wantCrowd(t, d.get(wagon), contendedFrom, 10)

	d.put(wagon, "merged again", d.get(wagon).Context)
	d.want(wagon, "merged again")
}

func takeTheResult(t *testing.T, surveys bool) {
	for _, crash := range []string{"nobody", "the member that accepts", "the other"} {
		t.Run("a crash of "+crash, func(t *testing.T) {
			knowing, forgetful, writer := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3)
			for _, age := range []string{"older", "newer"} {
				writer.put("wagon/6", "in the "+age+" table", nil)
				writer.put("wagon/8", "and so is this", nil)
				for i := range causal.LineMax + 4 { // so that the last names no version of the older table as an ancestor
					writer.put(wagon, fmt.Sprint(age, i), writer.get(wagon).Context)
				}
				knowing.transfer(writer) // so that no log has the edits
				forgetful.transfer(writer)
			}
			knowing.rot("in the older table")
			forgetful.rot("in the newer table")
			accepter, other := forgetful, knowing
			if crash == "the member that accepts" {
				accepter, other = other, accepter
			}

			must(t, errors.Join(accepter.Damage().ReplayLog(), accepter.Damage().Concede(accepter.ctx, accepter.Damage().Ranges()[0])))
			other.replay(accepter)
			p, err := accepter.Damage().BeginRepair(accepter.ctx, accepter.Damage().Ranges()[0], true)
			must(t, err)
			p.Ask.BytesMax = RangeBytesMax
			remnants, err := other.Damage().Copy(other.ctx, p.Ask)
			if !surveys {
				remnants.Holes, remnants.Pending = nil, nil
			}
			must(t, errors.Join(err, p.Add(remnants), p.Install(accepter.ctx)))
			if p.End(); surveys || accepter == knowing {
				accepter.want(wagon, "newer131")
			} else {
				accepter.want(wagon, "newer131", "older131")
			}
			if crash == "the other" {
				other = other.crash()
				other.scrub()
			}
			must(t, other.repairBackdated(accepter))
			if crash == "the member that accepts" {
				accepter = accepter.crash()
				if accepter.scrub(); len(accepter.Damage().Ranges()) > 0 {
					must(t, accepter.repairBackdated(other))
				}
			}
			wantSame(t, accepter, other)
		})
	}
}

func TestOneDiskFromBeforeAnAcceptedLossIsNoGoodCopyForAnother(t *testing.T) {
	accepter, old, other := newDepot(t, 1, restful), newDepot(t, 2), newDepot(t, 3)
	accepter.put(wagon, "lost", nil)
	must(t, accepter.Damage().Concede(accepter.ctx, store.Range{From: "wagon"}))
	old.replay(accepter)
	other.replay(accepter)
	_, err := other.Damage().Copy(other.ctx, RangeAsk{Range: old.Damage().Ranges()[0], Clock: old.Clock()})
	wantError(t, "asking for a copy", err, ErrNoGoodCopy)
}

func TestAnAcceptedLossMakesItsHoleOnlyOnce(t *testing.T) {
	accepter, other := newDepot(t, 1, restful), newDepot(t, 2)
	must(t, accepter.Damage().Concede(accepter.ctx, store.Range{From: "wagon\xc3"}))
	other.replay(accepter)
	p, err := accepter.Damage().BeginRepair(accepter.ctx, accepter.Damage().Ranges()[0], true)
	must(t, errors.Join(err, p.Install(accepter.ctx)))
	p.End()
	must(t, errors.Join(other.repairBackdated(accepter), other.Damage().Save(other.ctx)))

	other = other.crash()
	accepter.put(wagon, "later", nil)
	if other.transfer(accepter); len(other.Damage().Ranges()) > 0 {
		t.Errorf("it refuses %q again", other.Damage().Ranges())
	}
}

// acceptLoss accepts the loss of the first damaged range, with nobody else's remnants.
func (d *depot) acceptLoss() {
	d.t.Helper()
	must(d.t, d.Damage().Concede(d.ctx, d.Damage().Ranges()[0]))
	p, err := d.Damage().BeginRepair(d.ctx, d.Damage().Ranges()[0], true)
	must(d.t, err)
	defer p.End()
	must(d.t, p.Install(d.ctx))
}

func TestAnAcceptedLossWritesAFactOfTheRosterAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, fact := newDepot(t, 1, restful), roster.Fact{Revoked: "stolen"}
		must(t, d.Membership().Declare(d.ctx, fact))
		key, _ := fact.Record()
		d.Roster() // which keeps the copy
		d.put(wagon, "spoilt", nil)
		d.rot("spoilt")
		if !d.Damage().Ranges()[0].Holds(key) {
			t.Fatalf("the damage is %q", d.Damage().Ranges())
		}
		d.acceptLoss()
		record, err := d.store.Get(key)
		if must(t, err); len(record.Siblings()) != 1 {
			t.Errorf("its record has %d values", len(record.Siblings()))
		}
	})
}

// The member that accepts the loss has lost an overwrite. The other has lost only an older table, and still knows of it.
// Release 1.0 sends neither surveys nor kept removals, so the result can undo a removal that such a member still knows of.
func TestEveryMemberTakesTheResultOfAnAcceptedLossAsItIs(t *testing.T) {
	t.Run("with surveys", func(t *testing.T) { takeTheResult(t, true) })
	t.Run("with bare remnants", func(t *testing.T) { takeTheResult(t, false) })
}

// Its clock covers the value that has come back, so a state delta alone would never give it that.
func TestADiskFromBeforeAnAcceptedLossGetsWhatThatBroughtBack(t *testing.T) {
	accepter, old := newDepot(t, 1, restful), newDepot(t, 2)
	accepter.put(wagon, "replaced", nil)
	must(t, accepter.store.Flush(accepter.ctx))
	accepter.put(wagon, "the lost overwrite", accepter.get(wagon).Context)
	old.replay(accepter)
	accepter.rot("the lost overwrite")
	accepter.acceptLoss()
	accepter.want(wagon, "replaced")

	if old.transfer(accepter); len(old.Damage().Ranges()) > 0 {
		must(t, old.repairBackdated(accepter))
	}
	wantSame(t, old, accepter)
}

func TestADiskFromBeforeAnAcceptedLossGetsTheFieldThatThatBroughtBack(t *testing.T) {
	for name, others := range map[string]int{"narrow": 0, "wide": 24} {
		t.Run(name, func(t *testing.T) {
			accepter, old := newDepot(t, 1, restful), newDepot(t, 2)
			for i := range others {
				photo := make([]byte, 20_000)
				rand.Read(photo)
				accepter.patch(fmt.Sprintf(`{"%d":"%x"}`, i, photo), nil)
			}
			seen := accepter.patch(`{"a":1,"b":1}`, nil)
			must(t, accepter.store.Flush(accepter.ctx))
			accepter.patch(`{"a":"lost"}`, seen)
			old.replay(accepter)
			accepter.loseSinceFlush()

			old.transfer(accepter)
			must(t, old.repairBackdated(accepter))
			if got, want := old.get(worldDocument).Document.JSON, accepter.get(worldDocument).Document.JSON; !bytes.Equal(got, want) || !bytes.Contains(got, []byte(`"a":1`)) {
				t.Errorf("the old disk ends in %s, and the other in %s", got[max(len(got)-20, 0):], want[max(len(want)-20, 0):])
			}
		})
	}
}

func TestAnOldDiskHearsOfAnAcceptedLossWhoseRecordIsDamaged(t *testing.T) {
	for _, fate := range []string{"in a hole at its sender", "lost in a later loss"} {
		t.Run(fate, func(t *testing.T) {
			accepter, sender, old := newDepot(t, 1, restful), newDepot(t, 2, restful), newDepot(t, 3)
			accepter.put(wagon, "replaced", nil)
			must(t, accepter.store.Flush(accepter.ctx))
			accepter.put(wagon, "the lost overwrite", accepter.get(wagon).Context)
			old.replay(accepter)
			accepter.rot("the lost overwrite")
			accepter.acceptLoss()
			for i := range 100 { // so that the damage to its record spares the wagon
				accepter.put(fmt.Sprint("axle/", i), strings.Repeat("x", 100), nil)
			}
			sender.transfer(accepter) // so that no log has the record
			sender = sender.crash()

			sender.rot("~loss")
			sender.want(wagon, "replaced")
			good := accepter
			if fate == "lost in a later loss" {
				sender.acceptLoss()
				good = sender
			}
			old.transferWithHoles(sender)
			for len(old.Damage().Ranges()) > 0 {
				must(t, old.repairBackdated(good))
			}
			old.want(wagon, "replaced")
		})
	}
}

// The origin goes on after the loss from the 1 that is left, so the stocktake has seen none of the 100.
func TestASetFromBeforeAnAcceptedLossTakesOffNoIncrementThatWasLost(t *testing.T) {
	d := newDepot(t, 1, restful)
	d.patch(`{"n":{"$inc":1}}`, nil)
	must(t, d.store.Flush(d.ctx))
	d.patch(`{"n":{"$inc":10}}`, nil)
	stocktake := d.get(worldDocument).Context
	d.loseSinceFlush()
	d.patch(`{"n":{"$inc":100}}`, nil)
	d.patch(`{"n":5000}`, stocktake)
	if got := d.get(worldDocument).Document.JSON; string(got) != `{"n":5100}` {
		t.Errorf("it shows %s", got)
	}
}
