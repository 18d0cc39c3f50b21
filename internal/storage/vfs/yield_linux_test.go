//go:build amd64 || arm64

package vfs_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

func TestARealFileReadsTheSameWhateverIsCached(t *testing.T) {
	const size = 8 << 20
	dir, want := t.TempDir(), make([]byte, size)
	_, _ = rand.Read(want)
	volume, path := disk.NewVolume(t.Context(), vfs.Default, dir), filepath.Join(dir, "table")
	if err := disk.WriteFile(volume, path, slices.Clone(want)); err != nil {
		t.Fatal(err)
	}
	f, err := volume.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for _, cached := range []int64{size, size / 2, 0} {
		for _, beyond := range []int{0, 1} {
			_ = unix.Fadvise(int(f.(interface{ Fd() uintptr }).Fd()), cached, 0, unix.FADV_DONTNEED)
			got := make([]byte, size-7+beyond)
			if n, err := f.ReadAt(got, 7); !bytes.Equal(got[:n], want[7:]) || errors.Is(err, io.EOF) != (beyond > 0) {
				t.Errorf("with %d bytes cached, it read %d of %d: %v", cached, n, len(got), err)
			}
		}
	}
}

func TestASyncLeavesItsThreadAsItFoundIt(t *testing.T) {
	runtime.LockOSThread() // and never unlocked, so that the thread ends with the test
	if err := unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19); err != nil {
		t.Fatal(err)
	}
	before, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		t.Skip("the scheduler cannot be asked here:", err)
	}
	f, err := vfs.Default.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if errno := vfs.SyncOnThisThread(f); errno != 0 {
		t.Fatal(errno)
	}
	if after, err := unix.SchedGetAttr(0, 0); err != nil || *after != *before {
		t.Errorf("it was scheduled by %+v, and now by %+v: %v", before, after, err)
	}
}

func TestASyncThatFailsSaysWhy(t *testing.T) {
	f, err := vfs.Default.Open("/dev/null") // which cannot be synced
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	if err := f.SyncData(); !errors.Is(err, unix.EINVAL) {
		t.Errorf("got %v, want %v", err, unix.EINVAL)
	}
}
