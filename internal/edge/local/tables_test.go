package local

import (
	"runtime"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
)

func TestALargeRecordIsReadWithFewCopies(t *testing.T) {
	const siblings, valueBytes, copiesMax = 12, 1 << 20, 4
	tree, err := lsm.Open(lsm.Options{FS: vfs.Default, Dir: t.TempDir(), MemtableBytes: 64 << 20, MergeOperator: FoldChanges})
	if err != nil {
		t.Fatal(err)
	}
	defer tree.Close()
	for n := range uint64(siblings) {
		change := causal.Change{Adds: []causal.Version{{Dot: causal.Dot{Origin: 1, Counter: n + 1}, Value: make([]byte, valueBytes)}}}
		tree.Apply([]sstable.Entry{{Key: ViewTable.Key("photo"), Value: change.Append(nil)}})
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	r, err := Tables{tree}.View("photo")
	runtime.ReadMemStats(&after)
	if copies := (after.TotalAlloc - before.TotalAlloc) / (siblings * valueBytes); err != nil || len(r.Versions) != siblings || copies >= copiesMax {
		t.Errorf("reading %d siblings took %d times their size: %v", len(r.Versions), copies, err)
	}
}
