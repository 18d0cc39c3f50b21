package transport

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var trial = os.Getenv("TRIAL_CONGESTION")

// A congestion tries cures for the stall of BBR's probe: "cubic", "backlog" or "restart".
type congestion struct {
	at         time.Duration
	bbr, began bool
}

func (c *congestion) review(w *wire, age time.Duration) {
	s, ok := w.Conn.(syscall.Conn)
	if !ok || trial == "" {
		return
	}
	raw, _ := s.SyscallConn()
	_ = raw.Control(func(fd uintptr) {
		use := func(name string) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) }
		if !c.began && trial != "restart" {
			use("cubic")
		}
		c.began = true
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		switch due := age-c.at > 5*time.Second; {
		case err != nil:
		case trial == "backlog" && !c.bbr && info.Notsent_bytes > 0:
			use("bbr")
			c.bbr, c.at = true, age
		case trial == "backlog" && c.bbr && due && info.Notsent_bytes == 0:
			use("cubic")
			c.bbr = false
		case trial == "restart" && due && info.Notsent_bytes == 0 && info.Rtt < info.Min_rtt*3/2:
			use("reno")
			use("bbr")
			c.at = age
		}
	})
}
