package fault

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"depotledger.example/depot/internal/lab/recorder/workload"
	"depotledger.example/depot/internal/storage/sstable"
	"depotledger.example/depot/internal/storage/vfs"
)

// A fault that finds no key damages nothing, and its runs then pass for no reason.
func TestEveryKeyIsFoundInATableThatTheStoreWrote(t *testing.T) {
	const keys = 300
	path := filepath.Join(t.TempDir(), "1.sst")
	w, err := sstable.Create(vfs.Default, path, sstable.Style{BlockBytes: 256, Filtered: true})
	for i := 0; i < keys && err == nil; i++ {
		err = w.Add(sstable.Entry{Key: []byte("r" + workload.KeyOf("v", i)), Value: fmt.Appendf(nil, "<value %d>", i)})
	}
	if err != nil {
		t.Fatal(err)
	}
	closed := w.Close()
	table, err := os.ReadFile(path)
	if err := errors.Join(closed, err); err != nil {
		t.Fatal(err)
	}
	for i, before := 0, -1; i < keys; i++ {
		value := bytes.Index(table, fmt.Appendf(nil, "<value %d>", i))
		if at, err := findTag(table, workload.KeyOf("v", i)[5:]); at <= before || at >= value || err != nil {
			t.Fatalf("key %d is found at %d (%v), and lies between %d and %d", i, at, err, before, value)
		}
		before = value
	}
	for i := range table {
		table[i] ^= flippedBit
		if at, err := findTag(table, "absent"); at >= 0 || err != nil {
			t.Fatalf("with byte %d damaged, an absent key is found at %d: %v", i, at, err)
		}
		table[i] ^= flippedBit
	}
}
