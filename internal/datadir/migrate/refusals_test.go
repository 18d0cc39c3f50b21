package migrate_test

import (
	"bytes"
	"strings"
	"syscall"
	"testing"

	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/datadir/migrate"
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
