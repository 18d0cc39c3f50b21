package replica

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
)

// restful keeps a depot from compacting its tables for want of anything else to do.
func restful(o *Options) { o.Round, o.Memory = time.Hour, 16<<20 }

// rot flushes the store, spoils some text in the oldest table that has it, and has the scrubber find that.
func (d *depot) rot(text string) {
	d.t.Helper()
	d.rotFirst(text, strings.Compare)
}

// rotNewest is rot for the last table that has the text.
func (d *depot) rotNewest(text string) {
	d.t.Helper()
	d.rotFirst(text, func(a, b string) int { return strings.Compare(b, a) })
}

func (d *depot) rotFirst(text string, order func(a, b string) int) {
	d.t.Helper()
	d.spoilFirst(text, order)
	if d.scrub(); len(d.Damage().Ranges()) != 1 {
		d.t.Fatalf("the damage is %q", d.Damage().Ranges())
	}
}

func (d *depot) spoilFirst(text string, order func(a, b string) int) {
	d.t.Helper()
	must(d.t, d.store.Flush(d.ctx))
	names, err := d.files.List(d.path(StoreDir))
	must(d.t, err)
	slices.SortFunc(names, order)
	for _, name := range names {
		data, err := disk.ReadFile(d.files, d.path(StoreDir, name))
		if at := bytes.Index(data, []byte(text)); err == nil && at >= 0 && strings.HasSuffix(name, disk.TableSuffix) {
			f, err := d.files.OpenReadWrite(d.path(StoreDir, name))
			must(d.t, err)
			_, err = f.WriteAt([]byte{^data[at]}, int64(at))
			must(d.t, errors.Join(err, f.Close()))
			break
		}
	}
}

func (d *depot) scrub() {
	d.t.Helper()
	pass, err := d.Damage().BeginScrub()
	for err == nil && !pass.Done() {
		_, err = d.Damage().Scrub(&pass)
	}
	must(d.t, err)
}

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

// retiredPut returns the only edit of some origin, and then its retirement.
func retiredPut(value string) [][]byte {
	only := causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: 1}
	return [][]byte{
		causal.Batch{First: only, Edits: []causal.Edit{{Key: wagon, Value: []byte(value)}}}.Append(nil),
		causal.Retirement(causal.NewOrigin(3, 2), 0, []causal.Dot{only}).Append(nil),
	}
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

// The member that accepts the loss has lost an overwrite. The other has lost only an older table, and still knows of it.
// Release 1.0 sends neither surveys nor kept removals, so the result can undo a removal that such a member still knows of.
func TestEveryMemberTakesTheResultOfAnAcceptedLossAsItIs(t *testing.T) {
	t.Run("with surveys", func(t *testing.T) { takeTheResult(t, true) })
	t.Run("with bare remnants", func(t *testing.T) { takeTheResult(t, false) })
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

func TestDamageLeavesNoTombstoneOfARetiredOriginInTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1, restful)
		only := causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: 1}
		d.deliver(causal.Batch{First: only, Edits: []causal.Edit{{Key: wagon, Tombstone: true}}}.Append(nil))
		must(t, d.store.Flush(d.ctx))
		d.deliver(causal.Retirement(causal.NewOrigin(3, 2), 0, []causal.Dot{only}).Append(nil))
		d.stabilise()
		time.Sleep(time.Minute) // in which it is trimmed
		must(t, d.lock.Lock(d.ctx))
		must(t, d.origins.move(*d.origins.retiring.Load()))
		d.lock.Unlock()
		d.delete("beside the trimming")
		d.rot("beside the trimming") // in the records
		d.rot("beside the trimming") // and in the queue
		d.stabilise()
		if time.Sleep(time.Minute); d.Tombstones() != 0 {
			t.Errorf("%d tombstones wait for a watermark that will never come", d.Tombstones())
		}
	})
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

// loseSinceFlush damages the table with the edits of worldDocument since the last flush, and accepts that.
func (d *depot) loseSinceFlush() {
	d.t.Helper()
	d.write(Op{Key: worldDocument + "+", Value: []byte(`{"spoilt":1}`)})
	d.rot("spoilt")
	d.acceptLoss()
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
