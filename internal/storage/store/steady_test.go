package store_test

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"depotledger.example/depot/internal/budget/heaplimit"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

var (
	steadyRecords   = flag.Int("steady-records", 300_000, "records in TestSteadyEdits")
	steadyMemory    = flag.Int64("steady-memory", 40, "bytes of the store's memory for each record; 16 is --memory 1GiB for 40 million")
	steadyEdits     = flag.Float64("steady-edits", 3, "edits for each record in the warm-up, and again in the measurement")
	steadyRate      = flag.Int("steady-rate", 0, "edits a second of real time; zero uses fake time, in which compaction is never late")
	steadyDocuments = flag.Bool("steady-documents", false, "patch documents, instead of replacing values")
	steadyPresent   = flag.Bool("steady-present", false, "let edits become stable, as when no member is away")
)

// TestSteadyEditsWriteFewBytes is also the store's benchmark: see internal/lab/README.md. Only bytes are judged.
func TestSteadyEditsWriteFewBytes(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes several seconds")
	} else if memory := *steadyMemory * int64(*steadyRecords); memory > 32<<20 {
		defer heaplimit.Start(4 * memory)() // as a member does, with room for the model
	}
	if *steadyRate > 0 {
		measureSteadyEdits(t, *steadyRate)
	} else {
		synctest.Test(t, func(t *testing.T) { measureSteadyEdits(t, fleetRate) })
	}
}

func measureSteadyEdits(t *testing.T, rate int) {
	const writtenMax, storedMax = 150, 215
	files, dir := &tableMeter{FS: vfs.Default}, t.TempDir()
	s, err := store.Open(store.Options{FS: files, Dir: dir + "/store", Memory: *steadyMemory * int64(*steadyRecords)})
	check(t, err)
	defer s.Close()
	s.HashHistory.Keep([]causal.MemberID{1, 2, 3})
	f, edits := newFleet(*steadyRecords, *steadyDocuments), int(*steadyEdits*float64(*steadyRecords))
	f.seed(t, s, dir)
	feed(s, f, edits, rate)

	files.written.Store(0)
	var peak int64
	var late time.Duration
	spent := cpuTime(func() { peak, late = feed(s, f, edits, rate) })
	written, stored := float64(files.written.Load())/float64(edits), float64(peak)/float64(*steadyRecords)
	check(t, s.Flush(t.Context()))
	feed(s, f, *steadyRecords/200, rate) // so that reads meet a memtable too
	for before := int64(0); before != files.written.Load(); time.Sleep(time.Second) {
		before = files.written.Load()
	}
	var heap runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&heap)

	const reads, pages, pageRecords = 100_000, 2000, 100
	random := rand.New(rand.NewPCG(1, 2))
	read, page := f.timeReads(t, s, random, reads), f.timePages(t, s, random, pages, pageRecords)
	making := cpuTime(func() { feed(nil, f, edits/10, 0) }) * 10
	t.Logf("an edit writes %.1f bytes, and takes %.2f µs; the feed was at most %s late", written, (spent-making).Seconds()*1e6/float64(edits), late)
	t.Logf("a record takes at most %.1f bytes of disk; the heap has %d MiB beside the model", stored, (int(heap.HeapAlloc)-f.memory())>>20)
	t.Logf("a read takes %.1f µs, and a page of %d %.0f µs", read.Seconds()*1e6/reads, pageRecords, page.Seconds()*1e6/pages)
	if !*steadyDocuments && (written > writtenMax || stored > storedMax) {
		t.Errorf("want at most %d bytes written for an edit, and %d stored for a record", writtenMax, storedMax)
	}
}

// feed commits edits at a rate, and returns the store's greatest size and how far the edits fell behind. With no store it only makes them.
func feed(s *store.Store, f *fleet, edits, rate int) (peak int64, late time.Duration) {
	const frameEdits = 250
	began := time.Now()
	for done := 0; done < edits; done += frameEdits {
		if s == nil {
			f.edit(frameEdits, func(string, *causal.Change) {})
			continue
		}
		wait := time.Until(began.Add(time.Duration(done) * (time.Second / time.Duration(rate))))
		time.Sleep(wait)
		for eased, stalled := s.WriteStall(); stalled; eased, stalled = s.WriteStall() {
			<-eased
		}
		b := s.NewBatch()
		f.edit(frameEdits, func(key string, c *causal.Change) {
			b.Change(key, *c)
			b.RaiseClock(causal.Head{Dot: c.Adds[0].Dot, Digest: 1}, 1, causal.Life{Last: c.Adds[0].Time})
		})
		if *steadyPresent && done%fleetRate == 0 {
			b.RaiseWatermark(s.Progress().Clock)
		}
		b.Commit(uint64(f.next))
		peak, late = max(peak, s.Size()), max(late, -wait)
	}
	return peak, late.Round(time.Millisecond)
}

// cpuTime returns what the whole process has used while work ran.
func cpuTime(work func()) time.Duration {
	used := func() time.Duration {
		var u syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only for a bad argument
		return time.Duration(u.Utime.Nano() + u.Stime.Nano())
	}
	before := used()
	work()
	return used() - before
}

func check(t *testing.T, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

// A tableMeter counts the bytes that are written to tables.
type tableMeter struct {
	vfs.FS
	written atomic.Int64
}

type meteredFile struct {
	vfs.File
	written *atomic.Int64
}

func (m *tableMeter) Create(name string) (vfs.File, error) {
	f, err := m.FS.Create(name)
	if err == nil && strings.HasSuffix(name, disk.TableSuffix) {
		f = meteredFile{f, &m.written}
	}
	return f, err
}

func (f meteredFile) Write(p []byte) (int, error) {
	f.written.Add(int64(len(p)))
	return f.File.Write(p)
}
