package admission

import (
	"net"

	"golang.org/x/sys/unix"
)

// hasLeft reports whether a client has closed its end of a connection, however much that it sent is still unread.
func hasLeft(c net.Conn) (left bool) {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return false
	}
	raw, err := tcp.SyscallConn()
	return err != nil || raw.Control(func(fd uintptr) {
		ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
		left = ready > 0
	}) != nil || left
}
