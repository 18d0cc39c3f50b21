package feeder

import (
	"syscall"
	"time"
)

// sleep is exact to a tenth of a millisecond. Go's timers are only to one, and would bunch the frames.
func sleep(d time.Duration) {
	for left := syscall.NsecToTimespec(int64(d)); d > 0 && syscall.Nanosleep(&left, &left) == syscall.EINTR; {
	}
}
