package fault

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/wal"
)

func TestAKeyThatSharesABlockOfTheLogIsToldFromOneThatDoesNot(t *testing.T) {
	dir := t.TempDir()
	log, err := wal.Open(wal.Options{
		FS: vfs.Default, Dir: dir, Member: 1, Limit: 1 << 20, Memory: 1 << 20, First: 1,
		Stored: func(bool) (uint64, error) { return 0, nil }, OnFailure: func(err error) { t.Error(err) },
	})
	if err != nil {
		t.Fatal(err)
	}
	next := causal.Dot{Origin: causal.NewOrigin(1, 1)}
	for _, keys := range [][]string{{"<alone>"}, {"<first>", "<second>"}, {"<last>"}} {
		var entries []wal.Entry
		for _, key := range keys {
			next.Counter++
			entries = append(entries, wal.Entry{First: next, Edits: 1, Batch: []byte(key)})
		}
		err = errors.Join(err, log.Reserve(t.Context(), 100), log.Sync(t.Context(), log.Append(entries...)))
	}
	files, _ := filepath.Glob(filepath.Join(dir, "own", "*.log"))
	if err = errors.Join(err, log.Close()); err != nil || len(files) != 1 {
		t.Fatal(files, err)
	}
	own, err := os.ReadFile(files[0])
	for key, want := range map[string]bool{"<alone>": false, "<first>": true, "<second>": true, "<last>": false, "<absent>": false} {
		if got := sharesBlock(own, key); got != want || err != nil {
			t.Errorf("%s shares a block: %v, %v", key, got, err)
		}
	}
}
