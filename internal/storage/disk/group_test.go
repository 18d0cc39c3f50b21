package disk_test

import (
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

const named, copied = dir + "/named", path + ".copy"

// commitState replaces two files with a state, as a manifest is saved beside the table that it names.
func commitState(files vfs.FS, state uint64) error {
	group := disk.NewGroup(files)
	group.Write(named, state)
	group.AddDir(dir)
	group.Save(path, state)
	group.Save(copied, state)
	return group.Commit()
}

func TestNoPowerCutKeepsAReplacementWithoutTheRestOfItsGroup(t *testing.T) {
	files := saved(t, 0)
	var promised atomic.Uint64
	cuts := files.CutEverywhere(&promised, func() {
		if err := commitState(files, 1); err != nil {
			t.Fatal(err)
		}
	})
	for _, cut := range append(cuts, disktest.Cut{Disk: files.Crash(0, 0), Promised: 1}) {
		var state, second, beside uint64
		if err := disk.Load(cut.Disk, path, &state); err != nil {
			t.Fatalf("cut before %v: %v", cut.Before, err)
		}
		_, _ = disk.Load(cut.Disk, copied, &second), disk.Load(cut.Disk, named, &beside) // or they stay zero
		if min(state, second) < cut.Promised || max(state, second) > beside {
			t.Errorf("cut before %v: the states are %d and %d, beside %d", cut.Before, state, second, beside)
		}
	}
}

func TestAGroupWaitsForTwoSyncsInARow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, began := saved(t, 0), time.Now()
		files.Before(func(op errorfs.Op) error {
			if disktest.IsSync(op) {
				time.Sleep(time.Second)
			}
			return nil
		})
		if err := commitState(files, 1); err != nil || time.Since(began) != 2*time.Second {
			t.Errorf("it took %v, and ended with %v", time.Since(began), err)
		}
	})
}

func TestAGroupReplacesNothingIfOneSyncFails(t *testing.T) {
	files := saved(t, 0)
	files.Before(func(op errorfs.Op) error {
		if disktest.IsSync(op) && op.Path == named {
			return syscall.EIO
		}
		return nil
	})
	var state uint64
	if err := commitState(files, 1); !errors.Is(err, syscall.EIO) || disk.Load(files, path, &state) != nil || state != 0 {
		t.Errorf("it ended with %v, and the state is %d", err, state)
	}
}
