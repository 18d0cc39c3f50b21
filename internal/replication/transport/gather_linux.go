package transport

import "golang.org/x/sys/unix"

const canGather = true

// wakeFor sets how many bytes make a socket count as readable. Its end always does.
func wakeFor(fd uintptr, bytes int) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, bytes) // without it, the reader only wakes more often
}

// readNow reads however few bytes have come. waits says that the socket is sound, and has none.
func readNow(fd uintptr, p []byte) (n int, waits bool) {
	n, err := unix.Read(int(fd), p)
	return max(n, 0), err == unix.EAGAIN
}
