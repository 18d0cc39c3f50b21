//go:build amd64 || arm64

package vfs

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// SyncOnThisThread makes the call that Sync leaves to another goroutine.
func SyncOnThisThread(f File) syscall.Errno {
	var ended uint32
	briefCall(unix.SYS_FSYNC, f.(osFile).Fd(), &ended)
	return syscall.Errno(ended - 1)
}
