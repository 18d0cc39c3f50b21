package replica

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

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
