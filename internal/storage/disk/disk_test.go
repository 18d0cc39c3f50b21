package disk_test

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/disk/disktest"
	"depotledger.example/depot/internal/storage/vfs"
)

const dir, path = "/a/b", "/a/b/state.json"

func saved(t *testing.T, state uint64) *disktest.Disk {
	files := disktest.New()
	if err := errors.Join(disk.MakeDir(files, dir), disk.Save(files, path, state)); err != nil {
		t.Fatal(err)
	}
	return files
}

func TestAPowerCutLeavesTheOldStateOrTheNew(t *testing.T) {
	files := saved(t, 0)
	var promised atomic.Uint64
	for _, cut := range files.CutEverywhere(&promised, func() {
		if disk.Save(files, path, 1) == nil {
			promised.Store(1)
		}
	}) {
		var state uint64
		if err := disk.Load(cut.Disk, path, &state); err != nil || state < cut.Promised {
			t.Errorf("cut before %v: state %d, %v", cut.Before, state, err)
		}
	}
	if promised.Load() == 0 {
		t.Error("the save failed")
	}
}

func TestChangedStateIsNeverLoaded(t *testing.T) {
	whole := saved(t, 1234)
	data, _ := disk.ReadFile(whole, path)
	for offset := range data {
		files := whole.Crash(0, 0)
		disktest.Rewrite(t, files, path, func(b []byte) []byte { b[offset] ^= 1; return b })
		var state uint64
		if disk.Load(files, path, &state) == nil {
			t.Errorf("with byte %d of %s changed, it loaded as %d", offset, data, state)
		}
	}
}

func TestAWriteWaitsOutAFullDiskAndGivesUpTheBallast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := saved(t, 0)
		volume := disk.NewVolume(t.Context(), files, dir)
		volume.KeepBallast()
		ballasted := disk.Exists(files, dir+"/ballast")
		files.Before(failing(errorfs.OpFileWrite))

		done := make(chan error, 1)
		go func() { done <- disk.Save(volume, path, 1) }()
		time.Sleep(time.Hour)
		if len(done) > 0 || !volume.Full() || !ballasted || disk.Exists(files, dir+"/ballast") {
			t.Errorf("on a full disk: returned %v, full %v, had ballast %v", len(done) > 0, volume.Full(), ballasted)
		}
		files.Before(nil)
		if err := <-done; err != nil || volume.Full() {
			t.Errorf("with room again: %v, full %v", err, volume.Full())
		}
	})
}

func failing(kind errorfs.OpKind) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if op.Kind == kind {
			return syscall.ENOSPC
		}
		return nil
	}
}

func TestASyncIsNeverWaitedOutAndAWaitEndsWithItsVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for kind, wantWait := range map[errorfs.OpKind]bool{errorfs.OpFileSync: false, errorfs.OpFileWrite: true} {
			files := saved(t, 0)
			files.Before(failing(kind))
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			if err := disk.Save(disk.NewVolume(ctx, files, dir), path, 1); !errors.Is(err, syscall.ENOSPC) || (ctx.Err() != nil) != wantWait {
				t.Errorf("op %d: %v, after %v", kind, err, ctx.Err())
			}
			cancel()
		}
	})
}

// A smallDisk counts one file's bytes against its capacity.
type smallDisk struct {
	vfs.FS
	path     string
	capacity *atomic.Int64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	info, err := d.Stat(d.path)
	if err != nil {
		return vfs.DiskUsage{}, err
	}
	return vfs.DiskUsage{TotalBytes: uint64(d.capacity.Load()), AvailBytes: uint64(max(0, d.capacity.Load()-info.Size()))}, nil
}

func TestATableLeavesTheLastOfTheDiskToTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := smallDisk{saved(t, 0), dir + "/1" + disk.TableSuffix, new(atomic.Int64)}
		files.capacity.Store(1 << 20)
		volume := disk.NewVolume(t.Context(), files, dir)
		table, err := volume.Create(files.path)
		done := make(chan error, 1)
		go func() {
			for i := 0; i < 512 && err == nil; i++ {
				_, err = table.Write(make([]byte, 4<<10))
			}
			done <- err
		}()

		time.Sleep(time.Hour)
		if usage, _ := files.GetDiskUsage(dir); usage.AvailBytes < 64<<10 || usage.AvailBytes > 128<<10 || !volume.Full() {
			t.Errorf("the table left %d bytes, want half of the reserve", usage.AvailBytes)
		}
		files.capacity.Store(1 << 30)
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
}
