package migrate_test

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/datadir/migrate"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

func TestARestoreRefusesAFolderWhoseMigrationWasCutShort(t *testing.T) {
	f, members := unpack(t, "1.1-killed")
	york := members[0]
	york.convert()
	for _, name := range []string{"log", "store", migrate.OldDir} {
		must(t, york.disk.Rename(dataDir+"/"+name, dataDir+"/"+name+".new"))
	}
	err := datadir.Restore(york.disk, dataDir, york.id, bytes.NewReader(read(t, f.Backup(york.name))), nil)
	if err == nil || !strings.Contains(err.Error(), "already holds a replica") {
		t.Errorf("the restore ended with %v", err)
	}
}

type readOnlyDisk struct{ vfs.FS }

func (readOnlyDisk) Create(string) (vfs.File, error) { return nil, syscall.EROFS }

func TestTheCheckRefusesAReadOnlyDisk(t *testing.T) {
	_, members := unpack(t, "1.1-killed")
	if _, err := migrate.Check(t.Context(), readOnlyDisk{members[0].disk}, dataDir, nil); err == nil || !strings.Contains(err.Error(), "takes no writes") {
		t.Errorf("the check ended with %v", err)
	}
}

// A killer ends its goroutine as a kill ends a process, with no chance to clear up.
type killer struct{}

func (killer) Read([]byte) (int, error) { runtime.Goexit(); return 0, nil }

func TestARestoreThatWasKilledCanBeRunAgain(t *testing.T) {
	f, members := unpack(t, "1.1-killed")
	york, files := members[0], disktest.New()
	var begun bytes.Buffer
	archive := tar.NewWriter(&begun)
	for _, name := range []string{"cluster/" + york.id.Cluster(), fmt.Sprint("format/", format.Current), "store/MANIFEST"} {
		must(t, archive.WriteHeader(&tar.Header{Name: name}))
	}
	var killed sync.WaitGroup
	killed.Go(func() { t.Error(datadir.Restore(files, dataDir, york.id, io.MultiReader(&begun, killer{}), nil)) })
	killed.Wait()
	restore := func() error {
		return datadir.Restore(files, dataDir, york.id, bytes.NewReader(read(t, f.Backup(york.name))), nil)
	}
	if must(t, restore()); restore() == nil {
		t.Error("a restore has replaced one that had ended")
	}
}
