package kv_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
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
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/transfer"
)

// onRealDisk starts a depot whose files are not in the heap.
func onRealDisk(t *testing.T, member causal.MemberID) *Depot {
	r, err := replica.Open(replica.Options{MaxSiblings: 1024, Options: engine.Options{
		FS: vfs.Default, Dir: t.TempDir(), Member: member, LogLimit: 8 << 20, Memory: 16 << 20, Round: time.Hour, OnFailure: func(error) {},
	}})
	Must(t, err)
	d := &Depot{Replica: r, T: t}
	t.Cleanup(d.Stop)
	return d
}

// heapDuring returns the most by which a collection found the live heap grown while do ran.
func heapDuring(do func()) (grown int64) {
	defer debug.SetGCPercent(debug.SetGCPercent(30))
	live := func() int64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	runtime.GC()
	before := live()
	var done atomic.Bool
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for ; !done.Load(); time.Sleep(time.Millisecond) {
			grown = max(grown, live()-before)
		}
	})
	defer watcher.Wait()
	defer done.Store(true)
	do()
	return
}

// resync copies a sender's records without keeping the parts.
func resync(d *Depot, sender *Depot, after func(*transfer.Snapshot)) {
	d.T.Helper()
	incoming, err := d.Transfers().BeginIncoming(d.Context(), sender.Opts.Member, true)
	Must(d.T, err)
	err = sender.Transfers().TakeSnapshot(d.Context(), "lent")
	Must(d.T, err)
	snapshot, err := sender.Transfers().OpenSnapshot("lent")
	Must(d.T, err)
	Must(d.T, incoming.Accept(d.Context(), snapshot.Offer(incoming.Ask)))
	Must(d.T, snapshot.Send(incoming.Ask, true, "", incoming.Add))
	after(snapshot)
	Must(d.T, errors.Join(snapshot.Close(), sender.Transfers().DropSnapshot("lent"), incoming.Install(d.Context())))
}

// heapIsExact runs the test in a process whose collections stop the world, unless this is that process.
// A concurrent collection counts as live all that is allocated while it runs, which depends on the machine's load.
func heapIsExact(t *testing.T) bool {
	const exact = "gcstoptheworld=1"
	if os.Getenv("GODEBUG") != exact {
		again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		again.Env = append(os.Environ(), "GODEBUG="+exact, "GOMAXPROCS=2")
		t.Parallel()
		said, err := again.CombinedOutput()
		if t.Logf("%s", said); err != nil {
			t.Error(err)
		}
		return false
	}
	return true
}

func TestValuesThatUnpackToMuchAreUnpackedOneAtATime(t *testing.T) {
	d := NewDepot(t, 1)
	bomb := d.Dictionaries().Values().Encoder().Append(nil, make([]byte, envelope.BytesMax))
	for i := range causal.MemberID(50) {
		d.MustDeliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(100+i, 1), Counter: 1}, Edits: []causal.Edit{{Key: Wagon, Value: bomb}}}.Append(nil))
	}
	item := d.Open(Wagon)
	if len(item.Siblings) != 1 {
		t.Errorf("an item holds %d values of a megabyte", len(item.Siblings))
	}
	if whole, err := item.Whole(); err != nil || len(whole.Siblings) != 50 {
		t.Errorf("it gives %d in all: %v", len(whole.Siblings), err)
	}
}

func TestAWideRecordHoldsUpNoOtherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1, func(o *replica.Options) { o.Memory = 8 << 20 })
		defer d.Stop()
		own := d.Put(Wagon, "own", causal.Context{})
		d.Crowd(3, 1, envelope.BytesMax)
		Must(t, d.Store().Compact(d.Context()))
		synctest.Wait()
		// Its values take as long to read as the test likes.
		hung := make(chan struct{})
		d.Files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, engine.StoreDir) && op.Offset > 1<<20 && op.Offset < 3<<20 {
				<-hung
			}
			return nil
		})
		var calls sync.WaitGroup
		var refused atomic.Int32
		for i := range 100 {
			calls.Go(func() {
				var err error
				if i%2 == 0 {
					_, _, err = d.Write(d.Context(), kv.Request{Ops: []kv.Op{{Key: Wagon, Value: []byte("x"), Context: own}}})
				} else {
					var item kv.Item
					item, _, err = d.Get(d.Context(), Wagon)
					item.Close()
				}
				if errors.Is(err, engine.ErrOverloaded) {
					refused.Add(1)
				} else if err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		if waiting := 100 - refused.Load(); waiting != kv.WaitersMin+1 {
			t.Errorf("%d calls wait for the record, each with a place in the API", waiting)
		}
		d.Put("other", "v", causal.Context{})
		d.MustDeliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(9, 1), Counter: 1}, Edits: []causal.Edit{{Key: Wagon}}}.Append(nil))
		d.Want("other", "v")
		close(hung)
		calls.Wait()
	})
}

func TestWritersOfAWideRecordCannotPassTheLimitTogether(t *testing.T) {
	d := NewDepot(t, 1, func(o *replica.Options) { o.MaxSiblings = 8 })
	d.Crowd(5, 1, 40<<10)
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() { d.Write(d.Context(), kv.Request{Ops: []kv.Op{{Key: Wagon, Value: []byte("x")}}}) })
	}
	if writers.Wait(); len(d.MustGet(Wagon).Siblings) != 8 {
		t.Errorf("there are %d siblings, want 8", len(d.MustGet(Wagon).Siblings))
	}
}

func TestATransferResumesInsideARecord(t *testing.T) {
	sender, asker := NewDepot(t, 1), NewDepot(t, 2)
	sender.Crowd(40, 1, 40<<10)
	asker.Transfer(sender)
	sender.Put(Wagon, "first ten", sender.Open(Wagon).First(10).Context)
	sender.Crowd(40, 3, 40<<10)
	sender.Put("z", "last", causal.Context{})

	incoming, parts := asker.Ask(sender)
	for _, p := range parts[:len(parts)/2] {
		Must(t, incoming.Add(p))
	}
	Must(t, incoming.Pause())
	asker = asker.Crash()
	if incoming = asker.Transfers().Incoming(); incoming.Split.Key != Wagon {
		t.Fatalf("the incoming delta had come to %v", incoming.Split)
	}
	incoming.Ask.Split = incoming.Split
	rest := asker.Borrow(incoming, sender)
	if len(rest) > len(parts)/2+1 {
		t.Errorf("%d parts of %d were sent again", len(rest), len(parts))
	}
	for _, p := range slices.Concat(parts[1:3], rest) { // what is sent twice does no harm
		Must(t, incoming.Add(p))
	}
	Must(t, incoming.Install(asker.Context()))
	wantSame(t, asker, sender)
}

func wantSame(t *testing.T, got, want *Depot) {
	t.Helper()
	if a, b := got.MustGet(Wagon).Siblings, want.MustGet(Wagon).Siblings; !slices.EqualFunc(a, b, func(v, w causal.Version) bool { return v.Dot == w.Dot && bytes.Equal(v.Value, w.Value) }) {
		t.Fatalf("the %d siblings are not the other's %d", len(a), len(b))
	}
}

func TestALargeDocumentIsDraftedWhileOtherKeysAreWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := NewDepot(t, 1)
		defer d.Stop()
		const key = document.Prefix + Wagon
		patch := func(text string, seen causal.Context) causal.Context {
			return d.MustWrite(kv.Op{Key: key, Value: []byte(text), Context: seen, Blind: seen.Seen == nil})[0].Context
		}
		seen := patch(`{"notes":"`+strings.Repeat("n", 2*kv.SmallDocumentBytes)+`"}`, causal.Context{})
		patchLate := func(text string, seen causal.Context) (written causal.Context) {
			Must(t, d.KV().LargeMerges().Acquire(d.Context(), 1)) // as while another is being merged
			var patcher sync.WaitGroup
			patcher.Go(func() { written = patch(text, seen) })
			synctest.Wait()
			d.Put("other", "takes the dot that the patch was drafted with", d.MustGet("other").Context)
			d.KV().LargeMerges().Release(1)
			patcher.Wait()
			return written
		}
		for range 4 {
			seen = patchLate(`{"stock":{"$inc":5}}`, seen)
		}
		wantStock := func(want string) {
			t.Helper()
			if got := d.MustGet(key).Document.JSON; !bytes.HasSuffix(got, []byte(`"stock":`+want+"}")) {
				t.Fatalf("the document ends %s, want a stock of %s", got[len(got)-20:], want)
			}
		}
		wantStock("20")
		patchLate(`{"stock":{"$inc":1}}`, causal.Context{})
		patch(`{"stock":100}`, seen)
		wantStock("101")
	})
}

// wantCrowd checks and closes an item.
func wantCrowd(t *testing.T, item kv.Item, siblings, size int) {
	t.Helper()
	defer item.Close()
	n, covered, last := 0, 0, causal.Dot{}
	for v, err := range item.All() {
		if Must(t, err); v.Dot.Compare(last) <= 0 || !bytes.Equal(v.Value, ValueOf(v.Dot, size)) {
			t.Fatalf("sibling %s, after %s, is %.40q", v.Dot, last, v.Value)
		}
		if n, last = n+1, v.Dot; item.Context.Seen.Has(v.Dot) && !item.Context.Except.Has(v.Dot) {
			covered++
		}
	}
	if n != siblings || covered != min(n, kv.ContextVersionsMax) || item.Partial != (n > kv.ContextVersionsMax) {
		t.Fatalf("%d siblings, want %d; the context has %d, and partial is %v", n, siblings, covered, item.Partial)
	}
}

func TestNothingHoldsAWholeRecordInMemory(t *testing.T) {
	if !heapIsExact(t) {
		return
	}
	// Held whole, even once, either would take over twice the bound.
	const heapMax = 32 << 20
	for name, crowd := range map[string]struct{ depots, each, size int }{
		"the largest values": {600, 1, envelope.BytesMax},
		"many small ones":    {600, 60, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			d, fresh, siblings := onRealDisk(t, 1), onRealDisk(t, 2), crowd.depots*crowd.each
			steps := []struct {
				name string
				do   func()
			}{
				{"delivery", func() { d.Crowd(crowd.depots, crowd.each, crowd.size) }},
				{"a read", func() { wantCrowd(t, d.Open(Wagon), siblings, crowd.size) }},
				{"a compaction", func() { Must(t, d.Store().Compact(d.Context())) }},
				{"a scan", func() {
					page, _, err := d.Scan(d.Context(), kv.Query{Limit: 10, ConflictsOnly: true})
					Must(t, err)
					wantCrowd(t, page.Items[0], siblings, crowd.size)
				}},
				{"a watch", func() {
					watcher, _, err := d.Watch(d.Context(), "", engine.Session{})
					Must(t, err)
					d.MustWrite(kv.Op{Key: Wagon, Delete: true}) // which has seen none of them
					changes, err := watcher.Next(d.Context())
					Must(t, err)
					wantCrowd(t, changes[0].Item, siblings, crowd.size)
				}},
				{"a refused write", func() {
					_, _, err := d.Write(d.Context(), kv.Request{Ops: []kv.Op{{Key: Wagon, Value: []byte("x")}}})
					WantError(t, "one more", err, kv.ErrTooManySiblings)
				}},
				{"a resync and a backup", func() {
					resync(fresh, d, func(s *transfer.Snapshot) {
						Must(t, s.Export(func(string, int64) (io.Writer, error) { return io.Discard, nil }))
					})
					wantCrowd(t, fresh.Open(Wagon), siblings, crowd.size)
				}},
				{"a resolution", func() {
					for partial := true; partial; {
						item := d.Open(Wagon)
						item.Close()
						d.Put(Wagon, "merged", item.Context)
						partial = item.Partial
					}
					d.Want(Wagon, "merged")
				}},
				{"a resync that removes it", func() {
					resync(fresh, d, func(*transfer.Snapshot) {})
					fresh.Want(Wagon, "merged")
				}},
			}
			for _, step := range steps {
				grown := heapDuring(step.do)
				if t.Logf("%s took %d MiB", step.name, grown>>20); grown > heapMax {
					t.Fail()
				}
			}
			for _, d := range []*Depot{d, fresh} {
				// A member of a small cluster keeps four bytes of each edit's hash.
				if Must(t, d.Store().Compact(d.Context())); d.Store().Size() > int64(64<<10+4*siblings) {
					t.Errorf("%d bytes are left of what was replaced", d.Store().Size())
				}
			}
		})
	}
}

func TestALongAnswerIsOfOneMomentWhateverHappensMeanwhile(t *testing.T) {
	d := NewDepot(t, 1)
	d.Crowd(20, 2, 64<<10)
	item := d.Open(Wagon)
	d.Put(Wagon, "merged", item.Context)
	Must(t, d.Store().Compact(d.Context()))
	d.Want(Wagon, "merged")
	d.Stop()
	wantCrowd(t, item, 40, 64<<10)
}

func TestAReadOfAHundredThousandSiblingsHasASmallContextAndTheyCanBeResolved(t *testing.T) {
	for _, goneMax := range []int{0, 1} {
		tune := func(o *replica.Options) { o.GoneMax = goneMax }
		d, behind := NewDepot(t, 1, Roomy, tune), NewDepot(t, 2, Roomy, tune)
		d.Crowd(500, 200, 8)
		behind.Transfer(d)
		var answer causal.Context
		for rounds, partial := 0, true; partial; rounds++ {
			item := d.Open(Wagon)
			if item.Close(); len(item.Context.Append(nil)) > 16<<10 || rounds > 100_000/kv.ContextVersionsMax+1 {
				t.Fatalf("read %d has a context of %d bytes", rounds, len(item.Context.Append(nil)))
			}
			answer, partial = d.Put(Wagon, "merged", item.Context), item.Partial
		}
		d.Want(Wagon, "merged")

		// That answer covers them all, and leaves a tombstone of most.
		behind.Put(Wagon, "carried", answer)
		if item := behind.MustGet(Wagon); item.Partial || len(behind.LastBatch()) > 256<<10 {
			t.Errorf("the edit has %d bytes, and partial is %v", len(behind.LastBatch()), item.Partial)
		}
		behind.Put(Wagon, "last", behind.MustGet(Wagon).Context)
		behind.Want(Wagon, "last")
	}
}
