package replica_test

import (
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replica/replicatest"
	"depotledger.example/depot/internal/storage/vfs"
)

// patchedDocuments returns the batches that make some documents, and then so many of the lab's patches.
func patchedDocuments(documents, patches int) (made, patched [][]byte) {
	catalog := records.Catalog{Seed: 1, Records: documents, Values: records.Documents}
	founder := causal.NewOrigin(1, catalog.Seed)
	for first, follows := 0, causal.FirstLink(founder); first < documents; first += 1000 {
		b := causal.Batch{First: causal.Dot{Origin: founder, Counter: uint64(first + 1)}, Follows: follows}
		for i := first; i < min(first+1000, documents); i++ {
			key := document.Prefix + catalog.Key(i).String()
			b.Edits = append(b.Edits, causal.Edit{Key: key, Value: []byte(`{"a":1}`)})
		}
		made = append(made, b.Append(nil))
		follows = causal.HashOf(made[len(made)-1])
	}
	for patcher := seed.NewPatcher(catalog, 2, 599); len(patched) < patches; {
		patched = append(patched, patcher.Make(patcher.Draw()))
	}
	return made, patched
}

func processorTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only for a bad argument
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// BenchmarkCatchUp delivers patches of a million documents as fast as they are taken, with flushes and compactions,
// and then starts again as after a kill. Give it a number of edits, as in -benchtime 3000000x.
func BenchmarkCatchUp(b *testing.B) {
	if b.N == 1 {
		return
	}
	const frameBatches = 200
	made, patched := patchedDocuments(1_000_000, b.N)
	opts := replica.Options{Options: engine.Options{
		FS: vfs.Default, Dir: b.TempDir(), Member: 3, LogLimit: 8 << 30, Memory: 256 << 20, Round: time.Hour,
		OnFailure: func(error) {}, Budget: &budget.Budget{Cores: float64(runtime.GOMAXPROCS(0))},
	}}
	r, err := replica.Open(opts)
	replicatest.Must(b, err)
	deliver := func(batches [][]byte, each int) {
		for frame := range slices.Chunk(batches, each) {
			_, err := r.Deliver(b.Context(), frame)
			replicatest.Must(b, err)
		}
		replicatest.Must(b, r.Log().Sync(b.Context(), r.Log().Head()))
	}
	deliver(made, 1)
	runtime.GC()
	before, began := r.Clock().Total(), processorTime()
	b.ResetTimer()
	deliver(patched, frameBatches)
	b.StopTimer()
	b.ReportMetric(float64(processorTime()-began)/float64(b.N), "cpu-ns/op")
	_, unflushed := r.StoreBytes()
	replicatest.Must(b, r.Close())

	began = processorTime()
	r, err = replica.Open(opts)
	replicatest.Must(b, err)
	defer r.Close()
	b.ReportMetric((processorTime() - began).Seconds(), "start-cpu-s")
	b.ReportMetric(float64(unflushed)/1e6, "replayed-MB")
	if got := r.Clock().Total() - before; got < uint64(b.N) {
		b.Fatalf("it has %d edits of %d", got, b.N)
	}
}
