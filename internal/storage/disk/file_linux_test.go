package disk_test

import (
	"path/filepath"
	"testing"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
	"depotledger.example/depot/internal/storage/vfs/vfstest"
)

func TestASavedStateIsLoadedFromTheDiskAndNotTheCache(t *testing.T) {
	path := filepath.Join(vfstest.DiskDir(t), "state.json")
	if err := disk.Save(vfs.Default, path, "state"); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		var err error
		if vfstest.BytesFromDisk(t, func() { err = disk.Load(vfs.Default, path, new(string)) }) == 0 || err != nil {
			t.Errorf("nothing was fetched from the disk: %v", err)
		}
	}
}
