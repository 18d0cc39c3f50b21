package transfer_test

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
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/transfer"
)

// diverged returns an asker and a sender between whom every kind of difference
// has grown. wantBefore and wantAfter say what the asker shows.
func diverged(t TestingT) (asker, sender *Depot) {
	asker, sender = NewDepot(t, 1), NewDepot(t, 2)
	third := NewDepot(t, 3)
	for _, key := range []string{"changed", "deleted", "carried", "untouched"} {
		sender.Put(key, "old", causal.Context{})
	}
	asker.Replay(sender)
	sender.Put("changed", "new", sender.MustGet("changed").Context)
	sender.Delete("deleted")
	asker.Put("carried", "newest", sender.Put("carried", "new", sender.MustGet("carried").Context))
	sender.Put("pending", "newest", third.Put("pending", "never arrives", causal.Context{}))
	asker.Put("changed", "offline", causal.Context{})
	return asker, sender
}

func wantBefore(d *Depot) {
	d.T.Helper()
	d.Want("changed", "offline", "old")
	d.Want("deleted", "old")
	d.Want("carried", "newest")
	d.Want("pending")
}

// The records are installed before the log says so, and the error may come between the two.
func TestAWatchHearsOfAnInstallThatADiskErrorCutShort(t *testing.T) {
	for nth, reached := int64(1), true; reached; nth++ {
		synctest.Test(t, func(t *testing.T) {
			d, peer := NewDepot(t, 1), NewDepot(t, 2)
			from := d.MustSession()
			peer.Put("w/1", "x", causal.Context{})
			incoming, parts := d.Ask(peer)
			Must(t, incoming.Add(parts[0]))
			var writes atomic.Int64
			d.Files.Before(func(op errorfs.Op) error {
				if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) == nth {
					return errorfs.ErrInjected
				}
				return nil
			})
			if incoming.Install(t.Context()) != nil {
				_ = incoming.Discard()
			}
			d.Files.Before(nil)
			reached = writes.Load() >= nth

			d = d.Crash()
			if said, _ := d.MustWatch("w/", from); len(said) == 0 && len(d.MustGet("w/1").Siblings) > 0 {
				t.Errorf("write %d failed: the key is installed, and the watch says nothing", nth)
			}
		})
	}
}

func TestDuringATransferOnlyTheEditsThatItBringsWait(t *testing.T) {
	asker, sender := diverged(t)
	incoming, parts := asker.Ask(sender)
	Must(t, incoming.Add(parts[0]))

	if tally := asker.Replay(sender); tally.Delivered > 0 {
		t.Fatalf("edits that the snapshot covers: %+v", tally)
	}
	third := NewDepot(t, 3)
	third.Put("third", "live", causal.Context{})
	asker.Replay(third)
	asker.Want("third", "live")
	_, err := asker.Transfers().BeginIncoming(t.Context(), 3, false)
	WantError(t, "a second transfer", err, engine.ErrStaging)
	wantBefore(asker)
	asker.Put("changed", "carried here meanwhile", sender.MustGet("changed").Context)

	asker.Finish(parts)
	asker.Want("changed", "carried here meanwhile", "offline")
	asker.Want("third", "live")
}

func TestAnIncomingDeltaResumesFromItsLastChunkAfterACrash(t *testing.T) {
	asker, sender := NewDepot(t, 1), NewDepot(t, 2)
	for i := range 100 {
		sender.MustWrite(kv.Op{Key: fmt.Sprintf("%03d", i), Value: Noise(4 << 10)})
	}
	incoming, parts := asker.Ask(sender)
	Must(t, errors.Join(incoming.Add(parts[0]), incoming.Add(parts[1])))

	asker = asker.Crash()
	if got := asker.Transfers().Incoming().Through; got != parts[1].Through {
		t.Fatalf("the incoming delta resumes after %q, want %q", got, parts[1].Through)
	}
	asker.Finish(parts[2:])
	if keys, _ := asker.ScanAll(kv.Query{Limit: 1000}); len(keys) != 100 {
		t.Errorf("%d of 100 keys were installed", len(keys))
	}
}

// Whatever a part holds, staging it changes nothing that the replica shows.
func FuzzStagedPart(f *testing.F) {
	asker, sender := diverged(f)
	incoming, parts := asker.Ask(sender)
	offer := incoming.Offer
	Must(f, incoming.Discard())
	f.Add(parts[0].Deltas.Shapes, parts[0].Deltas.Numbers, parts[0].Deltas.Values, parts[0].Through, true, false)
	f.Fuzz(func(t *testing.T, shapes, numbers, values []byte, through string, last, full bool) {
		deltas := causal.Columns{Shapes: shapes, Numbers: numbers, Values: values}
		d := &Depot{Replica: asker.Replica, T: t, Files: asker.Files, Opts: asker.Opts}
		incoming, err := d.Transfers().BeginIncoming(t.Context(), 2, full)
		offer.Full = full
		Must(t, errors.Join(err, incoming.Accept(t.Context(), offer)))
		if err := incoming.Add(transfer.Part{Deltas: deltas, Through: through, Last: last}); err != nil {
			WantError(t, "adding a part", err, codec.ErrMalformed)
		}
		Must(t, incoming.Discard())
		wantBefore(d)
	})
}

func TestATransferDoesNotBringBackTheAskersOwnOverwrittenEdit(t *testing.T) {
	asker, sender := NewDepot(t, 1), NewDepot(t, 2)
	incoming, err := asker.Transfers().BeginIncoming(t.Context(), 2, false)
	Must(t, err)
	first := asker.Put("wagon/7", "pad worn", causal.Context{})
	sender.Replay(asker) // after the clock was asked with, and before the snapshot
	parts := asker.Borrow(incoming, sender)
	asker.Put("wagon/7", "pad replaced", first)

	asker.Finish(parts)
	asker.Want("wagon/7", "pad replaced")
}

// The incoming delta would leave out a removal that the lost write seemed to have made.
func TestAnIncomingDeltaDoesNotRelyOnAWriteThatACrashLoses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, sender := NewDepot(t, 1), NewDepot(t, 2)
		seen := d.Put("k", "old", causal.Context{})
		sender.Replay(d)
		sender.Put("k", "new", seen)
		incoming, parts := d.Ask(sender)
		d.WriteUnsynced(kv.Op{Key: "k", Delete: true, Context: seen}) // and not synced
		for _, p := range parts {
			Must(t, incoming.Add(p))
		}
		d = d.Crash()
		d.Finish(nil)
		d.Want("k", "new")
	})
}

func wantAfter(d *Depot) {
	d.T.Helper()
	d.Want("changed", "new", "offline")
	d.Want("deleted")
	d.Want("carried", "newest")
	d.Want("untouched", "old")
	if d.Want("pending", "newest"); len(d.MustGet("pending").Context.Bans) != 1 || len(d.MustGet("carried").Context.Bans) != 0 {
		d.T.Fatalf("it bans %v and %v, want only the sender's", d.MustGet("pending").Context.Bans, d.MustGet("carried").Context.Bans)
	}
}

func TestAStateDeltaCarriesOnlyWhatChanged(t *testing.T) {
	asker, sender := diverged(t)
	incoming, parts := asker.Ask(sender)
	if incoming.Offer.Full || len(parts) != 1 || parts[0].Sent != 4 || parts[0].Read != 5 {
		t.Errorf("offer %+v, parts %+v", incoming.Offer, parts)
	}
	asker.Finish(parts)
	wantAfter(asker)
}

func TestAPowerCutAtAnyStepOfATransferLandsAllOfItOrNone(t *testing.T) {
	t.Parallel()
	asker, sender := diverged(t)
	var parts []transfer.Part
	var installed atomic.Uint64
	outcomes := map[string]int{}
	for _, cut := range asker.Files.CutEverywhere(&installed, func() {
		_, parts = asker.Ask(sender)
		asker.Finish(parts)
		installed.Store(1)
	}) {
		d := asker.On(cut.Disk)
		switch {
		case d.Clock().CoversAll(sender.Clock()) || cut.Promised == 1:
			outcomes["landed"]++
		case d.Transfers().Incoming() != nil:
			outcomes["resumed"]++
			wantBefore(d)
			d.Finish(parts)
		default:
			outcomes["begun again"]++
			wantBefore(d)
			d.Transfer(sender)
		}
		if wantAfter(d); d.Transfers().Incoming() != nil {
			t.Fatalf("cut before %v: the incoming delta outlived its install", cut.Before)
		}
		d = d.Crash()
		wantAfter(d)
		d.Stop()
	}
	if len(outcomes) != 3 {
		t.Errorf("the cuts reached only %v", outcomes)
	}
}

func TestAnAskerBehindTheWatermarkGetsEveryKey(t *testing.T) {
	asker, sender := diverged(t)
	sender.Stabilise()
	for sender.Tombstones() > 0 {
	}
	incoming, parts := asker.Ask(sender)
	if asker.Finish(parts); !incoming.Offer.Full || !asker.Crash().Watermark().CoversAll(sender.Watermark()) {
		t.Error("the transfer was not a full one, or did not bring the watermark")
	}
	wantAfter(asker.On(asker.Files.Crash(0, 0)))
}

func TestAnIncomingDeltaThatIsInterruptedInASyncSaysSoAndResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, sender := diverged(t)
		incoming, parts := d.Ask(sender)
		slow := make(chan struct{})
		d.Files.Before(func(op errorfs.Op) error {
			if IsLogSync(op) {
				<-slow
			}
			return nil
		})
		d.WriteUnsynced(kv.Op{Key: Wagon}) // and not synced
		time.AfterFunc(time.Second, d.Interrupt)
		err := incoming.Add(parts[0])
		close(slow)
		WantError(t, "the part that was interrupted", err, engine.ErrClosed)
		synctest.Wait()
		WantError(t, "a part after that", incoming.Add(parts[0]), engine.ErrClosed)
		Must(t, incoming.Pause())

		d = d.Crash()
		d.Finish(parts)
		wantAfter(d)
	})
}
