package replica_test

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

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
	catchUpKill      = flag.Bool("kill", false, "whether BenchmarkCatchUp stops without a flush, and times the start")
	catchUpIdle      = flag.Duration("idle", 0, "before BenchmarkCatchUp's edits. With 27s its index is saved in the midst of them")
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

// A frame is some of one link's packed batches, each after its length.
type frame struct {
	link, arrives, batches int
	payload                []byte
}

// framesOf shares some edits out among links by their origins, and returns the links' frames as they arrive.
func framesOf(b *testing.B, path string) (_ *packed.Codebook, frames []frame) {
	file, err := os.ReadFile(path)
	Must(b, err)
	r := codec.NewReader(file)
	book, err := packed.ParseCodebook(r.Bytes())
	Must(b, err)
	var filling [catchUpLinks]frame
	for serial := 0; r.More(); serial++ {
		link := serial % catchUpOrigins % catchUpLinks
		f := &filling[link]
		f.link, f.arrives = link, serial+*catchUpDisorder*link/catchUpLinks
		if f.payload, f.batches = codec.AppendBytes(f.payload, r.Bytes()), f.batches+1; f.batches == frameBatches {
			frames, *f = append(frames, *f), frame{link: link}
		}
	}
	frames = append(frames, slices.DeleteFunc(filling[:], func(f frame) bool { return f.batches == 0 })...)
	slices.SortStableFunc(frames, func(a, b frame) int { return a.arrives - b.arrives })
	return book, frames
}

// A linkReader unpacks and delivers one link's frames.
type linkReader struct {
	sync.Mutex
	heads   causal.Table[causal.Hash]
	batches []packed.Batch
}

func (l *linkReader) deliver(ctx context.Context, r *replica.Replica, book *packed.Codebook, payload []byte) error {
	plain := make([]byte, 0, 9*len(payload)/4)
	l.batches = l.batches[:0]
	for from := codec.NewReader(payload); from.More(); {
		form, start := from.Bytes(), len(plain)
		head := l.heads.At(book.Origin(form))
		if *head == 0 {
			*head = causal.FirstLink(book.Origin(form))
		}
		plain, _ = book.Unpack(plain, form, *head) // or it fails to parse
		*head = causal.HashOf(plain[start:])
		l.batches = append(l.batches, packed.Batch{Plain: slices.Clip(plain[start:]), Bytes: form, Book: book, Hash: *head})
	}
	tally, err := r.DeliverPacked(ctx, l.batches)
	if err == nil && tally.Dropped > 0 {
		return fmt.Errorf("%d edits are dropped", tally.Dropped)
	}
	return err
}

// deliverFrames reads as many links at once as there are cores.
func deliverFrames(b *testing.B, r *replica.Replica, book *packed.Codebook, frames []frame) {
	var links [catchUpLinks]linkReader
	var taking sync.Mutex
	var readers errgroup.Group
	for range runtime.GOMAXPROCS(0) {
		readers.Go(func() (err error) {
			for pace := r.Options().Budget.Scheduler().Link(); err == nil; pace.Yield() {
				if taking.Lock(); len(frames) == 0 {
					taking.Unlock()
					break
				}
				f, link := frames[0], &links[frames[0].link]
				frames[0], frames = frame{}, frames[1:]
				link.Lock() // before the link's next frame can be taken
				taking.Unlock()
				err = link.deliver(b.Context(), r, book, f.payload)
				link.Unlock()
			}
			return err
		})
	}
	Must(b, readers.Wait())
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
// trail each other, so most are parked first. Run it with -benchtime 1x.
//
// It reports the time until every edit is shown, until a query is answered, and until the store has flushed them all.
// The processor time and the bytes include the flushes and compactions up to then.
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
	if time.Sleep(*catchUpIdle); *catchUpProfile != "" {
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
	_, unflushed := r.StoreBytes()
	if !*catchUpKill {
		Must(b, r.Store().Flush(b.Context()))
		report("flushed")
	}
	pprof.StopCPUProfile()
	b.ReportMetric(float64(indexes.Edits().LookedUp)/edits, "rows-read")
	indexes.Close()
	if got := r.Clock().Total() - before; got < uint64(edits) {
		b.Fatalf("it has %d edits of %.0f", got, edits)
	}
	if Must(b, r.Close()); !*catchUpKill {
		return
	}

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
}
