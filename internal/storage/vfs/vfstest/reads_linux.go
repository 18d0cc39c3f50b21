package vfstest

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// DiskDir returns a temporary folder on a real disk. It skips the test if temporary files are kept in memory.
func DiskDir(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		t.Fatal(err)
	} else if stat.Type == unix.TMPFS_MAGIC {
		t.Skip("temporary files are not on a disk")
	}
	return dir
}

// BytesFromDisk returns how many bytes the kernel fetched from a disk for work's goroutine. Cache hits count nothing.
func BytesFromDisk(t *testing.T, work func()) int64 {
	t.Helper()
	const sectorBytes = 512
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	fetched := func() int64 {
		var usage unix.Rusage
		if err := unix.Getrusage(unix.RUSAGE_THREAD, &usage); err != nil {
			t.Fatal(err)
		}
		return int64(usage.Inblock) * sectorBytes
	}
	before := fetched()
	work()
	return fetched() - before
}
