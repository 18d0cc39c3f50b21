package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/wal"
)

func smallLog(o *Options) { o.LogLimit = wal.LimitMin }

func noise(bytes int) []byte {
	b := make([]byte, bytes)
	for i := range b {
		b[i] = byte(rand.Uint32())
	}
	return b
}

func isLogSync(op errorfs.Op) bool { return disktest.IsSync(op) && strings.HasSuffix(op.Path, ".log") }

// The log is so small that the work also flushes the store and drops segments.
func TestAPowerCutAtAnyPointKeepsBatchesWholeAndRetriesHarmless(t *testing.T) {
	t.Parallel()
	const batches = 8
	request := func(n uint64) Request {
		value := bytes.Repeat([]byte{byte(n)}, 3)
		return Request{IdempotencyKey: fmt.Sprint(n), Ops: []Op{{Key: "a", Value: value}, {Key: "b", Value: value}, {Key: "padding", Value: noise(2000)}}}
	}
	d := newDepot(t, 1, smallLog)
	var acknowledged atomic.Uint64
	for _, cut := range d.files.CutEverywhere(&acknowledged, func() {
		for n := range uint64(batches) {
			_, _, err := d.Write(t.Context(), request(n))
			must(t, err)
			acknowledged.Add(1)
		}
	}) {
		d := d.on(cut.Disk)
		if a, b := len(d.get("a").Siblings), len(d.get("b").Siblings); a != b || a < int(cut.Promised) {
			t.Fatalf("cut before %v: of %d acknowledged batches, one key has %d and the other %d", cut.Before, cut.Promised, a, b)
		}
		for n := range min(cut.Promised+1, batches) {
			_, _, err := d.Write(t.Context(), request(n))
			must(t, err)
		}
		if d = d.crash(); len(d.get("a").Siblings) != int(min(cut.Promised+1, batches)) {
			t.Fatalf("cut before %v: after retrying %d batches there are %d versions", cut.Before, cut.Promised+1, len(d.get("a").Siblings))
		}
		d.stop()
	}
}

func TestARetryGetsTheFirstAnswerForTenMinutesAndAcrossACrash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		time.Sleep(idempotencyLife - time.Second) // the worst moment: just before an era ends
		request := Request{Ops: []Op{{Key: wagon, Value: []byte("x"), Context: d.put(wagon, "old", causal.Context{})}}, IdempotencyKey: "once"}
		first, _, err := d.Write(t.Context(), request)
		must(t, err)
		retry := func() []Result {
			results, _, err := d.Write(t.Context(), request)
			must(t, err)
			return results
		}

		time.Sleep(idempotencyLife - time.Second)
		if again := retry(); !reflect.DeepEqual(again, first) {
			t.Fatalf("the retry got %v, and the first %v", again, first)
		}
		d = d.crash()
		if again := retry(); !reflect.DeepEqual(again, first) {
			t.Fatalf("after a crash the retry got %v, and the first %v", again, first)
		}
		d.want(wagon, "x")
		_, _, err = d.Write(t.Context(), Request{Ops: request.Ops, IdempotencyKey: "once", Fingerprint: [16]byte{1}})
		wantError(t, "another request with the same key", err, ErrIdempotencyMismatch)

		time.Sleep(3 * idempotencyLife)
		retry()
		d.want(wagon, "x", "x") // idempotency records are not kept for ever
	})
}

// A pause shows as one round that is very late. A retry may have waited in a socket all that while.
func TestAPauseCutsNoIdempotencyRecordsLifeShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, request := newDepot(t, 1, func(o *Options) { o.Round = 24 * time.Hour }), named("once", wagon)
		synctest.Wait()
		d.opts.Round = time.Second // housekeeping sleeps on, and the test takes its place
		run := func(span time.Duration) {
			for range span / time.Second {
				time.Sleep(time.Second)
				d.eras.tend()
			}
		}
		run(idempotencyLife - time.Second)
		first := d.send(request)
		run(5 * time.Second) // its era ends
		time.Sleep(time.Hour)
		run(idempotencyLife / 2)
		if again := d.send(request); !reflect.DeepEqual(again, first) {
			t.Fatalf("the retry got %v, and the first %v", again, first)
		}
		run(idempotencyLife / 2)
		if reflect.DeepEqual(d.send(request), first) {
			t.Error("the record is still kept")
		}
	})
}

func TestNoRoundIsSoLongThatAPauseInItEndsAnEra(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, request := newDepot(t, 1, func(o *Options) { o.Round = 24 * time.Hour }), named("once", wagon)
		synctest.Wait()
		first := d.send(request)
		for range 2 {
			time.Sleep(time.Hour)
			d.eras.tend()
		}
		if again := d.send(request); !reflect.DeepEqual(again, first) {
			t.Fatalf("the retry got %v, and the first %v", again, first)
		}
	})
}

func TestDoubtEndsAndIdempotencyRecordsExpireThoughTheReplicaKeepsRestarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, request := newDepot(t, 1), named("once", wagon)
		first := d.send(request)
		d.store.Idempotency.Doubt()
		must(t, d.store.Flush(d.ctx))
		for range 10 {
			time.Sleep(idempotencyLife / 2)
			d = d.crash()
		}
		if kept := reflect.DeepEqual(d.send(request), first); kept || d.RetriesInDoubt() {
			t.Errorf("after five times its life the record is kept: %v, and in doubt: %v", kept, d.RetriesInDoubt())
		}
	})
}

// Each run is shorter than the longest gap between two notes of the era's age, and the write comes at every age.
func TestRestartsCutNoIdempotencyRecordsLifeShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const run = 50 * time.Second
		d, firsts := newDepot(t, 1, func(o *Options) { o.Round = 5 * time.Second }), map[int][]Result{}
		for i := range 60 {
			firsts[i] = d.send(named(fmt.Sprint(i), wagon))
			time.Sleep(run)
			d = d.crash()
			if old := i + 1 - int(idempotencyLife/run); old >= 0 && !reflect.DeepEqual(d.send(named(fmt.Sprint(old), wagon)), firsts[old]) {
				t.Fatalf("write %d is forgotten within its life", old)
			}
		}
		if reflect.DeepEqual(d.send(named("0", wagon)), firsts[0]) {
			t.Error("the first record is still kept")
		}
	})
}

func TestAStartFindsTheIdempotencyRecordsOfTheEraBefore(t *testing.T) {
	d := newDepot(t, 1)
	request := Request{Ops: []Op{{Key: wagon, Value: []byte("x")}}, IdempotencyKey: "once"}
	_, _, err := d.Write(t.Context(), request)
	d.writer.beginEra()
	must(t, errors.Join(err, d.store.Flush(d.ctx)))
	d = d.crash()
	_, _, err = d.Write(t.Context(), request)
	must(t, err)
	d.want(wagon, "x")
}

func TestEveryStartTakesAFreshOrigin(t *testing.T) {
	d := newDepot(t, 1)
	before := d.files.Crash(0, 0)
	first := d.put(wagon, "x", causal.Context{}).Mark.Dot
	if again := d.on(before).put(wagon, "y", causal.Context{}).Mark.Dot; again == first || again.Origin.Member() != 1 {
		t.Errorf("a rolled-back disk made %s after %s", again, first)
	}
}

func TestOnlyALocalWriteThatResolvesNothingMeetsTheSiblingLimit(t *testing.T) {
	d, peer := newDepot(t, 1, func(o *Options) { o.MaxSiblings = 2 }), newDepot(t, 2)
	sawA := d.put(wagon, "a", causal.Context{})
	d.put(wagon, "b", causal.Context{})

	_, _, err := d.Write(t.Context(), Request{Ops: []Op{{Key: "innocent"}, {Key: wagon, Value: []byte("c")}}})
	wantError(t, "a third sibling", err, ErrTooManySiblings)
	d.want("innocent")

	peer.put(wagon, "remote", causal.Context{})
	d.replay(peer)
	d.put(wagon, "a2", sawA)
	d.want(wagon, "a2", "b", "remote")
	_, _, err = d.Write(t.Context(), Request{Ops: []Op{{Key: wagon, Context: sawA}}})
	wantError(t, "a context that is out of date", err, ErrTooManySiblings)
}

func TestAWriteKeepsItsAncestorsAcrossACrash(t *testing.T) {
	cutOff, next := newDepot(t, 1), newDepot(t, 2)
	ctx := next.put(wagon, "w", causal.Context{})
	cutOff.replay(next)
	cutOff.put(wagon, "y", cutOff.put(wagon, "x", ctx))

	next.put(wagon, "z", cutOff.crash().get(wagon).Context)
	next.want(wagon, "z")
}

func TestNothingIsAcknowledgedShownOrReportedBeforeItIsOnTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, peer := newDepot(t, 1), newDepot(t, 2)
		peer.put("relayed", "x", causal.Context{})
		slow := make(chan struct{})
		d.files.Before(func(op errorfs.Op) error {
			if isLogSync(op) {
				<-slow
			}
			return nil
		})
		defer close(slow)
		d.replay(peer)

		for what, call := range map[string]func(context.Context) error{
			"a write": func(ctx context.Context) error {
				_, _, err := d.Write(ctx, Request{Ops: []Op{{Key: wagon}}})
				return err
			},
			"a read":   func(ctx context.Context) error { _, _, err := d.Get(ctx, "relayed"); return err },
			"a scan":   func(ctx context.Context) error { _, _, err := d.Scan(ctx, Query{}); return err },
			"a watch":  func(ctx context.Context) error { _, _, err := d.Watch(ctx, "", Session{}); return err },
			"a report": func(ctx context.Context) error { _, err := d.DurableClock(ctx); return err },
			"a flush":  func(ctx context.Context) error { return d.store.Flush(ctx) },
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			if call(ctx) == nil {
				t.Errorf("%s did not wait for the log's sync", what)
			}
			cancel()
		}
	})
}

func TestAFailedSyncStopsWritesAndSparesReadsOfWhatIsDurable(t *testing.T) {
	d := newDepot(t, 1)
	d.put("safe", "x", causal.Context{})
	var failed atomic.Bool
	d.files.Before(func(op errorfs.Op) error {
		if isLogSync(op) && !failed.Swap(true) {
			return syscall.EIO
		}
		return nil
	})
	write := Request{Ops: []Op{{Key: wagon, Value: []byte("y")}}}
	_, _, err := d.Write(t.Context(), write)
	wantError(t, "the write whose sync failed", err, ErrOutcomeUnknown)

	<-d.ctx.Done()
	_, _, err = d.Write(t.Context(), write)
	wantError(t, "the next write", err, ErrDiskFailed)
	_, _, err = d.Get(t.Context(), wagon)
	wantError(t, "a read of the unsynced value", err, ErrDiskFailed)
	if item, _, err := d.Get(t.Context(), "safe"); (err != nil || len(item.Siblings) != 1) && d.touched.slot("safe") != d.touched.slot(wagon) {
		t.Errorf("a read of a durable value: %v, %v", item, err)
	}
}

func TestAFailureIsTheCauseThoughTheReplicaIsClosedBeforeThatHasStoppedIt(t *testing.T) {
	d := newDepot(t, 1)
	d.failure.Store(new(ErrDiskFailed))
	_ = d.Close()
	wantError(t, "the call that failed", d.explain(syscall.EIO), ErrDiskFailed)
}

func TestAHungSyncHoldsUpNoReadOfAnotherKeyThatHashesAlike(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		var alike string
		for i := 0; alike == "" || d.touched.slot(alike) != d.touched.slot(wagon); i++ {
			alike = fmt.Sprint("alike/", i)
		}
		d.put(alike, "x", causal.Context{})
		release := make(chan struct{})
		defer close(release)
		d.files.Before(func(op errorfs.Op) error {
			if isLogSync(op) {
				<-release
			}
			return nil
		})
		briefly := func() context.Context {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			t.Cleanup(cancel)
			return ctx
		}
		_, _, err := d.Write(briefly(), Request{Ops: []Op{{Key: wagon, Value: []byte("y")}}})
		wantError(t, "the write", err, ErrOutcomeUnknown)
		if item, _, err := d.Get(briefly(), alike); err != nil || len(item.Siblings) != 1 {
			t.Errorf("a read of a durable value: %v, %v", item, err)
		}
		_, _, err = d.Get(briefly(), wagon)
		wantError(t, "a read of the unsynced value", err, context.DeadlineExceeded)
		_, _, err = d.Scan(briefly(), Query{Limit: 10})
		wantError(t, "a scan that passes it", err, context.DeadlineExceeded)
	})
}

func TestATagDoesNotMatchAnotherEditUnderTheSameDot(t *testing.T) {
	here, there := newDepot(t, 1), newDepot(t, 2)
	for i, d := range []*depot{here, there} {
		d.deliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(3, 1), Counter: 1}, Time: int64(100 + i), Edits: []causal.Edit{{Key: wagon, Value: []byte{'a' + byte(i)}}}}.Append(nil))
	}
	tag, _ := there.get(wagon).Tag()
	_, _, err := here.Write(here.ctx, Request{Ops: []Op{{Key: wagon, Delete: true, If: &Precondition{Exists: true, Tags: []Tag{tag}}}}})
	wantError(t, "a delete of what was never read", err, ErrPreconditionFailed)
}

func TestACrashDoesNotTakeBackTheEditThatARefusalSpokeOf(t *testing.T) {
	d, other := newDepot(t, 1), newDepot(t, 2)
	other.put(wagon, "booked", causal.Context{})
	d.replay(other)
	_, _, err := d.Write(d.ctx, Request{Ops: []Op{{Key: wagon, Value: []byte("mine"), If: &Precondition{}}}})
	wantError(t, "a second booking", err, ErrPreconditionFailed)
	d.crash().want(wagon, "booked")
}

func TestACrashDoesNotTakeBackTheEditThatLeftNoRoomForAPatch(t *testing.T) {
	most := strings.Repeat("x", document.BytesMax*2/3)
	for refusal, patches := range map[error][2]string{
		document.ErrBadPatch: {`{"n":9223372036854775807}`, `{"n":{"$inc":1}}`},
		document.ErrTooLarge: {`{"a":"` + most + `"}`, `{"b":"` + most + `"}`},
	} {
		d, other := newDepot(t, 1), newDepot(t, 2)
		other.patch(patches[0], causal.Context{})
		d.replay(other)
		_, _, err := d.Write(d.ctx, Request{Ops: []Op{{Key: worldDocument, Value: []byte(patches[1]), Blind: true}}})
		wantError(t, "the second patch", err, refusal)
		if !d.crash().get(worldDocument).Exists() {
			t.Errorf("the document is gone, of which a client was told %q", refusal)
		}
	}
}

func TestRequestsThatNameOneLargeIdempotencyRecordDoNotEachHoldIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		var counters []string
		for i := range 250 {
			counters = append(counters, fmt.Sprintf(`"%x":{"$inc":1}`, i))
		}
		first := Request{IdempotencyKey: "once"} // its answer has 2.5 MB
		for i := range 10 {
			patch := fmt.Appendf(nil, `{"%s":{%s}}`, strings.Repeat("p", 1000), strings.Join(counters, ","))
			first.Ops = append(first.Ops, Op{Key: fmt.Sprint(worldDocument, i), Value: patch, Blind: true})
		}
		_, _, err := d.Write(d.ctx, first)
		must(t, err)

		must(t, d.lock.Lock(d.ctx))
		before := liveHeap()
		var clients sync.WaitGroup
		for range 100 {
			clients.Go(func() {
				_, _, err := d.Write(d.ctx, Request{Ops: []Op{{Key: wagon}}, IdempotencyKey: "once", Fingerprint: [16]byte{1}})
				if !errors.Is(err, ErrIdempotencyMismatch) {
					t.Errorf("another request under the key: %v", err)
				}
			})
		}
		synctest.Wait()
		if held := liveHeap() - before; held > 64<<20 {
			t.Errorf("a hundred empty writes hold %d MiB while they wait", held>>20)
		}
		d.lock.Unlock()
		clients.Wait()
	})
}

// crowded returns a request that adds a version to each of some keys.
func crowded(prefix string, keys int, value string) (req Request) {
	for i := range keys {
		req.Ops = append(req.Ops, Op{Key: fmt.Sprint(prefix, i), Value: []byte(value), Blind: document.IsKey(prefix)})
	}
	return req
}

func TestSmallBatchesDoNotEachHoldTheManyVersionsOfTheirKeys(t *testing.T) {
	for name, c := range map[string]struct {
		prefix   string
		versions int
	}{"values": {wagon, 100}, "documents": {worldDocument, 20}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const keys, waiting = 100, 40
				d := newDepot(t, 1)
				for i := range c.versions {
					_, _, err := d.Write(d.ctx, crowded(c.prefix, keys, fmt.Sprintf(`{"%d":1}`, i)))
					must(t, err)
				}
				must(t, d.store.Flush(d.ctx))

				must(t, d.lock.Lock(d.ctx))
				before := liveHeap()
				var clients sync.WaitGroup
				for i := range waiting {
					clients.Go(func() {
						if _, _, err := d.Write(d.ctx, crowded(c.prefix, keys, fmt.Sprintf(`{"late %d":1}`, i))); err != nil {
							t.Error(err)
						}
					})
				}
				synctest.Wait()
				if held := (liveHeap() - before) / waiting; held > 200<<10 {
					t.Errorf("a batch of %d tiny writes holds %d KiB while it waits", keys, held>>10)
				}
				d.lock.Unlock()
				clients.Wait()
			})
		})
	}
}

func TestABatchReplacesAndCountsTheSiblingsThatItHadNoRoomToHold(t *testing.T) {
	d := newDepot(t, 1)
	const keys, siblings = 100, 50
	var earlier []Result
	for range siblings {
		var err error
		earlier, _, err = d.Write(d.ctx, crowded(wagon, keys, "worn"))
		must(t, err)
	}
	req := crowded(wagon, keys, "new")
	for i := range req.Ops {
		req.Ops[i].Context = earlier[i].Context
	}
	results, _, err := d.Write(d.ctx, req)
	must(t, err)
	for i, op := range req.Ops {
		item, _, err := d.Get(d.ctx, op.Key)
		if must(t, err); results[i].Siblings != siblings || len(item.Siblings) != siblings {
			t.Errorf("%s has %d siblings, and its write said %d", op.Key, len(item.Siblings), results[i].Siblings)
		}
	}
}

func TestReadsDoNotKeepTheManyVersionsOfTinyDocuments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		const keys, versions = 40, 120
		for i := range versions {
			_, _, err := d.Write(d.ctx, crowded(worldDocument, keys, fmt.Sprintf(`{"%d":1}`, i)))
			must(t, err)
		}
		must(t, d.store.Flush(d.ctx))
		for _, op := range crowded(worldDocument, keys, "").Ops {
			_, _, err := d.Get(d.ctx, op.Key)
			must(t, err)
		}
		synctest.Wait() // or the flush would free its memory meanwhile
		before := liveHeap()
		for i := range d.shapes.reads {
			d.shapes.reads[i].Store(nil)
		}
		if kept := (before - liveHeap()) / keys; kept > 8<<10 {
			t.Errorf("each read left %d KiB behind", kept>>10)
		}
	})
}

// writeLongCounters makes a document of 15 kB, whose merge takes some MB.
func (d *depot) writeLongCounters() {
	var counters []string
	for i := range 600 {
		counters = append(counters, fmt.Sprintf(`"%x":{"$inc":1}`, i))
	}
	patch := fmt.Appendf(nil, `{"%s":{%s}}`, strings.Repeat("p", 1000), strings.Join(counters, ","))
	_, _, err := d.Write(d.ctx, Request{Ops: []Op{{Key: worldDocument, Value: patch, Blind: true}}})
	must(d.t, err)
}

func TestOnlyAFewReadsMergeADocumentAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		d.writeLongCounters()
		ctx := heldContext{Context: d.ctx, held: new(atomic.Int32), release: make(chan struct{})}
		var clients sync.WaitGroup
		for range 20 {
			clients.Go(func() {
				if item, _, err := d.Get(ctx, worldDocument); err != nil || !item.Exists() {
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
		d := newDepot(t, 1, smallLog)
		d.Unsent().Sent(causal.Clock{d.Origin(): math.MaxUint64}) // unsent edits may pass the limit
		var peak atomic.Int64
		d.files.Before(func(op errorfs.Op) error {
			if isLogSync(op) {
				peak.Store(max(peak.Load(), d.log.Size()))
			}
			return nil
		})
		ops := make([]Op, 40)
		for i := range ops {
			ops[i] = Op{Key: fmt.Sprint(i), Context: d.put(fmt.Sprint(i), string(noise(200)), causal.Context{})}
			for range 16 { // which the edit bans, and the answer keeps
				elsewhere := causal.UpTo(causal.Dot{Origin: causal.Origin(rand.Uint64()), Counter: 1})
				ops[i].Context.Seen = ops[i].Context.Seen.Union(causal.DotSet{elsewhere})
			}
		}
		d.write(ops...)
		if synctest.Wait(); peak.Load() > wal.LimitMin {
			t.Errorf("the log reached %d bytes, past its limit of %d", peak.Load(), wal.LimitMin)
		}
	})
}
