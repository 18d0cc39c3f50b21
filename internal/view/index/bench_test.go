package index_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/lab/process"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/view/index"
	"depotledger.example/depot/internal/view/selector"
)

var (
	benchDocuments = flag.Int("documents", 200_000, "in BenchmarkIndexes")
	benchEdits     = flag.Int("edits", 100_000, "in each round of BenchmarkIndexes")
	benchTerms     = flag.Bool("terms", true, "whether edits carry terms, in BenchmarkIndexes")
	benchRounds    = flag.Int("rounds", 3, "of the lab's patches, in BenchmarkIndexes")
)

// A bench is a replica of the lab's documents, on the real disk.
type bench struct {
	*testing.B
	catalog records.Catalog
	random  *rand.Rand
	patcher *seed.Patcher
	replica *replica.Replica
	indexes *index.Set
}

// BenchmarkIndexes gives the processor time of each part of the work, with its flushes and compactions. Run it with -benchtime 1x -cpu 1.
func BenchmarkIndexes(tb *testing.B) {
	b := &bench{B: tb, catalog: records.Catalog{Seed: 1, Records: *benchDocuments, Values: records.Documents}, random: rand.New(rand.NewPCG(1, 0))}
	b.patcher = seed.NewPatcher(b.catalog, 2, 600)
	b.open()
	for _, fields := range [][]string{{"/status"}, {"/odometer"}, {"/depot"}} {
		b.measure(fmt.Sprint("build ", fields), b.catalog.Records, func() { b.build(fields) })
	}
	var declarations []index.Declaration
	for _, s := range b.indexes.Statuses() {
		declarations = append(declarations, s.Declaration)
		fmt.Printf("%-28s %6.1f bytes a document\n", fmt.Sprint("disk ", s.Fields), float64(s.Bytes)/float64(b.catalog.Records))
	}
	if *benchTerms {
		b.patcher.Hear(b.replica.Clock())
		b.patcher.Annotate(declarations)
	}
	b.follow("to warm up", *benchEdits, nil)
	b.follow("no indexed field", *benchEdits/4, func(n int) string { return fmt.Sprintf(`{"job":"%d","note":"pad worn"}`, n) })
	b.follow("one indexed field", *benchEdits/4, func(n int) string { return fmt.Sprintf(`{"job":"%d","odometer":%[1]d}`, n) })
	b.follow("three indexed fields", *benchEdits/4, func(n int) string {
		return fmt.Sprintf(`{"job":"%d","odometer":%[1]d,"status":"s%d","depot":"d%03d"}`, n, n%7, n%600)
	})
	for range *benchRounds {
		b.follow("the lab's patches", *benchEdits, nil)
	}
	matches := min(b.catalog.Records/2, 1_000_000)
	for range 3 {
		b.measure("count, for each match", matches, func() {
			b.ask(index.Query{Count: true}, fmt.Sprintf(`{"/odometer":{"$lt":%d}}`, 2_000_000*matches/b.catalog.Records))
		})
	}
	for _, reverse := range []bool{false, true} {
		times := make([]time.Duration, 1000)
		for i := range times {
			began := time.Now()
			b.ask(index.Query{Limit: 100, Reverse: reverse},
				[]string{fmt.Sprintf(`{"/depot":"d%03d"}`, b.random.IntN(600)), fmt.Sprintf(`{"/odometer":{"$gte":%d}}`, b.random.IntN(1_000_000))}[i%2])
			times[i] = time.Since(began)
		}
		slices.Sort(times)
		fmt.Printf("100 matches, reverse %-7t p50 %v, p99 %v\n", reverse, times[500], times[990])
	}
	for _, oneIn := range []int{1000, 10} {
		b.install(oneIn)
	}
}

func (b *bench) open() {
	const memory = 1 << 30
	dir, roomy := b.TempDir(), &budget.Budget{Cores: 8} // so that nothing rests
	must(b, seed.Write(b.Context(), dir, b.catalog, seed.Past{}))
	r, err := replica.Open(replica.Options{
		MaxSiblings: 1024,
		Options:     engine.Options{FS: vfs.Default, Dir: dir, Member: 1, LogLimit: 8 << 30, Memory: memory, Round: time.Second, Budget: roomy, OnFailure: func(error) {}},
	})
	must(b, err)
	b.replica, b.indexes = r, index.Open(r.Engine, r.KV(), slog.Default())
	b.Cleanup(func() {
		b.indexes.Close()
		must(b, r.Close())
	})
}

func (b *bench) measure(what string, units int, work func()) {
	before, err := process.UsageOf(os.Getpid())
	must(b, err)
	pprof.Do(b.Context(), pprof.Labels("work", what), func(context.Context) { work() })
	after, err := process.UsageOf(os.Getpid())
	must(b, err)
	fmt.Printf("%-28s %9.2f µs %6.0f bytes written\n", what, (after.CPU-before.CPU).Seconds()*1e6/float64(units), float64(after.DiskWritten-before.DiskWritten)/float64(units))
}

func (b *bench) build(fields []string) {
	must(b, b.indexes.Declare(b.Context(), index.Declaration{Name: fields[0][1:], Fields: fields}))
	b.awaitReady()
}

func (b *bench) awaitReady() {
	_, err := b.indexes.List(b.Context())
	for must(b, err); slices.ContainsFunc(b.indexes.Statuses(), func(s index.Status) bool { return s.State != index.Ready }); {
		time.Sleep(50 * time.Millisecond)
	}
	b.flush()
}

// flush waits until the indexes have followed the whole log, and saved that.
func (b *bench) flush() {
	for {
		if _, err := b.indexes.Digests(b.Context(), true); !errors.Is(err, index.ErrBuilding) {
			must(b, err)
			return
		}
	}
}

// follow delivers edits while the indexes stand still, and measures their catching up. With no patch, they are the workload's.
func (b *bench) follow(what string, edits int, patch func(n int) string) {
	b.indexes.Paused(func() {
		batches := make([][]byte, 100)
		for range edits / len(batches) {
			for i := range batches {
				record, drawn := b.patcher.Draw()
				if patch != nil {
					drawn = []byte(patch(b.random.IntN(2_000_000)))
				}
				batches[i] = b.patcher.Make(record, drawn)
			}
			if tally, err := b.replica.Deliver(b.Context(), batches); tally.Delivered != len(batches) {
				b.Fatalf("%d of %d edits are delivered: %v", tally.Delivered, len(batches), err)
			}
		}
		must(b, b.replica.Store().Flush(b.Context()))
	})
	before := b.indexes.Edits()
	b.measure(what, edits, b.flush)
	after := b.indexes.Edits()
	fmt.Printf("%28s %9d carried their rows, and %d needed a read\n", "", after.Carried-before.Carried, after.LookedUp-before.LookedUp)
}

// install measures the indexes' checking of a state delta that patches one in so many documents.
func (b *bench) install(oneIn int) {
	b.indexes.Paused(func() {
		clock, err := b.replica.BeginStaging(b.Context())
		must(b, err)
		defer b.replica.EndStaging()
		path := b.replica.Path(fmt.Sprint("staged-", oneIn))
		table, err := store.NewTableOn(b.replica.Volume(), path)
		must(b, err)
		for record := 0; record < b.catalog.Records; record += oneIn {
			_, patch := b.patcher.Draw()
			batch, err := causal.ParseBatch(b.patcher.Make(record, patch))
			must(b, errors.Join(err, table.Change(batch.Edits[0].Key, batch.Change(0))))
			clock.Raise(batch.First)
		}
		must(b, table.Close())
		must(b, b.replica.Engine.Install(b.Context(), engine.Staged{
			Tables: []string{path}, Scratch: path + "-scratch", Sender: store.Progress{Clock: clock}, Covered: clock,
			Tombstones: func(func([]store.Queued, error) bool) {},
		}))
	})
	b.measure(fmt.Sprintf("a delta of 1 key in %d", oneIn), b.catalog.Records/oneIn, b.awaitReady)
}

func (b *bench) ask(q index.Query, where string) {
	var err error
	q.Where, err = selector.Parse([]byte(where))
	must(b, err)
	answer, _, err := b.indexes.Query(b.Context(), q)
	if must(b, err); len(answer.Items) != q.Limit || q.Count && answer.Count == 0 {
		b.Fatalf("%s gives %d items and a count of %d", where, len(answer.Items), answer.Count)
	}
}
