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

// records counts the records, once background work has rested. A compaction must then leave just those that a read still finds.
func (d *depot) records() int {
	d.t.Helper()
	count := func() (stored, found int) {
		records := d.store.Records("")
		for ; records.Valid(); records.Next() {
			whole, narrow := records.Peek().Narrow()
			if stored++; !narrow || !whole.Empty() {
				found++
			}
		}
		must(d.t, records.Close())
		return stored, found
	}
	time.Sleep(time.Second)
	_, found := count()
	must(d.t, d.store.Compact(d.ctx))
	stored, _ := count()
	if stored != found {
		d.t.Fatalf("reads found %d records, and a compaction left %d", found, stored)
	}
	return stored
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
	return len(record.Change().Append(nil))
}

// editInTurn gives d so many edits of a record, each over the one before, which the members make in turn.
func (d *depot) editInTurn(members, edits causal.MemberID) {
	var replaces []causal.Awaited
	for turn := range edits {
		dot := causal.Dot{Origin: causal.NewOrigin(turn%members+1, 1), Counter: 1 + uint64(turn/members)}
		stamp := 1<<40 + int64(turn)
		d.deliver(causal.Batch{First: dot, Time: stamp, Edits: []causal.Edit{{Key: wagon, Awaits: replaces}}}.Append(nil))
		replaces = []causal.Awaited{{Dot: dot, Effect: causal.Drops, Stamp: stamp}}
	}
}

// Every member edits the record in turn, each from a run of its own, and the edits become stable.
func TestARecordStoresTheSameMetadataWithSixMembersAndSixHundred(t *testing.T) {
	metadata := func(members causal.MemberID) int {
		d := newDepot(t, causal.MaxMemberID)
		d.editInTurn(members, members)
		d.stabilise()
		must(t, d.store.Compact(d.ctx))
		return d.metadataBytes()
	}
	few, many := metadata(6), metadata(600)
	if t.Logf("%d bytes with 6 members, and %d with 600", few, many); few != many || many > 21 {
		t.Fail()
	}
}

func TestAnUnstableRecordsMetadataFollowsItsLastEditsAndNotTheMembers(t *testing.T) {
	metadata := func(members causal.MemberID) int {
		d := newDepot(t, causal.MaxMemberID, func(o *Options) { o.GoneMax = 4 })
		d.editInTurn(members, 600)
		must(t, d.store.Compact(d.ctx))
		return d.metadataBytes()
	}
	if few, many := metadata(6), metadata(600); few != many || many > 22+11*4 {
		t.Errorf("%d bytes with 6 members, and %d with 600", few, many)
	}
}

// Crewe has only the first value, and Leeds has had them all, with or without reads between them.
func TestAWriteRemovesEveryAncestorOfWhatItsContextSaw(t *testing.T) {
	for _, readsBetween := range []bool{false, true} {
		york, leeds, crewe := newDepot(t, 1), newDepot(t, 2), newDepot(t, 3)
		seen := york.put(wagon, "first", causal.Context{})
		crewe.replay(york)
		seen = york.put(wagon, "second", seen)
		leeds.replay(york)
		derby := newDepot(t, 4)
		for _, value := range []string{"third", "fourth"} {
			seen = derby.put(wagon, value, seen)
			if leeds.deliver(derby.lastBatch()); readsBetween {
				leeds.get(wagon)
			}
		}
		must(t, leeds.store.Flush(leeds.ctx))
		crewe.put(wagon, "fifth", leeds.get(wagon).Context)
		crewe.want(wagon, "fifth")
	}
}
