package kv_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/wal"
)

// The log is so small that the work also flushes the store and drops segments.
func TestAPowerCutAtAnyPointKeepsBatchesWholeAndRetriesHarmless(t *testing.T) {
	t.Parallel()
	const batches = 8
	request := func(n uint64) kv.Request {
		value := bytes.Repeat([]byte{byte(n)}, 3)
		return kv.Request{IdempotencyKey: fmt.Sprint(n), Ops: []kv.Op{{Key: "a", Value: value}, {Key: "b", Value: value}, {Key: "padding", Value: Noise(2000)}}}
	}
	d := NewDepot(t, 1, SmallLog)
	var acknowledged atomic.Uint64
	for _, cut := range d.Files.CutEverywhere(&acknowledged, func() {
		for n := range uint64(batches) {
			_, _, err := d.Write(t.Context(), request(n))
			Must(t, err)
			acknowledged.Add(1)
		}
	}) {
		d := d.On(cut.Disk)
		if a, b := len(d.MustGet("a").Siblings), len(d.MustGet("b").Siblings); a != b || a < int(cut.Promised) {
			t.Fatalf("cut before %v: of %d acknowledged batches, one key has %d and the other %d", cut.Before, cut.Promised, a, b)
		}
		for n := range min(cut.Promised+1, batches) {
			_, _, err := d.Write(t.Context(), request(n))
			Must(t, err)
		}
		if d = d.Crash(); len(d.MustGet("a").Siblings) != int(min(cut.Promised+1, batches)) {
			t.Fatalf("cut before %v: after retrying %d batches there are %d versions", cut.Before, cut.Promised+1, len(d.MustGet("a").Siblings))
		}
		d.Stop()
	}
}

func TestEveryStartTakesAFreshOrigin(t *testing.T) {
	d := NewDepot(t, 1)
	before := d.Files.Crash(0, 0)
	first := d.Put(Wagon, "x", causal.Context{}).Mark.Dot
	if again := d.On(before).Put(Wagon, "y", causal.Context{}).Mark.Dot; again == first || again.Origin.Member() != 1 {
		t.Errorf("a rolled-back disk made %s after %s", again, first)
	}
}

func TestOnlyALocalWriteThatResolvesNothingMeetsTheSiblingLimit(t *testing.T) {
	d, peer := NewDepot(t, 1, func(o *replica.Options) { o.MaxSiblings = 2 }), NewDepot(t, 2)
	sawA := d.Put(Wagon, "a", causal.Context{})
	d.Put(Wagon, "b", causal.Context{})

	_, _, err := d.Write(t.Context(), kv.Request{Ops: []kv.Op{{Key: "innocent"}, {Key: Wagon, Value: []byte("c")}}})
	WantError(t, "a third sibling", err, kv.ErrTooManySiblings)
	d.Want("innocent")

	peer.Put(Wagon, "remote", causal.Context{})
	d.Replay(peer)
	d.Put(Wagon, "a2", sawA)
	d.Want(Wagon, "a2", "b", "remote")
	_, _, err = d.Write(t.Context(), kv.Request{Ops: []kv.Op{{Key: Wagon, Context: sawA}}})
	WantError(t, "a context that is out of date", err, kv.ErrTooManySiblings)
}

func TestAWriteKeepsItsAncestorsAcrossACrash(t *testing.T) {
	cutOff, next := NewDepot(t, 1), NewDepot(t, 2)
	ctx := next.Put(Wagon, "w", causal.Context{})
	cutOff.Replay(next)
	cutOff.Put(Wagon, "y", cutOff.Put(Wagon, "x", ctx))

	next.Put(Wagon, "z", cutOff.Crash().MustGet(Wagon).Context)
	next.Want(Wagon, "z")
}

func TestNothingIsAcknowledgedShownOrReportedBeforeItIsOnTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := NewDepot(t, 1), NewDepot(t, 2)
		peer.Put("relayed", "x", causal.Context{})
		slow := make(chan struct{})
		d.Files.Before(func(op errorfs.Op) error {
			if IsLogSync(op) {
				<-slow
			}
			return nil
		})
		defer close(slow)
		d.Replay(peer)

		for what, call := range map[string]func(context.Context) error{
			"a write": func(ctx context.Context) error {
				_, _, err := d.Write(ctx, kv.Request{Ops: []kv.Op{{Key: Wagon}}})
				return err
			},
			"a read":   func(ctx context.Context) error { _, _, err := d.Get(ctx, "relayed"); return err },
			"a scan":   func(ctx context.Context) error { _, _, err := d.Scan(ctx, kv.Query{}); return err },
			"a watch":  func(ctx context.Context) error { _, _, err := d.Watch(ctx, "", engine.Session{}); return err },
			"a report": func(ctx context.Context) error { _, err := d.DurableClock(ctx); return err },
			"a flush":  func(ctx context.Context) error { return d.Store().Flush(ctx) },
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			if call(ctx) == nil {
				t.Errorf("%s did not wait for the log's sync", what)
			}
			cancel()
		}
	})
}

func TestATagDoesNotMatchAnotherEditUnderTheSameDot(t *testing.T) {
	here, there := NewDepot(t, 1), NewDepot(t, 2)
	for i, d := range []*Depot{here, there} {
		d.MustDeliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: 1}, Time: int64(100 + i), Edits: []causal.Edit{{Key: Wagon, Value: []byte{'a' + byte(i)}}}}.Append(nil))
	}
	tag, _ := there.MustGet(Wagon).Tag()
	_, _, err := here.Write(here.Context(), kv.Request{Ops: []kv.Op{{Key: Wagon, Delete: true, If: &kv.Precondition{Exists: true, Tags: []kv.Tag{tag}}}}})
	WantError(t, "a delete of what was never read", err, kv.ErrPreconditionFailed)
}

func TestACrashDoesNotTakeBackTheEditThatARefusalSpokeOf(t *testing.T) {
	d, other := NewDepot(t, 1), NewDepot(t, 2)
	other.Put(Wagon, "booked", causal.Context{})
	d.Replay(other)
	_, _, err := d.Write(d.Context(), kv.Request{Ops: []kv.Op{{Key: Wagon, Value: []byte("mine"), If: &kv.Precondition{}}}})
	WantError(t, "a second booking", err, kv.ErrPreconditionFailed)
	d.Crash().Want(Wagon, "booked")
}

func TestACrashDoesNotTakeBackTheEditThatLeftNoRoomForAPatch(t *testing.T) {
	most := strings.Repeat("x", document.BytesMax*2/3)
	for refusal, patches := range map[error][2]string{
		document.ErrBadPatch: {`{"n":9223372036854775807}`, `{"n":{"$inc":1}}`},
		document.ErrTooLarge: {`{"a":"` + most + `"}`, `{"b":"` + most + `"}`},
	} {
		d, other := NewDepot(t, 1), NewDepot(t, 2)
		other.Patch(patches[0], causal.Context{})
		d.Replay(other)
		_, _, err := d.Write(d.Context(), kv.Request{Ops: []kv.Op{{Key: WorldDocument, Value: []byte(patches[1]), Blind: true}}})
		WantError(t, "the second patch", err, refusal)
		if !d.Crash().MustGet(WorldDocument).Exists() {
			t.Errorf("the document is gone, of which a client was told %q", refusal)
		}
	}
}

func TestACrashDoesNotTakeBackTheEditThatLeftADocumentOneField(t *testing.T) {
	d, other := NewDepot(t, 1), NewDepot(t, 2)
	d.Patch(`{"a":1,"b":2}`, causal.Context{})
	seen := d.MustGet(WorldDocument).Context
	other.Replay(d)
	other.Patch(`{"b":null}`, other.MustGet(WorldDocument).Context)
	d.Replay(other)
	_, _, err := d.Write(d.Context(), kv.Request{Ops: []kv.Op{{Key: WorldDocument, Value: []byte(`{"a":null}`), Context: seen, EditOnly: true}}})
	WantError(t, "removing the last field", err, document.ErrEmptied)
	if doc := d.Crash().MustGet(WorldDocument).Document.JSON; string(doc) != `{"a":1}` {
		t.Errorf("the document is %s, of which a client was told that it had one field", doc)
	}
}

func TestRequestsThatNameOneLargeIdempotencyRecordDoNotEachHoldIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		var counters []string
		for i := range 250 {
			counters = append(counters, fmt.Sprintf(`"%x":{"$inc":1}`, i))
		}
		first := kv.Request{IdempotencyKey: "once"} // its answer has 2.5 MB
		for i := range 10 {
			patch := fmt.Appendf(nil, `{"%s":{%s}}`, strings.Repeat("p", 1000), strings.Join(counters, ","))
			first.Ops = append(first.Ops, kv.Op{Key: fmt.Sprint(WorldDocument, i), Value: patch, Blind: true})
		}
		_, _, err := d.Write(d.Context(), first)
		Must(t, err)

		d.HoldWriters()
		before := LiveHeap()
		var clients sync.WaitGroup
		for range 100 {
			clients.Go(func() {
				_, _, err := d.Write(d.Context(), kv.Request{Ops: []kv.Op{{Key: Wagon}}, IdempotencyKey: "once", Fingerprint: [16]byte{1}})
				if !errors.Is(err, kv.ErrIdempotencyMismatch) {
					t.Errorf("another request under the key: %v", err)
				}
			})
		}
		synctest.Wait()
		if held := LiveHeap() - before; held > 64<<20 {
			t.Errorf("a hundred empty writes hold %d MiB while they wait", held>>20)
		}
		d.ReleaseWriters()
		clients.Wait()
	})
}

// crowded returns a request that adds a version to each of some keys.
func crowded(prefix string, keys int, value string) (req kv.Request) {
	for i := range keys {
		req.Ops = append(req.Ops, kv.Op{Key: fmt.Sprint(prefix, i), Value: []byte(value), Blind: document.IsKey(prefix)})
	}
	return req
}

func TestSmallBatchesDoNotEachHoldTheManyVersionsOfTheirKeys(t *testing.T) {
	for name, c := range map[string]struct {
		prefix   string
		versions int
	}{"values": {Wagon, 100}, "documents": {WorldDocument, 20}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const keys, waiting = 100, 40
				d := NewDepot(t, 1)
				for i := range c.versions {
					_, _, err := d.Write(d.Context(), crowded(c.prefix, keys, fmt.Sprintf(`{"%d":1}`, i)))
					Must(t, err)
				}
				Must(t, d.Store().Flush(d.Context()))

				d.HoldWriters()
				before := LiveHeap()
				var clients sync.WaitGroup
				for i := range waiting {
					clients.Go(func() {
						if _, _, err := d.Write(d.Context(), crowded(c.prefix, keys, fmt.Sprintf(`{"late %d":1}`, i))); err != nil {
							t.Error(err)
						}
					})
				}
				synctest.Wait()
				if held := (LiveHeap() - before) / waiting; held > 200<<10 {
					t.Errorf("a batch of %d tiny writes holds %d KiB while it waits", keys, held>>10)
				}
				d.ReleaseWriters()
				clients.Wait()
			})
		})
	}
}

func TestABatchReplacesAndCountsTheSiblingsThatItHadNoRoomToHold(t *testing.T) {
	d := NewDepot(t, 1)
	const keys, siblings = 100, 50
	var earlier []kv.Result
	for range siblings {
		var err error
		earlier, _, err = d.Write(d.Context(), crowded(Wagon, keys, "worn"))
		Must(t, err)
	}
	req := crowded(Wagon, keys, "new")
	for i := range req.Ops {
		req.Ops[i].Context = earlier[i].Context
	}
	results, _, err := d.Write(d.Context(), req)
	Must(t, err)
	for i, op := range req.Ops {
		item, _, err := d.Get(d.Context(), op.Key)
		if Must(t, err); results[i].Siblings != siblings || len(item.Siblings) != siblings {
			t.Errorf("%s has %d siblings, and its write said %d", op.Key, len(item.Siblings), results[i].Siblings)
		}
	}
}

func TestReadsDoNotKeepTheManyVersionsOfTinyDocuments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		const keys, versions = 40, 120
		for i := range versions {
			_, _, err := d.Write(d.Context(), crowded(WorldDocument, keys, fmt.Sprintf(`{"%d":1}`, i)))
			Must(t, err)
		}
		Must(t, d.Store().Flush(d.Context()))
		for _, op := range crowded(WorldDocument, keys, "").Ops {
			_, _, err := d.Get(d.Context(), op.Key)
			Must(t, err)
		}
		synctest.Wait() // or the flush would free its memory meanwhile
		before := LiveHeap()
		d.KV().ForgetShapes()
		if kept := (before - LiveHeap()) / keys; kept > 8<<10 {
			t.Errorf("each read left %d KiB behind", kept>>10)
		}
	})
}

// writeLongCounters makes a document of 15 kB, whose merge takes some MB.
func writeLongCounters(d *Depot) {
	var counters []string
	for i := range 600 {
		counters = append(counters, fmt.Sprintf(`"%x":{"$inc":1}`, i))
	}
	patch := fmt.Appendf(nil, `{"%s":{%s}}`, strings.Repeat("p", 1000), strings.Join(counters, ","))
	_, _, err := d.Write(d.Context(), kv.Request{Ops: []kv.Op{{Key: WorldDocument, Value: patch, Blind: true}}})
	Must(d.T, err)
}

func TestOnlyAFewReadsMergeADocumentAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		writeLongCounters(d)
		ctx := heldContext{Context: d.Context(), held: new(atomic.Int32), release: make(chan struct{})}
		var clients sync.WaitGroup
		for range 20 {
			clients.Go(func() {
				if item, _, err := d.Get(ctx, WorldDocument); err != nil || !item.Exists() {
					t.Errorf("the read failed: %v", err)
				}
			})
		}
		if synctest.Wait(); ctx.held.Load() == 0 || ctx.held.Load() > 8 {
			t.Errorf("%d reads have merged it at once", ctx.held.Load())
		}
		close(ctx.release)
		clients.Wait()
	})
}

// A heldContext holds up a read that has merged its document, as that asks whether sources are wanted.
type heldContext struct {
	context.Context
	held    *atomic.Int32
	release chan struct{}
}

func (c heldContext) Value(key any) any {
	c.held.Add(1)
	<-c.release
	return c.Context.Value(key)
}

// Idempotency records share their edits' log entries, and can be larger than the edits.
func TestTheLogLimitCountsIdempotencyRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1, SmallLog)
		d.Unsent().Sent(causal.Clock{d.Origin(): math.MaxUint64}) // unsent edits may pass the limit
		var peak atomic.Int64
		d.Files.Before(func(op errorfs.Op) error {
			if IsLogSync(op) {
				peak.Store(max(peak.Load(), d.Log().Size()))
			}
			return nil
		})
		ops := make([]kv.Op, 40)
		for i := range ops {
			ops[i] = kv.Op{Key: fmt.Sprint(i), Context: d.Put(fmt.Sprint(i), string(Noise(200)), causal.Context{})}
			for range 16 { // which the edit bans, and the answer keeps
				elsewhere := causal.UpTo(causal.Dot{Origin: causal.Origin(rand.Uint64()), Counter: 1})
				ops[i].Context.Seen = ops[i].Context.Seen.Union(causal.DotSet{elsewhere})
			}
		}
		d.MustWrite(ops...)
		if synctest.Wait(); peak.Load() > wal.LimitMin {
			t.Errorf("the log reached %d bytes, past its limit of %d", peak.Load(), wal.LimitMin)
		}
	})
}

func TestAPatchThatTakesThePlaceOfACheckedOneIsChecked(t *testing.T) {
	d, op := NewDepot(t, 1), kv.Op{Key: WorldDocument, Blind: true}
	Must(t, op.SetPatch([]byte(`{"a":1,"b":2}`)))
	for _, bad := range []string{`{"a":1,"a":2}`, `{"a":1`} {
		op.Value = []byte(bad)
		if _, _, err := d.Write(d.Context(), kv.Request{Ops: []kv.Op{op}}); !errors.Is(err, document.ErrBadPatch) {
			t.Errorf("%s gives %v", bad, err)
		}
	}
}
