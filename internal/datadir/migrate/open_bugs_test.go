package migrate_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/bugtest"
	"depotledger.example/depot/internal/datadir"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
)

func TestASalvageOfFormat1ListsNoReplacedValue(t *testing.T) {
	bugtest.ExpectFailure(t, "Ops2c", `it only lists map\["wagon/4":`, func(t *testing.T) {
		_, members := unpack(t, "1.0-killed")
		york := members[0]
		members[1].start()
		members[2].start()
		york.refill()
		converge(t, members...)
		if listed := york.salvageOwn(); len(listed) > 0 {
			t.Fatalf("it only lists %q", listed)
		}
		converge(t, members...)
		york.showsBut(nil)
	})
}

func TestARestoreOnAFullDiskLeavesTwoCopiesOfUnsentEditsOrFails(t *testing.T) {
	bugtest.ExpectFailure(t, "Ops6c", `the unsent edits have one copy`, func(t *testing.T) {
		_, members := unpack(t, "1.1-killed")
		york, files := members[0], disktest.New()
		must(t, york.tryStart(true))
		files.Before(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "/restored/") {
				return syscall.ENOSPC
			}
			return nil
		})
		err := datadir.Restore(files, dataDir, york.id, york.call("GET", "/v1/backup", "").Body, nil)
		if err == nil && !disk.Exists(files, dataDir+"/restored") {
			t.Error("the unsent edits have one copy")
		}
	})
}
