package fault

import (
	"errors"
	"path/filepath"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/wal"
)

func TestOnlyAKeyThatHasABlockToItselfInBothStreamsCanBeLost(t *testing.T) {
	dir := t.TempDir()
	log, err := wal.Open(wal.Options{
		FS: vfs.Default, Dir: filepath.Join(dir, "log"), Member: 1, Limit: 1 << 20, Memory: 1 << 20, First: 1,
		Stored: func(bool) (uint64, error) { return 0, nil }, OnFailure: func(err error) { t.Error(err) },
	})
	if err != nil {
		t.Fatal(err)
	}
	own, peers := &causal.Dot{Origin: causal.NewOrigin(1, 1)}, &causal.Dot{Origin: causal.NewOrigin(2, 1)}
	for _, keys := range [][]string{{"<alone>"}, {"<first>", "<second>"}, {"<peer's>", "<beside>"}, {"<last>"}} {
		var entries []wal.Entry
		for _, key := range keys {
			next := own
			if key == "<peer's>" {
				next = peers
			}
			next.Counter++
			batch := causal.Batch{First: *next, Edits: []causal.Edit{{Key: key, Value: []byte("worn")}}}
			entries = append(entries, wal.Entry{First: *next, Edits: 1, Batch: batch.Append(nil)})
		}
		err = errors.Join(err, log.Reserve(t.Context(), 100), log.Sync(t.Context(), log.Append(entries...)))
	}
	if err = errors.Join(err, log.Close()); err != nil {
		t.Fatal(err)
	}
	logs := readLogs(dir)
	for key, want := range map[string]bool{
		"<alone>": true, "<last>": true, "<first>": false, "<second>": false, "<beside>": false, "<absent>": false,
	} {
		if got := logs.canLose(key); got != want {
			t.Errorf("%s can be lost: %v", key, got)
		}
	}
}
