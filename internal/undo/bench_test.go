//go:build linux

package undo_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/lab/cluster"
)

var (
	benchEdits = flag.Int("undo-edits", 200_000, "that the benchmark's script makes, each of a document of its own")
	benchEvery = flag.Int("undo-every", 1, "the script spoils one document in so many")
)

// A bench is three real members. The first is the archive, the second runs the script and its undo, and the third has
// a crew that goes on counting inspections.
type bench struct {
	*testing.B
	*cluster.Cluster
	clients     []*client.Client
	inspections map[string]int
}

func (b *bench) must(err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func benchKey(i int) string { return fmt.Sprintf("wagon/%08d", i) }

func benchDoc(key string, inspections int) string {
	return fmt.Sprintf(`{"inspections":%d,"number":%q,"status":"in service","tread":31}`, inspections, key)
}

func newBench(tb *testing.B) *bench {
	b, dir := &bench{B: tb, inspections: map[string]int{}}, tb.TempDir()
	binary, err := cluster.Build(b.Context(), dir)
	b.must(err)
	b.Cluster, err = cluster.Found(b.Context(), cluster.Config{Binary: binary, Dir: filepath.Join(dir, "c"), Members: 3})
	b.must(err)
	b.Cleanup(b.Close)
	b.must(b.Start(b.Context()))
	for _, m := range b.Members() {
		c, err := b.Client(m)
		b.must(err)
		b.clients = append(b.clients, c)
	}
	_, err = b.clients[0].SetArchives(b.Context(), client.Archives{Members: []string{b.Members()[0].Name}})
	b.must(err)
	return b
}

// spoil loads the documents, and has the script patch some. It deletes one in 400 of those instead.
func (b *bench) spoil() {
	token, err := b.Depot(b.Context(), "token", "create", "--cluster", filepath.Dir(b.AdminDir()),
		"--name", "script", "--rights", "read,write")
	b.must(err)
	script, err := client.New(b.Members()[1].URL, client.Options{Token: strings.TrimSpace(string(token))})
	b.must(err)
	var spoiling []client.Op
	for start, records := 0, *benchEdits**benchEvery; start < records; start += client.MaxBatchOps {
		var ops []client.Op
		for i := start; i < min(start+client.MaxBatchOps, records); i++ {
			ops = append(ops, client.Op{Doc: true, Key: benchKey(i), Value: []byte(benchDoc(benchKey(i), 0))})
		}
		made, err := b.clients[1].Batch(b.Context(), ops)
		b.must(err)
		for i, op := range ops {
			if op.Context, op.Value = made[i].Context, []byte(`{"status":null,"tread":0}`); len(spoiling)%400 == 0 {
				op.Delete, op.Value = true, nil
			}
			if (start+i)%*benchEvery == 0 {
				spoiling = append(spoiling, op)
			}
		}
	}
	for ops := range slices.Chunk(spoiling, client.MaxBatchOps) {
		_, err := script.Batch(b.Context(), ops)
		b.must(err)
	}
}

// inspect adds to the counters of spoiled documents, 200 times a second, a few of them far more often than the rest.
func (b *bench) inspect(ctx context.Context) {
	draw := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 20, uint64(*benchEdits-1))
	for ticks := time.Tick(5 * time.Millisecond); ctx.Err() == nil; <-ticks {
		key := benchKey(int(draw.Uint64()*7919%uint64(*benchEdits)) * *benchEvery)
		if _, err := b.clients[2].Batch(b.Context(),
			[]client.Op{{Doc: true, Key: key, Value: []byte(`{"inspections":{"$inc":1}}`)}}); err != nil {
			b.Error(err)
		}
		b.inspections[key]++
	}
}

func (b *bench) undo(since time.Time, apply bool) (seconds float64) {
	began, writes, left := time.Now(), 0, 0
	for page, err := range b.clients[1].Undo(b.Context(),
		client.UndoQuery{Author: "script", Prefix: "wagon/", Since: since, Apply: apply}) {
		b.must(err)
		writes, left = writes+len(page.Ops), left+len(page.Left)
	}
	if writes != *benchEdits || left > 0 {
		b.Errorf("it has %d writes, and leaves %d fields", writes, left)
	}
	return time.Since(began).Seconds()
}

// BenchmarkUndo is run with -benchtime 1x. It checks every document afterwards.
func BenchmarkUndo(tb *testing.B) {
	b, since := newBench(tb), time.Now()
	b.spoil()
	b.must(b.Converge(b.Context(), b.Members()))
	ctx, stop := context.WithCancel(b.Context())
	var crew sync.WaitGroup
	defer crew.Wait()
	defer stop()
	crew.Go(func() { b.inspect(ctx) })
	b.ReportMetric(b.undo(since, false), "dry-run-s")
	b.ReportMetric(b.undo(since, true), "undo-s")
	stop()
	crew.Wait()
	b.must(b.Converge(b.Context(), b.Members()))
	docs := 0
	for doc, err := range b.clients[2].ScanDocs(b.Context(), client.Query{Prefix: "wagon/", PageSize: 10_000}) {
		if b.must(err); string(doc.Doc) != benchDoc(doc.Key, b.inspections[doc.Key]) {
			b.Fatalf("%s is %s after %d inspections", doc.Key, doc.Doc, b.inspections[doc.Key])
		}
		docs++
	}
	if docs != *benchEdits**benchEvery {
		b.Errorf("there are %d documents", docs)
	}
}
