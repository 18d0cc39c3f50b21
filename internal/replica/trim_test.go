package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
)

// records counts the records, once background work has rested and the store has been compacted.
func (d *depot) records() (n int) {
	d.t.Helper()
	time.Sleep(time.Second)
	must(d.t, d.store.Compact(d.ctx))
	records := d.store.Records("")
	for ; records.Valid(); records.Next() {
		n++
	}
	must(d.t, records.Close())
	return n
}

func TestTombstonesGoOnceStableAndNoSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deleted = 3*trimBatch + 10
		d := newDepot(t, 1)
		for i := range deleted {
			d.delete(fmt.Sprint(i))
		}
		d.put("0", "back again", causal.Context{})

		must(t, d.RaiseWatermark(t.Context(), causal.Clock{d.Origin(): deleted - 10, 99: 1}))
		if d.records() != 11 || d.Tombstones() != 10 || d.Watermark()[99] != 0 {
			t.Fatalf("%d records, %d tombstones, watermark %v", d.records(), d.Tombstones(), d.Watermark())
		}
		d = d.crash()
		if d.stabilise(); d.records() != 1 || d.Tombstones() != 0 {
			t.Fatalf("%d records and %d tombstones are left", d.records(), d.Tombstones())
		}
		d.want("0", "back again")
	})
}

// A peer tells its watermark once, and its reports then leave that out, so nothing would bring it again.
func TestAWatermarkThatCannotBeRaisedNowIsRaisedByTheNextCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		d.delete("gone")
		must(t, d.lock.Lock(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // as a full disk ends the wait
		defer cancel()
		err := d.RaiseWatermark(ctx, d.Clock())
		if d.lock.Unlock(); err == nil {
			t.Fatal("it was raised without the write lock")
		}

		must(t, d.RaiseWatermark(t.Context(), causal.Clock{}))
		if d.records() != 0 || !d.Watermark().CoversAll(d.Clock()) {
			t.Fatalf("%d records are left, and the watermark is %v", d.records(), d.Watermark())
		}
	})
}

func TestTombstonesThatCameByATransferGoToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, sender := newDepot(t, 1), newDepot(t, 2)
		sender.put("trimmed there", "x", causal.Context{})
		d.replay(sender)
		sender.delete("trimmed there")
		sender.stabilise()
		sender.delete("still there")
		sender.records()

		if d.transfer(sender); d.records() != 1 {
			t.Fatalf("%d records, want only the unstable tombstone", d.records())
		}
		if d.stabilise(); d.records() != 0 || d.Tombstones() != 0 {
			t.Fatalf("%d records and %d tombstones are left", d.records(), d.Tombstones())
		}
	})
}

func TestAFailedInstallLeavesNoTombstonesQueuedAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before, d, after := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
		d.delete("own")
		before.delete("delivered")
		d.replay(before)
		before.delete("never lands")
		after.delete("nor this")
		for _, sender := range []*depot{before, after} {
			incoming, parts := d.ask(sender)
			must(t, incoming.Add(parts[0]))
			must(t, incoming.fillQueue(d.ctx, 0))
			must(t, d.store.Flush(d.ctx))
			must(t, incoming.Discard())
		}

		if d = d.crash(); d.Tombstones() != 2 {
			t.Fatalf("%d tombstones, want the 2 that were delivered", d.Tombstones())
		}
		if d.stabilise(); d.records() != 0 || d.Tombstones() != 0 {
			t.Fatalf("%d records and %d tombstones are left", d.records(), d.Tombstones())
		}
	})
}

func TestAnInstallThatFailsTakesBackItsTombstones(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, sender := newDepot(t, 1), newDepot(t, 2)
		d.delete("own")
		sender.delete("never lands")
		incoming, parts := d.ask(sender)
		must(t, incoming.Add(parts[0]))
		incoming.Chunks++ // so the queue of the second cannot be read
		wantError(t, "the install", incoming.Install(d.ctx), fs.ErrNotExist)
		if must(t, incoming.Discard()); d.Tombstones() != 1 {
			t.Fatalf("%d tombstones, want only its own", d.Tombstones())
		}
	})
}

func TestAResumedDeltaHasTombstonesQueuedOnlyIfItIsInstalled(t *testing.T) {
	for want, end := range []func(*IncomingDelta) error{(*IncomingDelta).Discard, func(s *IncomingDelta) error { return s.Install(s.r.ctx) }} {
		synctest.Test(t, func(t *testing.T) {
			d, sender := newDepot(t, 1), newDepot(t, 2)
			sender.delete(wagon)
			incoming, parts := d.ask(sender)
			must(t, errors.Join(incoming.Add(parts[0]), incoming.fillQueue(d.ctx, 0), d.store.Flush(d.ctx)))
			d = d.crash()
			if must(t, end(d.Transfers().Incoming())); d.Tombstones() != want {
				t.Fatalf("%d tombstones, want %d", d.Tombstones(), want)
			}
		})
	}
}

// longChain reports whether a read of the key still has many operands to fold.
// The trimmer is kept busy, so that the store's complaint stays in its queue.
func (d *depot) longChain(key string) bool {
	d.t.Helper()
	synctest.Wait()
	must(d.t, d.lock.Lock(d.ctx))
	defer d.lock.Unlock()
	d.trimmer.collapseSoon("another key")
	synctest.Wait()
	d.get(key)
	return len(d.trimmer.toCollapse) > 0
}

func TestAHotKeysChainOfChangesIsCut(t *testing.T) {
	for _, staging := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d, peer := newDepot(t, 1), newDepot(t, 2)
			var seen causal.Context
			for i := range 200 {
				seen = peer.put(wagon, fmt.Sprint(i), seen)
			}
			d.replay(peer)
			if staging {
				d.ask(peer)
			}

			if !d.longChain(wagon) {
				t.Fatal("200 blind changes made no chain")
			}
			if d.longChain(wagon) {
				t.Error("the chain is as long after a read as before")
			}
			d.want(wagon, "199")
		})
	}
}

func (d *depot) metadataBytes() int {
	record, err := d.store.Get(wagon)
	must(d.t, err)
	return len(causal.Change{Adds: record.Versions}.Append(nil))
}
