package seed

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/lab/records"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/view/index"
)

func TestAnotherFounderKeepsTheIndexesThatASeedBuilt(t *testing.T) {
	seeded, copied := t.TempDir(), t.TempDir()
	catalog := records.Catalog{Seed: 1, Records: 20_000, Values: records.Documents}
	if err := Write(t.Context(), seeded, catalog, Past{Indexed: records.IndexedFields}); err != nil {
		t.Fatal(err)
	}
	for _, name := range Folders {
		if err := os.CopyFS(filepath.Join(copied, name), os.DirFS(filepath.Join(seeded, name))); err != nil {
			t.Fatal(err)
		}
	}
	r, err := replica.Open(replica.Options{Options: engine.Options{
		FS: vfs.Default, Dir: copied, Member: 7, LogLimit: 64 << 20, Memory: 64 << 20, Round: time.Hour,
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	indexes := index.Open(r.Engine, r.KV(), slog.Default())
	defer indexes.Close()
	statuses, err := indexes.List(t.Context())
	if err != nil || len(statuses) != len(records.IndexedFields) {
		t.Fatalf("the indexes are %+v: %v", statuses, err)
	}
	for _, s := range statuses {
		if s.State != index.Ready || s.Bytes == 0 {
			t.Errorf("%s must be built again: %+v", s.Name, s)
		}
	}
}
