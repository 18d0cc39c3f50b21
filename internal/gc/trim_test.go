package gc_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/transfer"
)

func TestTombstonesGoOnceStableAndNoSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const deleted = 3*engine.TrimBatch + 10
		d := NewDepot(t, 1)
		for i := range deleted {
			d.Delete(fmt.Sprint(i))
		}
		d.Put("0", "back again", causal.Context{})

		Must(t, d.RaiseWatermark(t.Context(), causal.Clock{d.Origin(): deleted - 10, 99: 1}))
		if d.Records() != 11 || d.Tombstones() != 10 || d.Watermark()[99] != 0 {
			t.Fatalf("%d records, %d tombstones, watermark %v", d.Records(), d.Tombstones(), d.Watermark())
		}
		d = d.Crash()
		if d.Stabilise(); d.Records() != 1 || d.Tombstones() != 0 {
			t.Fatalf("%d records and %d tombstones are left", d.Records(), d.Tombstones())
		}
		d.Want("0", "back again")
	})
}

// A peer tells its watermark once, and its reports then leave that out, so nothing would bring it again.
func TestAWatermarkThatCannotBeRaisedNowIsRaisedByTheNextCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		d.Delete("gone")
		d.HoldWriters()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second) // as a full disk ends the wait
		defer cancel()
		err := d.RaiseWatermark(ctx, d.Clock())
		if d.ReleaseWriters(); err == nil {
			t.Fatal("it was raised without the write lock")
		}

		Must(t, d.RaiseWatermark(t.Context(), causal.Clock{}))
		if d.Records() != 0 || !d.Watermark().CoversAll(d.Clock()) {
			t.Fatalf("%d records are left, and the watermark is %v", d.Records(), d.Watermark())
		}
	})
}

func TestTombstonesThatCameByATransferGoToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, sender := NewDepot(t, 1), NewDepot(t, 2)
		sender.Put("trimmed there", "x", causal.Context{})
		d.Replay(sender)
		sender.Delete("trimmed there")
		sender.Stabilise()
		sender.Delete("still there")
		sender.Records()

		if d.Transfer(sender); d.Records() != 1 {
			t.Fatalf("%d records, want only the unstable tombstone", d.Records())
		}
		if d.Stabilise(); d.Records() != 0 || d.Tombstones() != 0 {
			t.Fatalf("%d records and %d tombstones are left", d.Records(), d.Tombstones())
		}
	})
}

func TestAFailedInstallLeavesNoTombstonesQueuedAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		before, d, after := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)
		d.Delete("own")
		before.Delete("delivered")
		d.Replay(before)
		before.Delete("never lands")
		after.Delete("nor this")
		for _, sender := range []*Depot{before, after} {
			incoming, parts := d.Ask(sender)
			Must(t, incoming.Add(parts[0]))
			Must(t, queueTombstonesOf(sender, d))
			Must(t, d.Store().Flush(d.Context()))
			Must(t, incoming.Discard())
		}

		if d = d.Crash(); d.Tombstones() != 2 {
			t.Fatalf("%d tombstones, want the 2 that were delivered", d.Tombstones())
		}
		if d.Stabilise(); d.Records() != 0 || d.Tombstones() != 0 {
			t.Fatalf("%d records and %d tombstones are left", d.Records(), d.Tombstones())
		}
	})
}

func TestAnInstallThatFailsTakesBackItsTombstones(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, sender := NewDepot(t, 1), NewDepot(t, 2)
		d.Delete("own")
		sender.Delete("never lands")
		incoming, parts := d.Ask(sender)
		Must(t, incoming.Add(parts[0]))
		incoming.Chunks++ // so the queue of the second cannot be read
		WantError(t, "the install", incoming.Install(d.Context()), fs.ErrNotExist)
		if Must(t, incoming.Discard()); d.Tombstones() != 1 {
			t.Fatalf("%d tombstones, want only its own", d.Tombstones())
		}
	})
}

func TestAResumedDeltaHasTombstonesQueuedOnlyIfItIsInstalled(t *testing.T) {
	for want, end := range []func(*transfer.IncomingDelta) error{(*transfer.IncomingDelta).Discard, func(s *transfer.IncomingDelta) error { return s.Install(context.Background()) }} {
		synctest.Test(t, func(t *testing.T) {
			d, sender := NewDepot(t, 1), NewDepot(t, 2)
			sender.Delete(Wagon)
			incoming, parts := d.Ask(sender)
			Must(t, errors.Join(incoming.Add(parts[0]), queueTombstonesOf(sender, d), d.Store().Flush(d.Context())))
			d = d.Crash()
			if Must(t, end(d.Transfers().Incoming())); d.Tombstones() != want {
				t.Fatalf("%d tombstones, want %d", d.Tombstones(), want)
			}
		})
	}
}

// longChain reports whether a read of the key still has many operands to fold.
// The trimmer is kept busy, so that the store's complaint stays in its queue.
func longChain(d *Depot, key string) bool {
	d.T.Helper()
	synctest.Wait()
	d.HoldWriters()
	defer d.ReleaseWriters()
	d.Garbage().CollapseSoon("another key")
	synctest.Wait()
	d.MustGet(key)
	return len(d.Garbage().ToCollapse()) > 0
}

func TestAHotKeysChainOfChangesIsCut(t *testing.T) {
	for _, staging := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			d, peer := NewDepot(t, 1), NewDepot(t, 2)
			var seen causal.Context
			for i := range 200 {
				seen = peer.Put(Wagon, fmt.Sprint(i), seen)
			}
			d.Replay(peer)
			if staging {
				d.Ask(peer)
			}

			if !longChain(d, Wagon) {
				t.Fatal("200 blind changes made no chain")
			}
			if longChain(d, Wagon) {
				t.Error("the chain is as long after a read as before")
			}
			d.Want(Wagon, "199")
		})
	}
}

func metadataBytes(d *Depot) int {
	record, err := d.Store().Get(Wagon)
	Must(d.T, err)
	return len(record.Change().Append(nil))
}

// editInTurn gives d so many edits of a record, each over the one before, which the members make in turn.
func editInTurn(d *Depot, members, edits causal.MemberID) {
	var replaces []causal.Awaited
	for turn := range edits {
		dot := causal.Dot{Origin: causal.NewOrigin(turn%members+1, 1), Counter: 1 + uint64(turn/members)}
		stamp := 1<<40 + int64(turn)
		d.MustDeliver(causal.Batch{First: dot, Time: stamp, Edits: []causal.Edit{{Key: Wagon, Awaits: replaces}}}.Append(nil))
		replaces = []causal.Awaited{{Dot: dot, Effect: causal.Drops, Stamp: stamp}}
	}
}

// Every member edits the record in turn, each from a run of its own, and the edits become stable.
func TestARecordStoresTheSameMetadataWithSixMembersAndSixHundred(t *testing.T) {
	metadata := func(members causal.MemberID) int {
		d := NewDepot(t, causal.MaxMemberID)
		editInTurn(d, members, members)
		d.Stabilise()
		Must(t, d.Store().Compact(d.Context()))
		return metadataBytes(d)
	}
	few, many := metadata(6), metadata(600)
	if t.Logf("%d bytes with 6 members, and %d with 600", few, many); few != many || many > 21 {
		t.Fail()
	}
}

func TestAnUnstableRecordsMetadataFollowsItsLastEditsAndNotTheMembers(t *testing.T) {
	metadata := func(members causal.MemberID) int {
		d := NewDepot(t, causal.MaxMemberID, func(o *replica.Options) { o.GoneMax = 4 })
		editInTurn(d, members, 600)
		Must(t, d.Store().Compact(d.Context()))
		return metadataBytes(d)
	}
	if few, many := metadata(6), metadata(600); few != many || many > 22+11*4 {
		t.Errorf("%d bytes with 6 members, and %d with 600", few, many)
	}
}

// Crewe has only the first value, and Leeds has had them all, with or without reads between them.
func TestAWriteRemovesEveryAncestorOfWhatItsContextSaw(t *testing.T) {
	for _, readsBetween := range []bool{false, true} {
		york, leeds, crewe := NewDepot(t, 1), NewDepot(t, 2), NewDepot(t, 3)
		seen := york.Put(Wagon, "first", causal.Context{})
		crewe.Replay(york)
		seen = york.Put(Wagon, "second", seen)
		leeds.Replay(york)
		derby := NewDepot(t, 4)
		for _, value := range []string{"third", "fourth"} {
			seen = derby.Put(Wagon, value, seen)
			if leeds.MustDeliver(derby.LastBatch()); readsBetween {
				leeds.MustGet(Wagon)
			}
		}
		Must(t, leeds.Store().Flush(leeds.Context()))
		crewe.Put(Wagon, "fifth", leeds.MustGet(Wagon).Context)
		crewe.Want(Wagon, "fifth")
	}
}

// queueTombstonesOf takes the first step of installing a sender's state delta.
func queueTombstonesOf(sender, d *Depot) error {
	queued, err := sender.Store().Queue(d.Clock(), sender.Clock(), engine.TrimBatch)
	if len(queued) == 0 {
		d.T.Fatal("the delta has no tombstones")
	}
	return errors.Join(err, d.Garbage().Enqueue(d.Context(), queued))
}
