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

// control calls do with a connection's descriptor, unless it is closed or is no socket.
func control(socket net.Conn, do func(fd int)) {
	if s, ok := socket.(syscall.Conn); ok {
		if raw, err := s.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { do(int(fd)) })
		}
	}
}

func unacknowledgedByTCP(socket net.Conn) (bytes int) {
	control(socket, func(fd int) { bytes, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) })
	return bytes
}

// restartIdleBBR restarts a connection's BBR, and reports true, unless it shows a queue or uses something else.
func restartIdleBBR(socket net.Conn) (restarted bool) {
	control(socket, func(fd int) {
		name, _ := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION) // empty on an error
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if restarted = name == "bbr" && err == nil && !showsQueue(info); restarted {
			restartBBR(fd)
		}
	})
	return restarted
}

// showsQueue reports whether a connection's bytes are waiting, in its socket or on its way.
func showsQueue(info *unix.TCPInfo) bool {
	return info.Notsent_bytes > 0 || info.Rtt >= info.Min_rtt*3/2
}

// restartBBR goes by way of Reno, which every process may choose, since choosing the algorithm in use does nothing. The window stays as it is.
func restartBBR(fd int) {
	_ = unix.SetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // or else the probe comes as usual
	tune(fd)
}
