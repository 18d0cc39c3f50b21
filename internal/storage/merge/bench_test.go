package merge_test

import (
	"fmt"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/lab/seed"
	"depotledger.example/depot/internal/storage/merge"
)

func processorTime() int64 {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // fails only for a bad argument
	return u.Utime.Nano() + u.Stime.Nano()
}

// BenchmarkFold folds four of the lab's patches into a document that has had some before, as a compaction does.
func BenchmarkFold(b *testing.B) {
	const documents, fresh = 200, 4
	operator := merge.Operator{Stable: func(causal.Dot) bool { return true }, GoneMax: 2, Flushed: &causal.Frontier{}}
	for _, age := range []int{1, 50, 1000} {
		catalog := records.Catalog{Seed: 1, Records: documents, Values: records.Documents}
		patcher, stacks, bytes := seed.NewPatcher(catalog, 2, 599), make([][][]byte, documents), 0
		for n := range (age + fresh) * documents {
			i := n % documents
			batch, _ := causal.ParseBatch(patcher.Make(i, catalog.Patch(catalog.Key(i), records.NewID(0, n))))
			batch.Author = fmt.Append(nil, "crew-", n%599)
			if stacks[i] = append(stacks[i], batch.Change(0).Append(nil)); n/documents == age-1 {
				aged, _ := operator.Fold(nil, stacks[i], true)
				stacks[i], bytes = [][]byte{aged}, bytes+len(aged)
			}
		}
		b.Run(fmt.Sprint(age, " patches"), func(b *testing.B) {
			var folded []byte
			b.ReportAllocs()
			began := processorTime()
			for n := 0; b.Loop(); n++ {
				folded, _ = operator.Fold(folded[:0], stacks[n%documents], true)
			}
			b.ReportMetric(float64(processorTime()-began)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(bytes)/documents, "B/record")
		})
	}
}
