package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
)

// diverged returns an asker and a sender between whom every kind of difference
// has grown. wantBefore and wantAfter say what the asker shows.
func diverged(t testingT) (asker, sender *depot) {
	asker, sender = newDepot(t, 1), newDepot(t, 2)
	third := newDepot(t, 3)
	for _, key := range []string{"changed", "deleted", "carried", "untouched"} {
		sender.put(key, "old", causal.Context{})
	}
	asker.replay(sender)
	sender.put("changed", "new", sender.get("changed").Context)
	sender.delete("deleted")
	asker.put("carried", "newest", sender.put("carried", "new", sender.get("carried").Context))
	sender.put("pending", "newest", third.put("pending", "never arrives", causal.Context{}))
	asker.put("changed", "offline", causal.Context{})
	return asker, sender
}

func (d *depot) wantBefore() {
	d.t.Helper()
	d.want("changed", "offline", "old")
	d.want("deleted", "old")
	d.want("carried", "newest")
	d.want("pending")
}

// The records are installed before the log says so, and the error may come between the two.
func TestAWatchHearsOfAnInstallThatADiskErrorCutShort(t *testing.T) {
	for nth, reached := int64(1), true; reached; nth++ {
		synctest.Test(t, func(t *testing.T) {
			d, peer := newDepot(t, 1), newDepot(t, 2)
			from := d.moment()
			peer.put("w/1", "x", causal.Context{})
			incoming, parts := d.ask(peer)
			must(t, incoming.Add(parts[0]))
			var writes atomic.Int64
			d.files.Before(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) == nth {
					return errorfs.ErrInjected
				}
				return nil
			})
			if incoming.Install(t.Context()) != nil {
				_ = incoming.Discard()
			}
			d.files.Before(nil)
			reached = writes.Load() >= nth

			d = d.crash()
			if said, _ := d.watch("w/", from); len(said) == 0 && len(d.get("w/1").Siblings) > 0 {
				t.Errorf("write %d failed: the key is installed, and the watch says nothing", nth)
			}
		})
	}
}

func TestDuringATransferWritesGoOnAndDeliveryWaits(t *testing.T) {
	asker, sender := diverged(t)
	incoming, parts := asker.ask(sender)
	must(t, incoming.Add(parts[0]))

	_, err := asker.Deliver(t.Context(), sender.batches(1))
	wantError(t, "a delivery", err, ErrStaging)
	_, err = asker.Transfers().BeginIncoming(t.Context(), 3, false)
	wantError(t, "a second transfer", err, ErrStaging)
	asker.wantBefore()
	asker.put("changed", "carried here meanwhile", sender.get("changed").Context)

	asker.finish(parts)
	asker.want("changed", "carried here meanwhile", "offline")
}

func TestAnIncomingDeltaResumesFromItsLastChunkAfterACrash(t *testing.T) {
	asker, sender := newDepot(t, 1), newDepot(t, 2)
	for i := range 100 {
		sender.write(Op{Key: fmt.Sprintf("%03d", i), Value: noise(4 << 10)})
	}
	incoming, parts := asker.ask(sender)
	must(t, errors.Join(incoming.Add(parts[0]), incoming.Add(parts[1])))

	asker = asker.crash()
	if got := asker.Transfers().Incoming().Through; got != parts[1].Through {
		t.Fatalf("the incoming delta resumes after %q, want %q", got, parts[1].Through)
	}
	asker.finish(parts[2:])
	if keys, _ := asker.scanAll(Query{Limit: 1000}); len(keys) != 100 {
		t.Errorf("%d of 100 keys were installed", len(keys))
	}
}

// Whatever a part holds, staging it changes nothing that the replica shows.
func FuzzStagedPart(f *testing.F) {
	asker, sender := diverged(f)
	incoming, parts := asker.ask(sender)
	offer := incoming.Offer
	must(f, incoming.Discard())
	f.Add(parts[0].Deltas.Shapes, parts[0].Deltas.Numbers, parts[0].Deltas.Values, parts[0].Through, true, false)
	f.Fuzz(func(t *testing.T, shapes, numbers, values []byte, through string, last, full bool) {
		deltas := causal.Columns{Shapes: shapes, Numbers: numbers, Values: values}
		d := &depot{asker.Replica, t, asker.files}
		incoming, err := d.Transfers().BeginIncoming(t.Context(), 2, full)
		offer.Full = full
		must(t, errors.Join(err, incoming.Accept(t.Context(), offer)))
		if err := incoming.Add(Part{Deltas: deltas, Through: through, Last: last}); err != nil {
			wantError(t, "adding a part", err, codec.ErrMalformed)
		}
		must(t, incoming.Discard())
		d.wantBefore()
	})
}

func TestATransferDoesNotBringBackTheAskersOwnOverwrittenEdit(t *testing.T) {
	asker, sender := newDepot(t, 1), newDepot(t, 2)
	incoming, err := asker.Transfers().BeginIncoming(t.Context(), 2, false)
	must(t, err)
	first := asker.put("wagon/7", "pad worn", causal.Context{})
	sender.replay(asker) // after the clock was asked with, and before the snapshot
	parts := asker.borrow(incoming, sender)
	asker.put("wagon/7", "pad replaced", first)

	asker.finish(parts)
	asker.want("wagon/7", "pad replaced")
}

// The incoming delta would leave out a removal that the lost write seemed to have made.
func TestAnIncomingDeltaDoesNotRelyOnAWriteThatACrashLoses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, sender := newDepot(t, 1), newDepot(t, 2)
		seen := d.put("k", "old", causal.Context{})
		sender.replay(d)
		sender.put("k", "new", seen)
		incoming, parts := d.ask(sender)
		_, _, err := d.writer.accept(d.ctx, Request{Ops: []Op{{Key: "k", Delete: true, Context: seen}}}) // and not synced
		must(t, err)
		for _, p := range parts {
			must(t, incoming.Add(p))
		}
		d = d.crash()
		d.finish(nil)
		d.want("k", "new")
	})
}

func (d *depot) wantAfter() {
	d.t.Helper()
	d.want("changed", "new", "offline")
	d.want("deleted")
	d.want("carried", "newest")
	d.want("untouched", "old")
	if d.want("pending", "newest"); len(d.get("pending").Context.Bans) != 1 || len(d.get("carried").Context.Bans) != 0 {
		d.t.Fatalf("it bans %v and %v, want only the sender's", d.get("pending").Context.Bans, d.get("carried").Context.Bans)
	}
}

func TestAStateDeltaCarriesOnlyWhatChanged(t *testing.T) {
	asker, sender := diverged(t)
	incoming, parts := asker.ask(sender)
	if incoming.Offer.Full || len(parts) != 1 || parts[0].Sent != 4 || parts[0].Read != 5 {
		t.Errorf("offer %+v, parts %+v", incoming.Offer, parts)
	}
	asker.finish(parts)
	asker.wantAfter()
}

func TestAPowerCutAtAnyStepOfATransferLandsAllOfItOrNone(t *testing.T) {
	t.Parallel()
	asker, sender := diverged(t)
	var parts []Part
	var installed atomic.Uint64
	outcomes := map[string]int{}
	for _, cut := range asker.files.CutEverywhere(&installed, func() {
		_, parts = asker.ask(sender)
		asker.finish(parts)
		installed.Store(1)
	}) {
		d := asker.on(cut.Disk)
		switch {
		case d.Clock().CoversAll(sender.Clock()) || cut.Promised == 1:
			outcomes["landed"]++
		case d.Transfers().Incoming() != nil:
			outcomes["resumed"]++
			d.wantBefore()
			d.finish(parts)
		default:
			outcomes["begun again"]++
			d.wantBefore()
			d.transfer(sender)
		}
		if d.wantAfter(); d.Transfers().Incoming() != nil {
			t.Fatalf("cut before %v: the incoming delta outlived its install", cut.Before)
		}
		d = d.crash()
		d.wantAfter()
		d.stop()
	}
	if len(outcomes) != 3 {
		t.Errorf("the cuts reached only %v", outcomes)
	}
}

func TestAnAskerBehindTheWatermarkGetsEveryKey(t *testing.T) {
	asker, sender := diverged(t)
	sender.stabilise()
	for sender.Tombstones() > 0 {
	}
	incoming, parts := asker.ask(sender)
	if asker.finish(parts); !incoming.Offer.Full || !asker.crash().Watermark().CoversAll(sender.Watermark()) {
		t.Error("the transfer was not a full one, or did not bring the watermark")
	}
	asker.on(asker.files.Crash(0, 0)).wantAfter()
}

func TestAnIncomingDeltaThatIsInterruptedInASyncSaysSoAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, sender := diverged(t)
		incoming, parts := d.ask(sender)
		slow := make(chan struct{})
		d.files.Before(func(op errorfs.Op) error {
			if isLogSync(op) {
				<-slow
			}
			return nil
		})
		_, _, err := d.writer.accept(d.ctx, Request{Ops: []Op{{Key: wagon}}}) // and not synced
		must(t, err)
		time.AfterFunc(time.Second, d.Interrupt)
		err = incoming.Add(parts[0])
		close(slow)
		wantError(t, "the part that was interrupted", err, ErrClosed)
		synctest.Wait()
		wantError(t, "a part after that", incoming.Add(parts[0]), ErrClosed)
		must(t, incoming.Pause())

		d = d.crash()
		d.finish(parts)
		d.wantAfter()
	})
}
