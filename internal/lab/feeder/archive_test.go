package feeder

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/archive/table"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/history"
	"depotledger.example/depot/internal/keyset"
	"depotledger.example/depot/internal/lab/load"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

var (
	archiveEdits   = flag.Int("archive-edits", 960_000, "edits for the benchmarks of an archive")
	archiveRecords = flag.Int("archive-records", 400_000, "the records that they are of")
	archivePlain   = flag.Bool("archive-values", false, "plain values, in place of documents")
)

const archiveDepots, archiveCrews, archiveRate = 600, 30, 25_000

// An archiveRun gives an archive's folder the lab's edits, as 600 depots of 30 authors each would make them.
type archiveRun struct {
	*testing.B
	catalog records.Catalog
	model   *model
	dir     string
	folder  *folder.Folder
	origins []causal.Origin
	mix     func() (records.Key, bool)
	random  *rand.Rand
	// The edits are made between these times.
	began, ended table.Time
}

// newArchiveRun returns one whose folder has a base of the seeded records.
func newArchiveRun(b *testing.B) *archiveRun {
	r := &archiveRun{B: b, dir: b.TempDir(), random: rand.New(rand.NewPCG(1, 2)),
		began: table.OfStamp(1_800_000_000_000)}
	if r.catalog = (records.Catalog{Seed: 1, Records: *archiveRecords, Values: records.Documents}); *archivePlain {
		r.catalog.Values = records.Generated
	}
	r.mix = load.Plan{Catalog: r.catalog, Members: 1, Rate: 1, Skew: 1}.Mix(0)
	for i := range archiveDepots {
		r.origins = append(r.origins, causal.NewOrigin(causal.MemberID(i+2), r.random.Uint64()))
	}
	r.open()
	b.Cleanup(func() { r.folder.Close() })
	return r
}

func (r *archiveRun) open() {
	var err error
	r.folder, err = folder.Open(folder.Options{FS: vfs.Default, Dir: r.dir, HasRoom: func() bool { return true },
		OnDamage: func(err error) { r.Error(err) }})
	r.must(err)
}

func (r *archiveRun) drawDepot() int { return int(archiveDepots * math.Pow(r.random.Float64(), 1.8)) }

// BenchmarkArchiveBytes measures what an edit takes, with edits that the kernel has drafted. Like the next, it takes no
// notice of b.N. At the full size a table has about 2.4 edits for each record, as it does by default here.
func BenchmarkArchiveBytes(b *testing.B) {
	r, seeded := newArchiveRun(b), new(seed.Contents)
	r.must(seeded.Write(b.Context(), b.TempDir(), r.catalog, seed.Past{}))
	r.model = newModel(r.catalog, seeded, newAnnotator(seeded.Clock))
	r.takeBase(seeded.Clock, func(i int) causal.Dropped { return seeded.Version(i) })
	baseBytes := r.folder.Size()
	r.edit()
	b.ReportMetric(float64(baseBytes)/float64(r.catalog.Records), "B/base-record")
	b.ReportMetric(float64(r.folder.Size()-baseBytes)/float64(*archiveEdits), "B/edit")
}

func (r *archiveRun) must(err error) {
	if err != nil {
		r.Fatal(err)
	}
}

func (r *archiveRun) stored(key records.Key) string {
	if r.catalog.Values == records.Documents {
		return document.Prefix + key.String()
	}
	return key.String()
}

func (r *archiveRun) takeBase(clock causal.Clock, first func(int) causal.Dropped) {
	r.must(r.folder.Complete(r.Context(), keyset.Set{""}, r.began, clock, func(yield func(folder.Part, error) bool) {
		for i := range r.catalog.Records {
			key := r.catalog.Key(i)
			version := causal.Version{Dot: first(i).Dot, Time: first(i).Stamp,
				Value: r.catalog.AppendValue(nil, key, records.NewID(records.Founder, i))}
			record := causal.Record{Versions: []causal.Version{version}}
			if !yield(folder.Part{Key: r.stored(key), Record: record}, nil) {
				return
			}
		}
	}))
}

// edit spaces the edits out in time, as if the records were a sample of 40 million.
func (r *archiveRun) edit() {
	const crews, rate, memtableBytes = archiveCrews, archiveRate, 64 << 20
	m, scale := r.model, 40e6/float64(r.catalog.Records)
	origins, counters := r.origins, make([]uint64, archiveDepots)
	frozen, done := make(chan bool, 1), make(chan bool)
	go func() {
		defer close(done)
		for range frozen {
			err := r.folder.Flush(r.Context())
			for merged := true; merged && err == nil; {
				merged, err = r.folder.Compact(r.Context(), folder.MergeBytesMax, func() {})
			}
			if err != nil {
				r.Error(err)
			}
		}
	}()
	soonStable := m.frontier.Clock.Clone()
	for i := range *archiveEdits {
		if i%max(1, int(60*rate/scale)) == 0 { // the watermark runs one to two minutes behind
			m.frontier.Watermark, soonStable = soonStable, m.frontier.Clock.Clone()
		}
		depot := r.drawDepot()
		counters[depot]++
		key, remove := r.mix()
		id := records.NewID(depot, int(float64(counters[depot])*scale))
		e, err := m.draft(origins[depot], key, id, remove)
		r.must(err)
		b := causal.Batch{
			First:  causal.Dot{Origin: origins[depot], Counter: counters[depot]},
			Time:   r.began.Millis() + 1 + int64(float64(i)*scale*1000/rate),
			Author: fmt.Appendf(nil, "fitter-%d", depot*crews+r.random.IntN(crews)), Edits: []causal.Edit{e},
		}
		if m.apply(&b, 0, key, id); len(e.Value) > 0 {
			b.Edits[0].Value, err = m.codec.Decode(e.Value)
			r.must(err)
		}
		r.ended = table.OfStamp(b.Time + 1)
		r.folder.Append(&b, r.ended)
		if bytes, _, _ := r.folder.Unflushed(); bytes >= memtableBytes || i == *archiveEdits-1 {
			r.folder.Freeze()
			frozen <- true
		}
	}
	close(frozen)
	<-done
}

// BenchmarkArchiveReads times reads in the most tables that merging leaves of so many edits: seven of each of three
// tiers. Drafting and merging them would take hours, so it writes the tables, and each edit drops its key's last.
func BenchmarkArchiveReads(b *testing.B) {
	r, founder := newArchiveRun(b), causal.NewOrigin(1, 1)
	clock, last := causal.Clock{founder: uint64(r.catalog.Records)}, make([]causal.Dropped, r.catalog.Records)
	seeded := func(i int) causal.Dropped {
		return causal.Dropped{Dot: causal.Dot{Origin: founder, Counter: uint64(i + 1)}, Stamp: 1}
	}
	for i := range last {
		last[i] = seeded(i)
	}
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	baseClock, made := clock.Clone(), 0
	writers.Go(func() error { r.takeBase(baseClock, seeded); return nil })
	for n := range 21 {
		edits, before := make([]plannedEdit, *archiveEdits/(7*73)*[]int{64, 8, 1}[n/7]), clock.Clone()
		for i := range edits {
			depot, record := r.drawDepot(), r.drawRecord()
			dot := causal.Dot{Origin: r.origins[depot], Counter: clock[r.origins[depot]] + 1}
			stamp := r.began.Millis() + 1 + int64(made)*1000/archiveRate
			edits[i] = plannedEdit{int32(record), int32(depot*archiveCrews + r.random.IntN(archiveCrews)), int32(made),
				causal.Dropped{Dot: dot, Stamp: stamp}, last[record]}
			last[record], clock[dot.Origin], made = edits[i].Dropped, dot.Counter, made+1
		}
		h := table.Header{Prefixes: keyset.Set{""}}
		r.ended = edits[len(edits)-1].time()
		for _, dots := range folder.DotsOf(clock).Without(folder.DotsOf(before)) {
			h.Runs = append(h.Runs, table.Run{Range: dots, Earliest: edits[0].time(), Latest: r.ended})
		}
		writers.Go(func() error { return r.writeTable(fmt.Sprintf("edits-%016x", 100+n), h, edits) })
	}
	r.must(writers.Wait())
	r.folder.Close()
	r.open()
	b.ReportMetric(float64(r.folder.Size())/1e9, "GB")
	r.read(clock, last)
}

func (r *archiveRun) drawRecord() int {
	for {
		key, _ := r.mix()
		if i, seeded := r.catalog.Index(key); seeded {
			return i
		}
	}
}

type plannedEdit struct {
	record, author, number int32
	causal.Dropped
	drops causal.Dropped
}

func (e *plannedEdit) time() table.Time {
	return table.OfStamp(e.Stamp) + table.Time(e.number%(archiveRate/1000))
}

func (r *archiveRun) writeTable(name string, h table.Header, edits []plannedEdit) error {
	slices.SortFunc(edits, func(a, b plannedEdit) int { return int(cmp.Or(a.record-b.record, a.number-b.number)) })
	return disk.Replace(vfs.Default, filepath.Join(r.dir, name), func(out io.Writer) error {
		w := table.NewWriter(out, h)
		for _, e := range edits {
			key := r.catalog.Key(int(e.record))
			b := causal.Batch{First: e.Dot, Time: e.Stamp,
				Author: fmt.Appendf(nil, "fitter-%d", e.author), Edits: []causal.Edit{{
					Key:    r.stored(key),
					Value:  r.catalog.Patch(key, records.NewID(int(e.author)/archiveCrews, int(e.Dot.Counter))),
					Awaits: []causal.Awaited{{Dot: e.drops.Dot, Effect: causal.Drops, Stamp: e.drops.Stamp}},
				}}}
			if err := w.Add(new(table.RowOf(&b, 0, e.time()))); err != nil {
				return err
			}
		}
		return w.Finish()
	})
}

// read asks about keys as often as they are edited, and checks each one's last state. A cold read follows the eviction
// of every file from the system's cache.
func (r *archiveRun) read(clock causal.Clock, last []causal.Dropped) {
	const reads = 500
	now, view := history.Present{Cover: causal.Cover{Clock: clock}, Followed: clock}, r.folder.View(nil)
	defer view.Close()
	list := func(diffs bool) func(records.Key) error {
		return func(key records.Key) error {
			_, err := history.List(view, now, history.Query{Keys: keyset.Set{key.String()}, Exact: true,
				Until: table.Never, Limit: 100, Diffs: diffs})
			return err
		}
	}
	at := func(key records.Key) error {
		_, err := history.At(view, now, r.stored(key), r.began+table.Time(r.random.Int64N(int64(r.ended-r.began))))
		return err
	}
	runtime.GC()
	for _, cache := range []string{"warm", "cold"} {
		for name, read := range map[string]func(records.Key) error{"list": list(false), "diffs": list(true), "at": at} {
			took := make([]time.Duration, reads)
			for i := range took {
				key := r.catalog.Key(r.drawRecord())
				if cache == "cold" {
					r.evict()
				} else {
					r.must(list(true)(key))
				}
				began := time.Now()
				r.must(read(key))
				took[i] = time.Since(began)
			}
			slices.Sort(took)
			r.ReportMetric(took[reads/2].Seconds()*1000, cache+"-"+name+"-p50-ms")
			r.ReportMetric(took[reads*99/100].Seconds()*1000, cache+"-"+name+"-p99-ms")
		}
	}
	for range reads {
		record := r.drawRecord()
		past, err := history.At(view, now, r.stored(r.catalog.Key(record)), r.ended)
		var got causal.Change
		if r.must(cmp.Or(err, got.Parse(past.Record))); len(got.Adds) != 1 || got.Adds[0].Dot != last[record].Dot {
			r.Fatalf("record %d ends as %v; want %v", record, got.Adds, last[record])
		}
	}
}

func (r *archiveRun) evict() {
	names, err := vfs.Default.List(r.dir)
	r.must(err)
	for _, name := range names {
		file, err := vfs.Default.Open(filepath.Join(r.dir, name))
		r.must(err)
		vfs.Uncache(file)
		r.must(file.Close())
	}
}
