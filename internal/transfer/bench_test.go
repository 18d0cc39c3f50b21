package transfer_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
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
	. "depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/transfer"
	"depotledger.example/depot/internal/view/index"
)

var (
	benchDocuments = flag.Int("documents", 500_000, "in BenchmarkStateDelta")
	benchShared    = flag.Float64("shared", 0.5, "edits for each document that both ends have, in BenchmarkStateDelta")
	benchMissed    = flag.Float64("missed", 0.05, "edits for each document that the asker lacks, in BenchmarkStateDelta")
	benchIndexes   = flag.Int("indexes", 1, "up to three, in BenchmarkStateDelta")
)

// A returnBench is two replicas of the lab's documents, on the real disk.
type returnBench struct {
	*testing.B
	patcher       *seed.Patcher
	asker, sender *replica.Replica
	indexes       *index.Set // the asker's
}

// BenchmarkStateDelta gives the processor time of each part of a return, for each changed record, and its bytes.
// Run it with -benchtime 1x -cpu 1.
func BenchmarkStateDelta(tb *testing.B) {
	catalog := records.Catalog{Seed: 1, Records: *benchDocuments, Values: records.Documents}
	b, dirs := &returnBench{B: tb, patcher: seed.NewPatcher(catalog, 3, 600)}, []string{tb.TempDir(), tb.TempDir()}
	Must(b, errors.Join(seed.Write(b.Context(), dirs[0], catalog, seed.Past{}), seed.Share(dirs[0], dirs[1])))
	b.sender, b.asker = b.open(dirs[0], 1), b.open(dirs[1], 2)
	b.edit(int(*benchShared*float64(catalog.Records)), b.sender, b.asker)
	b.indexes = index.Open(b.asker.Engine, b.asker.KV(), slog.Default())
	defer b.indexes.Close()
	for _, field := range []string{"status", "odometer", "depot"}[:*benchIndexes] {
		Must(b, b.indexes.Declare(b.Context(), index.Declaration{Name: field, Fields: []string{"/" + field}}))
	}
	b.awaitIndexes()
	b.edit(int(*benchMissed*float64(catalog.Records)), b.sender)

	incoming, err := b.asker.Transfers().BeginIncoming(b.Context(), 1, false)
	Must(b, errors.Join(err, b.sender.Transfers().TakeSnapshot(b.Context(), "lent")))
	snapshot, err := b.sender.Transfers().OpenSnapshot("lent")
	Must(b, err)
	defer snapshot.Close()
	Must(b, incoming.Accept(b.Context(), snapshot.Offer(incoming.Ask)))
	var parts []transfer.Part
	sent := 0
	b.measure("the sender's pass", &sent, func() {
		Must(b, snapshot.Send(incoming.Ask, false, "", func(p transfer.Part) error {
			c := p.Deltas
			p.Deltas = causal.Columns{Shapes: slices.Clone(c.Shapes), Numbers: slices.Clone(c.Numbers), Values: slices.Clone(c.Values)}
			parts, sent = append(parts, p), sent+p.Sent
			return nil
		}))
	})
	b.measure("staging and previews", &sent, func() {
		for _, p := range parts {
			Must(b, incoming.Add(p))
		}
		incoming.AwaitViews(b.Context())
	})
	b.measure("the install", &sent, func() {
		Must(b, incoming.Install(b.Context()))
		b.awaitIndexes()
	})
	printBytes(parts, sent)
}

func (b *returnBench) open(dir string, member causal.MemberID) *replica.Replica {
	r, err := replica.Open(replica.Options{MaxSiblings: 1024, Options: engine.Options{
		FS: vfs.Default, Dir: dir, Member: member, LogLimit: 64 << 20, Memory: 256 << 20, Round: time.Second / 10,
		Budget: &budget.Budget{Cores: 8}, OnFailure: func(error) {}, // so that nothing rests
	}})
	Must(b, err)
	b.Cleanup(func() { Must(b, r.Close()) })
	return r
}

func (b *returnBench) edit(edits int, replicas ...*replica.Replica) {
	for range edits / 100 {
		batches := make([][]byte, 100)
		for i := range batches {
			batches[i] = b.patcher.Make(b.patcher.Draw())
		}
		for _, r := range replicas {
			_, err := r.Deliver(b.Context(), batches)
			Must(b, err)
		}
	}
	for _, r := range replicas {
		Must(b, r.Store().Flush(b.Context()))
	}
}

func (b *returnBench) awaitIndexes() {
	for ; ; time.Sleep(20 * time.Millisecond) {
		statuses, err := b.indexes.List(b.Context())
		if Must(b, err); !slices.ContainsFunc(statuses, func(s index.Status) bool { return s.State != index.Ready }) {
			return
		}
	}
}

func (b *returnBench) measure(what string, records *int, work func()) {
	before, err := process.UsageOf(os.Getpid())
	Must(b, err)
	pprof.Do(b.Context(), pprof.Labels("work", what), func(context.Context) { work() })
	after, err := process.UsageOf(os.Getpid())
	Must(b, err)
	fmt.Printf("%-24s %7.2f µs\n", what, (after.CPU-before.CPU).Seconds()*1e6/float64(*records))
}

func printBytes(parts []transfer.Part, records int) {
	for name, column := range map[string]func(causal.Columns) []byte{
		"shapes":  func(c causal.Columns) []byte { return c.Shapes },
		"numbers": func(c causal.Columns) []byte { return c.Numbers },
		"values":  func(c causal.Columns) []byte { return c.Values },
	} {
		var plain int
		var packed bytes.Buffer
		for _, p := range parts {
			w := gzip.NewWriter(&packed)
			n, _ := w.Write(column(p.Deltas)) // a buffer takes everything
			plain, _ = plain+n, w.Close()
		}
		fmt.Printf("%-24s %7.1f bytes, or %.1f under gzip, for each of %d records\n",
			name, float64(plain)/float64(records), float64(packed.Len())/float64(records), records)
	}
}
