package engine_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/store"
)

// This file and subscribe_test.go hold the engine to what its exported calls promise.

// A bare engine has no package on top of it, and no background work.
type bare struct {
	*engine.Engine
	t     *testing.T
	files *disktest.Disk
}

func openBare(t *testing.T, member causal.MemberID, files *disktest.Disk) bare {
	t.Helper()
	eng, err := engine.Open(engine.Options{
		FS: files, Dir: "/data", Member: member, LogLimit: 8 << 20, Memory: 2 << 20, Round: time.Second, OnFailure: func(error) {},
	})
	Must(t, err)
	b := bare{eng, t, files}
	t.Cleanup(b.stop)
	Must(t, eng.Recover(engine.Hooks{}))
	Must(t, eng.Begin())
	return b
}

func (b bare) stop() {
	if b.Context().Err() == nil {
		_ = b.Close()
	}
}

func (b bare) crash() bare {
	files := b.files.Crash(0, 0)
	b.stop()
	return openBare(b.t, b.Options().Member, files)
}

// adding is a write that adds an empty version to each key.
func adding(keys ...string) engine.Write {
	return engine.Write{Key: keys[0], Draft: func(causal.Dot, *causal.Frontier) (*causal.Batch, error) {
		var b causal.Batch
		for _, key := range keys {
			b.Edits = append(b.Edits, causal.Edit{Key: key})
		}
		return &b, nil
	}}
}

// write returns the batch as it was logged.
func (b bare) write(w engine.Write) []byte {
	b.t.Helper()
	position, err := b.Write(b.Context(), w)
	Must(b.t, err)
	entries, err := b.Log().From(position).Next()
	Must(b.t, err)
	return entries[0].Batch
}

func (b bare) sync() { Must(b.t, b.Log().Sync(b.Context(), b.Log().Head())) }

func (b bare) wantVersions(key string, want int) {
	b.t.Helper()
	record, err := b.Store().Get(key)
	if Must(b.t, err); len(record.Versions) != want {
		b.t.Fatalf("%s has %d versions, want %d", key, len(record.Versions), want)
	}
}

func (b bare) wantTally(delivered, duplicates int, batches ...[]byte) {
	b.t.Helper()
	tally, err := b.Deliver(b.Context(), batches)
	if Must(b.t, err); tally.Delivered != delivered || tally.Duplicates != duplicates {
		b.t.Fatalf("the tally is %+v, want %d delivered and %d duplicates", tally, delivered, duplicates)
	}
}

func TestEachDraftSeesEveryEarlierWriteAndGetsTheNextDot(t *testing.T) {
	const writers, each = 8, 25
	b := openBare(t, 1, disktest.New())
	w := adding(Wagon)
	add := w.Draft
	w.Draft = func(first causal.Dot, f *causal.Frontier) (*causal.Batch, error) {
		record, err := b.Store().Get(Wagon)
		if made := first.Counter - 1; err != nil || uint64(len(record.Versions)) != made || f.Last(first.Origin) != made {
			t.Errorf("the draft of %s saw %d versions and the clock %v (%v)", first, len(record.Versions), f.Clock, err)
		}
		return add(first, f)
	}
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			for range each {
				b.write(w)
			}
		})
	}
	all.Wait()
	b.sync()
	b.crash().wantVersions(Wagon, writers*each)
}

func TestAWriteThatIsNotMadeLeavesNoTrace(t *testing.T) {
	b, refused := openBare(t, 1, disktest.New()), errors.New("refused")
	drafting := func(batch *causal.Batch, err error) engine.Write {
		return engine.Write{Draft: func(causal.Dot, *causal.Frontier) (*causal.Batch, error) { return batch, err }}
	}
	retry, late := adding(Wagon), adding(Wagon)
	retry.Retried = func() (bool, error) { return true, nil }
	late.Arrived.Hidden++
	huge := envelope.NewCodec(nil).Append(nil, make([]byte, 2*envelope.BytesMax), nil)
	for name, c := range map[string]struct {
		write engine.Write
		fails bool
	}{
		"a draft that declines":         {drafting(nil, nil), false},
		"a draft that fails":            {drafting(&causal.Batch{Edits: []causal.Edit{{Key: Wagon}}}, refused), true},
		"a retry":                       {retry, false},
		"a request from before a gap":   {late, true},
		"a value that peers would drop": {drafting(&causal.Batch{Edits: []causal.Edit{{Key: Wagon, Value: huge}}}, nil), true},
	} {
		if _, err := b.Write(b.Context(), c.write); (err != nil) != c.fails || b.Log().Head() != 0 || len(b.Clock()) != 0 {
			t.Fatalf("%s gives %v, and leaves the log at %d and the clock at %v", name, err, b.Log().Head(), b.Clock())
		}
	}
	Must(t, b.StopWrites(b.Context()))
	_, err := b.Write(b.Context(), adding(Wagon))
	WantError(t, "a write while leaving", err, engine.ErrLeaving)
	_, err = b.Write(b.Context(), retry)
	WantError(t, "a retry while leaving", err, nil)
	b.wantVersions(Wagon, 0)
}

func TestANoteIsDurableExactlyIfItsWriteIs(t *testing.T) {
	b := openBare(t, 1, disktest.New())
	for _, id := range []string{"synced", "unsynced"} {
		b.sync()
		w := adding(id)
		w.Note = func(head causal.Head) []byte { return head.Append(codec.AppendBytes(nil, id)) }
		b.write(w)
	}
	b = b.crash()
	b.wantVersions("synced", 1)
	for _, id := range []string{"synced", "unsynced"} {
		note, err := b.IdempotencyRecord(id)
		Must(t, err)
		b.wantVersions(id, min(len(note), 1))
	}
}

func TestABatchIsDeliveredOnceAndOnlyAfterWhatItNeeds(t *testing.T) {
	york, leeds, b := openBare(t, 1, disktest.New()), openBare(t, 2, disktest.New()), openBare(t, 3, disktest.New())
	first, second := york.write(adding("a", "b")), york.write(adding("c"))
	dependent := leeds.write(engine.Write{Draft: func(causal.Dot, *causal.Frontier) (*causal.Batch, error) {
		return &causal.Batch{Needs: causal.Dot{Origin: york.Origin(), Counter: 2}, Edits: []causal.Edit{{Key: "d"}}}, nil
	}})

	b.wantTally(0, 0, second, dependent)
	if waits := b.Waits(); len(waits) != 1 || waits[0].Origin != leeds.Origin() {
		t.Fatalf("it waits for %v", waits)
	}
	if _, err := b.Deliver(b.Context(), [][]byte{first, first[:len(first)-1]}); err == nil || len(b.Clock()) > 0 {
		t.Fatalf("a frame with a malformed batch gives %v, and the clock %v", err, b.Clock())
	}
	b.wantTally(3, 0, first)
	b.wantTally(1, 3, first, second, dependent)
	for _, key := range []string{"a", "b", "c", "d"} {
		b.wantVersions(key, 1)
	}
}

// stage returns a state delta of one key, as the sender has it.
func (b bare) stage(sender bare, key string) engine.Staged {
	record, err := sender.Store().Get(key)
	Must(b.t, err)
	table, err := store.NewTableOn(b.Volume(), b.Path("delta.sst"))
	Must(b.t, err)
	Must(b.t, errors.Join(table.Change(key, record.Change()), table.Close()))
	return engine.Staged{
		Tables: []string{b.Path("delta.sst")}, Scratch: b.Path("scratch"), Tombstones: func(func([]store.Queued, error) bool) {},
		Sender: sender.Store().Progress(), Covered: sender.Clock(),
	}
}

func TestAnInstallBringsRecordsAndClockTogetherWhileItsEditsAreHeldBack(t *testing.T) {
	sender, b := openBare(t, 1, disktest.New()), openBare(t, 2, disktest.New())
	first := sender.write(adding(Wagon))
	_, err := b.BeginStaging(b.Context())
	Must(t, err)
	_, err = b.BeginStaging(b.Context())
	WantError(t, "a second state delta", err, engine.ErrStaging)
	_, err = b.HoldBack(b.Context(), sender.Clock())
	Must(t, err)
	if tally, err := b.Deliver(b.Context(), [][]byte{first}); err != nil || tally != (engine.Tally{Dropped: 1, Last: tally.Last}) {
		t.Fatalf("an edit that the state delta brings: %+v, %v", tally, err)
	}
	staged := b.stage(sender, Wagon)
	b.write(adding(Wagon))
	before := b.Moment()

	if Must(t, b.Install(b.Context(), staged)); b.UnchangedSince(Wagon, before) {
		t.Error("a read from before the install still counts as current")
	}
	b = b.crash()
	b.wantVersions(Wagon, 2)
	b.wantTally(1, 1, first, sender.write(adding(Wagon)))
}

func TestTheWatermarkNeverFallsOrPassesTheClock(t *testing.T) {
	b := openBare(t, 1, disktest.New())
	b.write(adding("a", "b", "c"))
	for _, told := range []causal.Clock{{b.Origin(): 2}, {b.Origin(): 1}, {b.Origin(): 4, causal.NewOrigin(2, 1): 1}} {
		if Must(t, b.RaiseWatermark(b.Context(), told)); !maps.Equal(b.Watermark(), causal.Clock{b.Origin(): 2}) {
			t.Fatalf("after %v the watermark is %v", told, b.Watermark())
		}
	}
}

func TestABrokenInvariantStopsTheEngineBeforeAnythingChanges(t *testing.T) {
	b := openBare(t, 1, disktest.New())
	b.write(adding(Wagon))
	for want, breach := range map[string]func(){
		"past its watermark":  func() { b.Garbage().Trim([]store.Queued{{Dot: b.Clock().Dots()[0], Key: Wagon}}) },
		"has not been staged": func() { _ = b.Install(b.Context(), b.stage(b, Wagon)) },
	} {
		func() {
			defer func() {
				if said := fmt.Sprint(recover()); !strings.Contains(said, want) {
					t.Errorf("it said %q, want %q", said, want)
				}
			}()
			breach()
		}()
	}
	b.wantVersions(Wagon, 1)
}

func TestEveryCallOfAClosedEngineSaysSo(t *testing.T) {
	b, ctx := openBare(t, 1, disktest.New()), t.Context()
	s, err := b.Subscribe(ctx, engine.Position{})
	Must(t, err)
	waiting := make(chan error)
	go func() { waiting <- s.Await(ctx) }()
	b.stop()
	errorOf := func(_ any, err error) error { return err }
	for name, err := range map[string]error{
		"Await":        <-waiting,
		"Next":         errorOf(s.Next()),
		"Checkpoint":   errorOf(s.Checkpoint(ctx)),
		"Subscribe":    errorOf(b.Subscribe(ctx, engine.Position{})),
		"Snapshot":     errorOf(b.Snapshot(ctx, "")),
		"Write":        errorOf(b.Write(ctx, adding(Wagon))),
		"Deliver":      errorOf(b.Deliver(ctx, nil)),
		"BeginStaging": errorOf(b.BeginStaging(ctx)),
		"UpdateTables": b.UpdateTables(ctx, nil),
	} {
		WantError(t, name, err, engine.ErrClosed)
	}
}

func TestASnapshotIsDurableAndItsSubscriptionHasExactlyTheRest(t *testing.T) {
	const writes = 2000
	b := openBare(t, 1, disktest.New())
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for i := range writes {
			b.write(adding(Numbered(i)))
		}
	})
	for shown := 0; shown < writes; {
		snapshot, err := b.Snapshot(b.Context(), "")
		Must(t, err)
		for shown = 0; snapshot.Valid(); snapshot.Next() {
			shown++
		}
		Must(t, snapshot.Close())
		if n := uint64(shown); snapshot.At.Position != n || snapshot.Frontier.Last(b.Origin()) != n || b.Log().Synced() < n {
			t.Fatalf("it shows %d records at %+v, with the clock %v and %d synced", n, snapshot.At, snapshot.Frontier.Clock, b.Log().Synced())
		}
		if shown < writes {
			s, err := b.Subscribe(b.Context(), snapshot.At)
			Must(t, err)
			Must(t, s.Await(b.Context()))
			events, err := s.Next()
			if Must(t, err); !bytes.Contains(events[0].Batch, []byte(Numbered(shown))) {
				t.Fatalf("after %d records the first event is %+v", shown, events[0])
			}
		}
	}
}
