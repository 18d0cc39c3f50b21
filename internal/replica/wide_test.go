package replica

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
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
	"depotledger.example/depot/internal/storage/envelope"
	"depotledger.example/depot/internal/storage/vfs"
)

// valueOf returns the value of a crowd's sibling: text that follows from its dot, and so is its own envelope.
func valueOf(d causal.Dot, size int) []byte {
	word := d.AppendString(nil)
	return bytes.Repeat(word, size/len(word)+1)[:size]
}

// crowd delivers what some depots wrote to one key before any had heard of another.
func (d *depot) crowd(depots, each, size int) {
	d.t.Helper()
	for n := range uint64(each) {
		var batches [][]byte
		for _, i := range rand.Perm(depots) {
			dot := causal.Dot{Origin: causal.NewOrigin(causal.MemberID(100+i), 1), Counter: n + 1}
			batches = append(batches, causal.Batch{First: dot, Edits: []causal.Edit{{Key: wagon, Value: valueOf(dot, size)}}}.Append(nil))
			if len(batches)*size >= 64<<10 {
				d.deliver(batches...)
				batches = nil
			}
		}
		d.deliver(batches...)
	}
}

func (d *depot) open(key string) Item {
	d.t.Helper()
	item, _, err := d.Get(d.ctx, key)
	must(d.t, err)
	return item
}

// onRealDisk starts a depot whose files are not in the heap.
func onRealDisk(t *testing.T, member causal.MemberID) *depot {
	r, err := Open(Options{FS: vfs.Default, Dir: t.TempDir(), Member: member, LogLimit: 8 << 20, Memory: 16 << 20, MaxSiblings: 1024, Round: time.Hour, OnFailure: func(error) {}})
	must(t, err)
	d := &depot{Replica: r, t: t}
	t.Cleanup(d.stop)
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
func (d *depot) resync(sender *depot, after func(*Snapshot)) {
	d.t.Helper()
	incoming, err := d.Transfers().BeginIncoming(d.ctx, sender.opts.Member, true)
	must(d.t, err)
	err = sender.Transfers().TakeSnapshot(d.ctx, "lent")
	must(d.t, err)
	snapshot, err := sender.Transfers().OpenSnapshot("lent")
	must(d.t, err)
	must(d.t, incoming.Accept(d.ctx, snapshot.Offer(incoming.Ask)))
	must(d.t, snapshot.Send(incoming.Ask, true, "", incoming.Add))
	after(snapshot)
	must(d.t, errors.Join(snapshot.Close(), sender.Transfers().DropSnapshot("lent"), incoming.Install(d.ctx)))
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
	d := newDepot(t, 1)
	bomb := d.values.Encoder().Append(nil, make([]byte, envelope.BytesMax))
	for i := range causal.MemberID(50) {
		d.deliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(100+i, 1), Counter: 1}, Edits: []causal.Edit{{Key: wagon, Value: bomb}}}.Append(nil))
	}
	item := d.open(wagon)
	if len(item.Siblings) != 1 {
		t.Errorf("an item holds %d values of a megabyte", len(item.Siblings))
	}
	if whole, err := item.Whole(); err != nil || len(whole.Siblings) != 50 {
		t.Errorf("it gives %d in all: %v", len(whole.Siblings), err)
	}
}

func TestAWideRecordHoldsUpNoOtherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1, func(o *Options) { o.Memory = 8 << 20 })
		defer d.stop()
		own := d.put(wagon, "own", causal.Context{})
		d.crowd(3, 1, envelope.BytesMax)
		must(t, d.store.Compact(d.ctx))
		synctest.Wait()
		// Its values take as long to read as the test likes.
		hung := make(chan struct{})
		d.files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, StoreDir) && op.Offset > 1<<20 && op.Offset < 3<<20 {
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
					_, _, err = d.Write(d.ctx, Request{Ops: []Op{{Key: wagon, Value: []byte("x"), Context: own}}})
				} else {
					var item Item
					item, _, err = d.Get(d.ctx, wagon)
					item.Close()
				}
				if errors.Is(err, ErrOverloaded) {
					refused.Add(1)
				} else if err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		if waiting := 100 - refused.Load(); waiting != waitersMin+1 {
			t.Errorf("%d calls wait for the record, each with a place in the API", waiting)
		}
		d.put("other", "v", causal.Context{})
		d.deliver(causal.Batch{First: causal.Dot{Origin: causal.NewOrigin(9, 1), Counter: 1}, Edits: []causal.Edit{{Key: wagon}}}.Append(nil))
		d.want("other", "v")
		close(hung)
		calls.Wait()
	})
}

func TestWritersOfAWideRecordCannotPassTheLimitTogether(t *testing.T) {
	d := newDepot(t, 1, func(o *Options) { o.MaxSiblings = 8 })
	d.crowd(5, 1, 40<<10)
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() { d.Write(d.ctx, Request{Ops: []Op{{Key: wagon, Value: []byte("x")}}}) })
	}
	if writers.Wait(); len(d.get(wagon).Siblings) != 8 {
		t.Errorf("there are %d siblings, want 8", len(d.get(wagon).Siblings))
	}
}

func TestATransferResumesInsideARecord(t *testing.T) {
	sender, asker := newDepot(t, 1), newDepot(t, 2)
	sender.crowd(40, 1, 40<<10)
	asker.transfer(sender)
	sender.put(wagon, "first ten", sender.open(wagon).First(10).Context)
	sender.crowd(40, 3, 40<<10)
	sender.put("z", "last", causal.Context{})

	incoming, parts := asker.ask(sender)
	for _, p := range parts[:len(parts)/2] {
		must(t, incoming.Add(p))
	}
	must(t, incoming.Pause())
	asker = asker.crash()
	if incoming = asker.Transfers().Incoming(); incoming.Split.Key != wagon {
		t.Fatalf("the incoming delta had come to %v", incoming.Split)
	}
	incoming.Ask.Split = incoming.Split
	rest := asker.borrow(incoming, sender)
	if len(rest) > len(parts)/2+1 {
		t.Errorf("%d parts of %d were sent again", len(rest), len(parts))
	}
	for _, p := range slices.Concat(parts[1:3], rest) { // what is sent twice does no harm
		must(t, incoming.Add(p))
	}
	must(t, incoming.Install(asker.ctx))
	wantSame(t, asker, sender)
}

func wantSame(t *testing.T, got, want *depot) {
	t.Helper()
	if a, b := got.get(wagon).Siblings, want.get(wagon).Siblings; !slices.EqualFunc(a, b, func(v, w causal.Version) bool { return v.Dot == w.Dot && bytes.Equal(v.Value, w.Value) }) {
		t.Fatalf("the %d siblings are not the other's %d", len(a), len(b))
	}
}

func TestALargeDocumentIsDraftedWhileOtherKeysAreWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDepot(t, 1)
		defer d.stop()
		const key = document.Prefix + wagon
		patch := func(text string, seen causal.Context) causal.Context {
			return d.write(Op{Key: key, Value: []byte(text), Context: seen, Blind: seen.Seen == nil})[0].Context
		}
		seen := patch(`{"notes":"`+strings.Repeat("n", 2*smallDocumentBytes)+`"}`, causal.Context{})
		patchLate := func(text string, seen causal.Context) (written causal.Context) {
			d.documents.large <- struct{}{} // as while another is being merged
			var patcher sync.WaitGroup
			patcher.Go(func() { written = patch(text, seen) })
			synctest.Wait()
			d.put("other", "takes the dot that the patch was drafted with", d.get("other").Context)
			<-d.documents.large
			patcher.Wait()
			return written
		}
		for range 4 {
			seen = patchLate(`{"stock":{"$inc":5}}`, seen)
		}
		wantStock := func(want string) {
			t.Helper()
			if got := d.get(key).Document.JSON; !bytes.HasSuffix(got, []byte(`"stock":`+want+"}")) {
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
func wantCrowd(t *testing.T, item Item, siblings, size int) {
	t.Helper()
	defer item.Close()
	n, covered, last := 0, 0, causal.Dot{}
	for v, err := range item.All() {
		if must(t, err); v.Dot.Compare(last) <= 0 || !bytes.Equal(v.Value, valueOf(v.Dot, size)) {
			t.Fatalf("sibling %s, after %s, is %.40q", v.Dot, last, v.Value)
		}
		if n, last = n+1, v.Dot; item.Context.Seen.Has(v.Dot) && !item.Context.Except.Has(v.Dot) {
			covered++
		}
	}
	if n != siblings || covered != min(n, ContextVersionsMax) || item.Partial != (n > ContextVersionsMax) {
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
			watcher, _, err := d.Watch(d.ctx, "", Session{})
			must(t, err)
			steps := []struct {
				name string
				do   func()
			}{
				{"delivery", func() { d.crowd(crowd.depots, crowd.each, crowd.size) }},
				{"a read", func() { wantCrowd(t, d.open(wagon), siblings, crowd.size) }},
				{"a compaction", func() { must(t, d.store.Compact(d.ctx)) }},
				{"a scan", func() {
					page, _, err := d.Scan(d.ctx, Query{Limit: 10, ConflictsOnly: true})
					must(t, err)
					wantCrowd(t, page.Items[0], siblings, crowd.size)
				}},
				{"a watch", func() {
					watcher.keys, watcher.cursor = []string{wagon}, d.log.From(d.log.Head()+1)
					changes, err := watcher.Next(d.ctx)
					must(t, err)
					wantCrowd(t, changes[0].Item, siblings, crowd.size)
				}},
				{"a refused write", func() {
					_, _, err := d.Write(d.ctx, Request{Ops: []Op{{Key: wagon, Value: []byte("x")}}})
					wantError(t, "one more", err, ErrTooManySiblings)
				}},
				{"a resync and a backup", func() {
					fresh.resync(d, func(s *Snapshot) {
						must(t, s.Export(func(string, int64) (io.Writer, error) { return io.Discard, nil }))
					})
					wantCrowd(t, fresh.open(wagon), siblings, crowd.size)
				}},
				{"a resolution", func() {
					for partial := true; partial; {
						item := d.open(wagon)
						item.Close()
						d.put(wagon, "merged", item.Context)
						partial = item.Partial
					}
					d.want(wagon, "merged")
				}},
				{"a resync that removes it", func() {
					fresh.resync(d, func(*Snapshot) {})
					fresh.want(wagon, "merged")
				}},
			}
			for _, step := range steps {
				grown := heapDuring(step.do)
				if t.Logf("%s took %d MiB", step.name, grown>>20); grown > heapMax {
					t.Fail()
				}
			}
			for _, d := range []*depot{d, fresh} {
				// A member of a small cluster keeps four bytes of each edit's hash.
				if must(t, d.store.Compact(d.ctx)); d.store.Size() > int64(64<<10+4*siblings) {
					t.Errorf("%d bytes are left of what was replaced", d.store.Size())
				}
			}
		})
	}
}

func TestALongAnswerIsOfOneMomentWhateverHappensMeanwhile(t *testing.T) {
	d := newDepot(t, 1)
	d.crowd(20, 2, 64<<10)
	item := d.open(wagon)
	d.put(wagon, "merged", item.Context)
	must(t, d.store.Compact(d.ctx))
	d.want(wagon, "merged")
	d.stop()
	wantCrowd(t, item, 40, 64<<10)
}

func TestAReadOfAHundredThousandSiblingsHasASmallContextAndTheyCanBeResolved(t *testing.T) {
	for _, goneMax := range []int{0, 1} {
		tune := func(o *Options) { o.GoneMax = goneMax }
		d, behind := newDepot(t, 1, roomy, tune), newDepot(t, 2, roomy, tune)
		d.crowd(500, 200, 8)
		behind.transfer(d)
		var answer causal.Context
		for rounds, partial := 0, true; partial; rounds++ {
			item := d.open(wagon)
			if item.Close(); len(item.Context.Append(nil)) > 16<<10 || rounds > 100_000/ContextVersionsMax+1 {
				t.Fatalf("read %d has a context of %d bytes", rounds, len(item.Context.Append(nil)))
			}
			answer, partial = d.put(wagon, "merged", item.Context), item.Partial
		}
		d.want(wagon, "merged")

		// That answer covers them all, and leaves a tombstone of most.
		behind.put(wagon, "carried", answer)
		if item := behind.get(wagon); item.Partial || len(behind.lastBatch()) > 256<<10 {
			t.Errorf("the edit has %d bytes, and partial is %v", len(behind.lastBatch()), item.Partial)
		}
		behind.put(wagon, "last", behind.get(wagon).Context)
		behind.want(wagon, "last")
	}
}
