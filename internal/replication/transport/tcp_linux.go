package transport

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentBytesMax keeps a slow peer's backlog in the log and not in the kernel,
// where gossip would have to queue behind it.
const unsentBytesMax = 128 << 10

func tune(fd int) (bbr bool) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytesMax)
	return unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") == nil
}

func unacknowledgedByTCP(socket net.Conn) (bytes int) {
	if s, ok := socket.(syscall.Conn); ok {
		if raw, err := s.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
		}
	}
	return bytes
}
