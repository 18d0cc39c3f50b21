package replica_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"log/slog"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/budget/heaplimit"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replica"
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/selector"
)

var (
	catchUpDocuments = flag.Int("documents", 1_000_000, "in BenchmarkCatchUp")
	catchUpEdits     = flag.Int("edits", 1_000_000, "in BenchmarkCatchUp")
	catchUpIndexes   = flag.Int("indexes", 1, "in BenchmarkCatchUp")
	catchUpMemory    = flag.Int64("memory", 1024, "MiB, in BenchmarkCatchUp")
	catchUpDisorder  = flag.Int("disorder", 50_000, "the edits by which the slowest link trails, in BenchmarkCatchUp")
	catchUpInputs    = flag.String("inputs", "", "a folder that keeps BenchmarkCatchUp's store and edits between runs")
	catchUpProfile   = flag.String("timed-profile", "", "a file for the profile of BenchmarkCatchUp's timed part")
	startProfile     = flag.String("start-profile", "", "a file for that of its start")
)

const catchUpOrigins, catchUpLinks, frameBatches = 599, 28, 200

func catchUpCatalog() records.Catalog {
	return records.Catalog{Seed: 1, Records: *catchUpDocuments, Values: records.Documents}
}

func openToCatchUp(b *testing.B, dir string, shares *budget.Budget) (*replica.Replica, *index.Set) {
	r, err := replica.Open(replica.Options{MaxSiblings: 1024, Options: engine.Options{
		FS: vfs.Default, Dir: dir, Member: 3, LogLimit: 8 << 30, Memory: *catchUpMemory << 20, Round: time.Second,
		OnFailure: func(error) {}, Budget: shares,
	}})
	Must(b, err)
	r.Heads().KeepHistoryOf(nil)
	return r, index.Open(r.Engine, r.KV(), slog.Default())
}

// makeInputs seeds a store, and writes the lab's patches of it to a file: a codebook, and then each packed batch.
func makeInputs(b *testing.B, dir string) {
	fields, contents := records.IndexedFields[:*catchUpIndexes], new(seed.Contents)
	Must(b, os.MkdirAll(dir, 0o755))
	Must(b, contents.Write(b.Context(), dir, catchUpCatalog(), seed.Past{Indexed: fields}))
	var declarations []index.Declaration
	for _, field := range slices.Sorted(slices.Values(fields)) {
		d := index.Declaration{Name: records.IndexName(field), Prefix: records.Prefix, Fields: []string{"/" + field}}
		declarations = append(declarations, d)
	}
	patcher, packer := seed.NewPatcher(catchUpCatalog(), 2, catchUpOrigins), packed.NewPacker(new(packed.Codebook))
	patcher.Hear(contents.Clock)
	patcher.Annotate(declarations)
	batches := make([][]byte, *catchUpEdits)
	for i := range batches {
		batches[i] = patcher.Make(patcher.Draw())
	}
	for _, batch := range batches[len(batches)/2:][:min(len(batches)/2, 50_000)] {
		_, _, _ = packer.Pack(nil, batch) // as below
	}
	packer.Extend()
	file := codec.AppendBytes(nil, packer.Codebook().Append(nil))
	for _, batch := range batches {
		form, _, err := packer.Pack(nil, batch)
		Must(b, err)
		file = codec.AppendBytes(file, form)
	}
	Must(b, os.WriteFile(filepath.Join(dir, "edits"), file, 0o644))
}

// framesOf shares some edits out among links by their origins, and returns the links' frames as they arrive.
func framesOf(b *testing.B, path string) (_ *packed.Codebook, frames [][]byte) {
	file, err := os.ReadFile(path)
	Must(b, err)
	r := codec.NewReader(file)
	book, err := packed.ParseCodebook(r.Bytes())
	Must(b, err)
	type frame struct {
		arrives, batches int
		payload          []byte
	}
	var all []frame
	var filling [catchUpLinks]frame
	for serial := 0; r.More(); serial++ {
		link := serial % catchUpOrigins % catchUpLinks
		f := &filling[link]
		f.payload, f.arrives = codec.AppendBytes(f.payload, r.Bytes()), serial+*catchUpDisorder*link/catchUpLinks
		if f.batches++; f.batches == frameBatches {
			all, *f = append(all, *f), frame{}
		}
	}
	all = append(all, filling[:]...)
	slices.SortStableFunc(all, func(a, b frame) int { return a.arrives - b.arrives })
	for _, f := range all {
		frames = append(frames, f.payload)
	}
	return book, frames
}

// deliverFrames unpacks and delivers them, as links do.
func deliverFrames(b *testing.B, r *replica.Replica, book *packed.Codebook, frames [][]byte) {
	var heads causal.Table[causal.Hash]
	var batches []packed.Batch
	pace := r.Options().Budget.Scheduler().Link()
	for i, payload := range frames {
		plain := make([]byte, 0, 9*len(payload)/4)
		for from := codec.NewReader(payload); from.More(); {
			form, start := from.Bytes(), len(plain)
			head := heads.At(book.Origin(form))
			if *head == 0 {
				*head = causal.FirstLink(book.Origin(form))
			}
			plain, _ = book.Unpack(plain, form, *head) // or it fails to parse
			*head = causal.HashOf(plain[start:])
			batches = append(batches, packed.Batch{Plain: slices.Clip(plain[start:]), Bytes: form, Book: book, Hash: *head})
		}
		if tally, err := r.DeliverPacked(b.Context(), batches); err != nil || tally.Dropped > 0 {
			b.Fatalf("%d edits are dropped: %v", tally.Dropped, err)
		}
		batches, frames[i] = batches[:0], nil
		pace.Yield()
	}
	Must(b, r.Log().Sync(b.Context(), r.Log().Head()))
}

// awaitQuery waits until a query is answered, for which the indexes must have followed the whole log.
func awaitQuery(b *testing.B, indexes *index.Set) {
	where, err := selector.Parse([]byte(`{"/odometer":{"$lt":1000}}`))
	Must(b, err)
	for *catchUpIndexes > 0 {
		if _, _, err = indexes.Query(b.Context(), index.Query{Prefix: records.Prefix, Where: where, Limit: 1}); !errors.Is(err, index.ErrBuilding) {
			break
		}
		time.Sleep(10 * time.Millisecond)
	}
	Must(b, err)
}

func profileTo(b *testing.B, path string) (stop func()) {
	file, err := os.Create(path)
	Must(b, errors.Join(err, pprof.StartCPUProfile(file)))
	return func() {
		pprof.StopCPUProfile()
		Must(b, file.Close())
	}
}

// BenchmarkCatchUp delivers the lab's patches as fast as they are taken. They come from 599 origins, over links that
// trail each other, so most are parked first. It then starts again as after a kill. Run it with -benchtime 1x.
//
// It reports the time until every edit is shown, and until a query is answered. The processor time and the bytes
// include the flushes and compactions up to then.
func BenchmarkCatchUp(b *testing.B) {
	inputs, dir := cmp.Or(*catchUpInputs, b.TempDir()), b.TempDir()
	if _, err := os.Stat(filepath.Join(inputs, "edits")); err != nil {
		makeInputs(b, inputs)
	}
	for _, name := range seed.Folders[:1+min(*catchUpIndexes, 1)] {
		Must(b, os.CopyFS(filepath.Join(dir, name), os.DirFS(filepath.Join(inputs, name))))
	}
	defer heaplimit.Start(*catchUpMemory << 20)()
	book, frames := framesOf(b, filepath.Join(inputs, "edits"))
	machine := budget.ThisMachine()
	shares := &budget.Budget{Cores: machine.Cores, Used: machine.Used, Live: machine.Scheduler}
	r, indexes := openToCatchUp(b, dir, shares)
	awaitQuery(b, indexes)
	ctx, cancel := context.WithCancel(b.Context())
	defer cancel()
	go func() {
		for machine.Idle(); signal.Sleep(ctx, time.Second); {
			shares.Review(machine.Idle(), time.Second)
		}
	}()
	if *catchUpProfile != "" {
		defer profileTo(b, *catchUpProfile)()
	}

	before, edits, began := r.Clock().Total(), float64(*catchUpEdits), time.Now()
	first, err := process.UsageOf(os.Getpid())
	Must(b, err)
	report := func(until string) {
		now, err := process.UsageOf(os.Getpid())
		Must(b, err)
		b.ReportMetric(edits/time.Since(began).Seconds(), until+"/s")
		b.ReportMetric((now.CPU-first.CPU).Seconds()*1e6/edits, until+"-cpu-µs")
		b.ReportMetric(float64(now.DiskWritten-first.DiskWritten)/edits, "written-B")
	}
	deliverFrames(b, r, book, frames)
	report("shown")
	awaitQuery(b, indexes)
	report("indexed")
	pprof.StopCPUProfile()
	b.ReportMetric(float64(indexes.Edits().LookedUp)/edits, "rows-read")
	_, unflushed := r.StoreBytes()
	indexes.Close()
	Must(b, r.Close())

	if *startProfile != "" {
		defer profileTo(b, *startProfile)()
	}
	began = time.Now()
	r, indexes = openToCatchUp(b, dir, shares)
	defer r.Close()
	defer indexes.Close()
	b.ReportMetric(time.Since(began).Seconds(), "start-s")
	awaitQuery(b, indexes)
	b.ReportMetric(time.Since(began).Seconds(), "first-query-s")
	b.ReportMetric(float64(unflushed)/1e6, "replayed-MB")
	if got := r.Clock().Total() - before; got < uint64(edits) {
		b.Fatalf("it has %d edits of %.0f", got, edits)
	}
}
