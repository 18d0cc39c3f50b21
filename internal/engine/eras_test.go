package engine_test

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
)

func TestARetryGetsTheFirstAnswerForTenMinutesAndAcrossACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		time.Sleep(engine.IdempotencyLife - time.Second) // the worst moment: just before an era ends
		request := kv.Request{Ops: []kv.Op{{Key: Wagon, Value: []byte("x"), Context: d.Put(Wagon, "old", causal.Context{})}}, IdempotencyKey: "once"}
		first, _, err := d.Write(t.Context(), request)
		Must(t, err)
		retry := func() []kv.Result {
			results, _, err := d.Write(t.Context(), request)
			Must(t, err)
			return results
		}

		time.Sleep(engine.IdempotencyLife - time.Second)
		if again := retry(); !reflect.DeepEqual(again, first) {
			t.Fatalf("the retry got %v, and the first %v", again, first)
		}
		d = d.Crash()
		if again := retry(); !reflect.DeepEqual(again, first) {
			t.Fatalf("after a crash the retry got %v, and the first %v", again, first)
		}
		d.Want(Wagon, "x")
		_, _, err = d.Write(t.Context(), kv.Request{Ops: request.Ops, IdempotencyKey: "once", Fingerprint: [16]byte{1}})
		WantError(t, "another request with the same key", err, kv.ErrIdempotencyMismatch)

		time.Sleep(3 * engine.IdempotencyLife)
		retry()
		d.Want(Wagon, "x", "x") // idempotency records are not kept for ever
	})
}

// A pause shows as one round that is very late. A retry may have waited in a socket all that while.
func TestAPauseCutsNoIdempotencyRecordsLifeShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, request := NewDepot(t, 1, func(o *replica.Options) { o.Round = 24 * time.Hour }), Named("once", Wagon)
		synctest.Wait()
		d.Opts.Round = time.Second // housekeeping sleeps on, and the test takes its place
		run := func(span time.Duration) {
			for range span / time.Second {
				time.Sleep(time.Second)
				d.Maintain()
			}
		}
		run(engine.IdempotencyLife - time.Second)
		first := d.Send(request)
		run(5 * time.Second) // its era ends
		time.Sleep(time.Hour)
		run(engine.IdempotencyLife / 2)
		if again := d.Send(request); !reflect.DeepEqual(again, first) {
			t.Fatalf("the retry got %v, and the first %v", again, first)
		}
		run(engine.IdempotencyLife / 2)
		if reflect.DeepEqual(d.Send(request), first) {
			t.Error("the record is still kept")
		}
	})
}

func TestNoRoundIsSoLongThatAPauseInItEndsAnEra(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, request := NewDepot(t, 1, func(o *replica.Options) { o.Round = 24 * time.Hour }), Named("once", Wagon)
		synctest.Wait()
		first := d.Send(request)
		for range 2 {
			time.Sleep(time.Hour)
			d.Maintain()
		}
		if again := d.Send(request); !reflect.DeepEqual(again, first) {
			t.Fatalf("the retry got %v, and the first %v", again, first)
		}
	})
}

func TestDoubtEndsAndIdempotencyRecordsExpireThoughTheReplicaKeepsRestarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, request := NewDepot(t, 1), Named("once", Wagon)
		first := d.Send(request)
		d.Store().Idempotency.Doubt()
		Must(t, d.Store().Flush(d.Context()))
		for range 10 {
			time.Sleep(engine.IdempotencyLife / 2)
			d = d.Crash()
		}
		if kept := reflect.DeepEqual(d.Send(request), first); kept || d.RetriesInDoubt() {
			t.Errorf("after five times its life the record is kept: %v, and in doubt: %v", kept, d.RetriesInDoubt())
		}
	})
}

// Each run is shorter than the longest gap between two notes of the era's age, and the write comes at every age.
func TestRestartsCutNoIdempotencyRecordsLifeShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const run = 50 * time.Second
		d, firsts := NewDepot(t, 1, func(o *replica.Options) { o.Round = 5 * time.Second }), map[int][]kv.Result{}
		for i := range 60 {
			firsts[i] = d.Send(Named(fmt.Sprint(i), Wagon))
			time.Sleep(run)
			d = d.Crash()
			if old := i + 1 - int(engine.IdempotencyLife/run); old >= 0 && !reflect.DeepEqual(d.Send(Named(fmt.Sprint(old), Wagon)), firsts[old]) {
				t.Fatalf("write %d is forgotten within its life", old)
			}
		}
		if reflect.DeepEqual(d.Send(Named("0", Wagon)), firsts[0]) {
			t.Error("the first record is still kept")
		}
	})
}

func TestAStartFindsTheIdempotencyRecordsOfTheEraBefore(t *testing.T) {
	d := NewDepot(t, 1)
	request := kv.Request{Ops: []kv.Op{{Key: Wagon, Value: []byte("x")}}, IdempotencyKey: "once"}
	_, _, err := d.Write(t.Context(), request)
	d.BeginEra()
	Must(t, errors.Join(err, d.Store().Flush(d.Context())))
	d = d.Crash()
	_, _, err = d.Write(t.Context(), request)
	Must(t, err)
	d.Want(Wagon, "x")
}
