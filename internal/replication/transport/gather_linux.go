package transport

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const canGather = true

// wakeFor sets how many bytes make a socket count as readable. Its end always does.
func wakeFor(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) // without it, the reader only wakes more often
}

// readNow reads however few bytes have come. waits says that the socket is sound, and has none.
// The call never sleeps, so Go need not be told of it, which would wake Go's monitor.
func readNow(fd uintptr, p []byte) (n int, waits bool) {
	got, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)))
	if errno != 0 {
		return 0, errno == unix.EAGAIN
	}
	return int(got), false
}
