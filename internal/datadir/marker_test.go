package datadir

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/storage/vfs"
)

// The old files are written over the new ones, and those that are the same are left alone, as by rsync.
func TestAFolderThatIsPutBackInPlaceIsSeenToBeACopy(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	dir, copied := t.TempDir(), t.TempDir()
	start := func() (stale string) {
		f := &Folder{opts: Options{FS: vfs.Default, Dir: dir, Logger: slog.New(slog.DiscardHandler)}}
		var err error
		f.nodeState, err = nodestate.Load(f.opts.FS, dir)
		must(err)
		must(f.checkMarker())
		f.nodeState.Change(func(s *nodestate.State) { s.Used = true })
		f.renewMarker()
		return f.nodeState.Get().Stale
	}
	must(FoundLocal(vfs.Default, dir))
	start()
	must(os.CopyFS(copied, os.DirFS(dir)))
	if stale := start(); stale != "" {
		t.Fatalf("a restart is stale, because %s", stale)
	}

	files, err := os.ReadDir(copied)
	must(err)
	for _, f := range files {
		old, err := os.ReadFile(filepath.Join(copied, f.Name()))
		must(err)
		if now, err := os.ReadFile(filepath.Join(dir, f.Name())); err != nil || string(now) != string(old) {
			must(os.WriteFile(filepath.Join(dir, f.Name()), old, 0o600))
		}
	}
	if stale := start(); stale != nodestate.Copied {
		t.Errorf("the old folder is stale because %q", stale)
	}
}
