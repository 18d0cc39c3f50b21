package mtu

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// limitSegments must come before the socket connects. If it fails, the call stalls as the last one did.
func limitSegments(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_MAXSEG, SmallSegment)
}

func stateOf(c *net.TCPConn) (s state) {
	socket, err := c.SyscallConn()
	if err != nil {
		return s
	}
	_ = socket.Control(func(fd uintptr) { // which fails only once it is closed
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		// Memory that holds no readable byte holds those that came after a gap.
		memory, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MEMINFO) // its first field is for what has come
		readable, _ := unix.IoctlGetInt(int(fd), unix.SIOCINQ)
		sent := info.Bytes_sent - info.Bytes_retrans
		s = state{
			acknowledged: info.Bytes_acked, received: info.Bytes_received, unacknowledged: sent - min(sent, info.Bytes_acked),
			retransmissions: info.Total_retrans, quietFor: time.Duration(info.Last_data_recv) * time.Millisecond,
			gapThere: info.Sacked > 0, gapHere: info.Rcv_ooopack > 0 && memory > 0 && readable == 0,
		}
	})
	return s
}
