package edge

import (
	"runtime"
	"runtime/debug"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
)

func TestALargeRecordIsReadWithFewCopies(t *testing.T) {
	const siblings, valueBytes, copiesMax = 12, 1 << 20, 4
	tree, err := lsm.Open(lsm.Options{FS: vfs.Default, Dir: t.TempDir(), MemtableBytes: 64 << 20, MergeOperator: foldChanges})
	if err != nil {
		t.Fatal(err)
	}
	defer tree.Close()
	for n := range uint64(siblings) {
		change := causal.Change{Adds: []causal.Version{{Dot: causal.Dot{Origin: 1, Counter: n + 1}, Value: make([]byte, valueBytes)}}}
		tree.Apply([]sstable.Entry{{Key: viewTable.key("photo"), Value: change.Append(nil)}})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	r, err := readView(tree, "photo")
	runtime.ReadMemStats(&after)
	if copies := (after.TotalAlloc - before.TotalAlloc) / (siblings * valueBytes); err != nil || len(r.Versions) != siblings || copies >= copiesMax {
		t.Errorf("reading %d siblings took %d times their size: %v", len(r.Versions), copies, err)
	}
}

func TestReadersOfLargeRecordsWaitForTheCollector(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // as if it had no processor time
	record := causal.Record{Versions: []causal.Version{{Dot: causal.Dot{Origin: 1, Counter: 1}, Value: make([]byte, 1<<20)}}}
	e := &Edge{opts: Options{Memory: 64 << 20}}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range 100 {
		e.paceGarbage(row{"photo", record}.bytes())
	}
	if runtime.ReadMemStats(&after); after.NumForcedGC-before.NumForcedGC != 3 {
		t.Errorf("reading 100 MiB took %d collections", after.NumForcedGC-before.NumForcedGC)
	}
}
