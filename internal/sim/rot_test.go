package sim

import (
	"bytes"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"depotledger.example/depot/internal/storage/disk"
)

func TestADiskCanBreakItsWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDisk()
		files := d.mount(func() {})
		write := func(path string, b byte) {
			if err := disk.WriteFile(files, path, bytes.Repeat([]byte{b}, 3*SectorBytes)); err != nil {
				t.Error(err)
			}
		}
		count := func(path string, b byte) int {
			data, _ := disk.ReadFile(files, path)
			return bytes.Count(data, []byte{b})
		}

		write("/one", 1)
		if d.Flip("/one", 5); count("/one", 1) != 3*SectorBytes-1 {
			t.Error("no byte was flipped")
		}
		d.MisdirectWriteAt(On("write", "/two"), "/one", 2*SectorBytes)
		if write("/two", 2); count("/two", 2) != 0 || count("/one", 2) != SectorBytes {
			t.Error("the write was not misdirected")
		}
		d.Unreadable("/one", SectorBytes+1)
		if data, err := disk.ReadFile(files, "/one"); len(data) != SectorBytes || !errors.Is(err, syscall.EIO) {
			t.Errorf("a read over a bad sector gave %d bytes and %v", len(data), err)
		}

		release := d.HangSyncs("/three")
		go write("/three", 3)
		if synctest.Wait(); disk.Exists(files, "/three") {
			t.Error("the sync did not hang")
		}
		release()
		if synctest.Wait(); !disk.Exists(files, "/three") {
			t.Error("the sync still hangs")
		}
	})
}
