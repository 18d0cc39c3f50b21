package kv_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
)

// Each patch keeps one small field alive, and with it a photo that has been replaced.
func TestAReplicaThatNeverReadsADocumentStillDropsWhatWasReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, other := NewDepot(t, 1), NewDepot(t, 2)
		photo := make([]byte, 50_000)
		var seen causal.Context
		for i := range 150 {
			rand.Read(photo)
			seen = writer.Patch(fmt.Sprintf(`{"log":{"%d":1},"photo":"%x"}`, i, photo), seen)
			other.MustDeliver(writer.LastBatch())
			synctest.Wait()
		}
		stored, err := other.Store().Read(WorldDocument)
		Must(t, err)
		defer stored.Close()
		record, err := stored.Whole()
		Must(t, err)
		if bytes := PatchBytes(record); bytes > 5<<20 {
			t.Errorf("a document of 100 kB takes %d bytes, of the 15 MB that were written", bytes)
		}
		if got, want := other.MustGet(WorldDocument).Document.JSON, writer.MustGet(WorldDocument).Document.JSON; string(got) != string(want) {
			t.Errorf("collapsed, it is %.100s", got)
		}
	})
}

func TestABatchOfManyDocumentsIsDraftedWhileOtherKeysAreWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		defer d.Stop()
		const documents = 5
		var ops []kv.Op
		for i := range documents {
			ops = append(ops, kv.Op{Key: fmt.Sprint(document.Prefix, i), Value: Sprawl(0, 1500, `{"$inc":1}`)})
		}
		d.MustWrite(ops...)
		Must(t, d.KV().LockKey(d.Context(), kv.LongKey)) // as while another such batch is being drafted
		var writer sync.WaitGroup
		writer.Go(func() { d.MustWrite(ops...) })
		synctest.Wait()
		if other := d.Put("other", "v", causal.Context{}); other.Mark.Dot.Counter != documents+1 {
			t.Errorf("a write of another key came after the batch, as %s", other.Mark.Dot)
		}
		d.KV().UnlockKey(kv.LongKey)
		writer.Wait()
		if got := d.MustGet(ops[documents-1].Key).Document.JSON; strings.Count(string(got), ":2") != 1500 {
			t.Errorf("the last document ends %s", got[len(got)-40:])
		}
	})
}

func TestAPatchDoesNotUseAMergeThatAnEditHasOvertaken(t *testing.T) {
	d, peer := NewDepot(t, 1), NewDepot(t, 2)
	d.MustGet(WorldDocument)
	peer.MustWrite(kv.Op{Key: WorldDocument, Value: []byte(`{"a":1}`)})
	d.Replay(peer)
	_, _, err := d.Write(d.Context(), kv.Request{Ops: []kv.Op{{Key: WorldDocument, Value: []byte(`{"a":2}`), Blind: true}}})
	WantError(t, "a patch with no context", err, document.ErrContextRequired)
}

// Its dots take the record past what is stored whole, while its patches are still small. A read notes its shape, and a collapse then makes it wide.
func TestAPatchIsAnsweredThoughItsRecordBecameWideAfterARead(t *testing.T) {
	d := NewDepot(t, 1, func(o *replica.Options) { o.Memory = 256 << 20 })
	for i := range 680 {
		op := kv.Op{Key: WorldDocument, Value: fmt.Appendf(nil, `{"%d":{"a":1,"b":2,"c":3,"d":4,"e":5}}`, i), Context: d.MustGet(WorldDocument).Context}
		Must(t, d.Collapse(WorldDocument))                           // as the background may at any time
		ctx, cancel := context.WithTimeout(d.Context(), time.Minute) // which only ends one that spins
		_, _, err := d.Write(ctx, kv.Request{Ops: []kv.Op{op}})
		if cancel(); err != nil {
			t.Fatalf("patch %d: %v", i+1, err)
		}
	}
}

func TestADeleteReplacesThousandsOfCountersUnderALongPath(t *testing.T) {
	d, peer := NewDepot(t, 1), NewDepot(t, 2)
	peer.MustWrite(kv.Op{Key: WorldDocument, Value: Sprawl(0, 4000, `{"$inc":7}`)})
	d.Replay(peer)
	req := kv.Request{Ops: []kv.Op{{Key: WorldDocument, Delete: true, Context: d.MustGet(WorldDocument).Context}}, IdempotencyKey: "once"}
	for range 2 {
		if results, _, err := d.Write(d.Context(), req); err != nil || len(results) != 1 {
			t.Fatalf("it has %d results (%v)", len(results), err)
		}
	}
	if d = d.Crash(); d.MustGet(WorldDocument).Exists() {
		t.Fatal("it is still there")
	}
	peer.MustWrite(kv.Op{Key: WorldDocument, Value: Sprawl(0, 4000, `{"$inc":1}`)})
	peer.Replay(d)
	if got := string(peer.MustGet(WorldDocument).Document.JSON); strings.Count(got, ":1") != 4000 {
		t.Errorf("beside an increment of each, it ends %s", got[len(got)-40:])
	}
}

func TestARunningSumGoesOnPast64Bits(t *testing.T) {
	d := NewDepot(t, 1)
	for range 3 {
		d.MustWrite(kv.Op{Key: WorldDocument, Value: []byte(`{"n":{"$inc":9223372036854775807}}`), WriteOnly: true})
	}
	d = d.Crash()
	if wantDocument(d, `{"n":27670116110564327421}`); len(d.MustGet(WorldDocument).Context.Counts) != 1 {
		t.Errorf("it has %d sums", len(d.MustGet(WorldDocument).Context.Counts))
	}
}

// A context of a few bytes stands for a ban at every path, or for thousands of siblings.
func TestASmallRequestCannotMakeABatchThatNoLinkCarries(t *testing.T) {
	away := NewDepot(t, 2)
	for name, op := range map[string]func(d *Depot, i int) kv.Op{
		"patches that ban": func(_ *Depot, i int) kv.Op {
			key := fmt.Sprint(document.Prefix, i)
			return kv.Op{Key: key, Value: Sprawl(0, 500, "null"), Context: away.Put(key, `{"a":1}`, causal.Context{})}
		},
		"puts over siblings": func(d *Depot, i int) kv.Op {
			key, origin := fmt.Sprint(i), causal.NewOrigin(3, uint64(i))
			crowd := causal.Batch{First: causal.Dot{Origin: origin, Counter: 1}, Edits: slices.Repeat([]causal.Edit{{Key: key}}, causal.DropsMax)}
			d.MustDeliver(crowd.Append(nil))
			return kv.Op{Key: key, Context: causal.Context{Seen: causal.DotSet{causal.UpTo(crowd.Last())}}}
		},
	} {
		d := NewDepot(t, 1, Roomy)
		var ops []kv.Op
		for i := range 110 {
			ops = append(ops, op(d, i))
		}
		_, _, err := d.Write(d.Context(), kv.Request{Ops: ops})
		if err == nil {
			t.Fatalf("%s made a batch of %d bytes", name, len(d.LastBatch()))
		}
		WantError(t, name, err, document.ErrTooLarge)
		d.MustWrite(ops[:5]...)
	}
}

func wantDocument(d *Depot, want string) {
	d.T.Helper()
	if got := string(d.MustGet(WorldDocument).Document.JSON); got != want {
		d.T.Fatalf("the document is %.200s, want %s", got, want)
	}
}
