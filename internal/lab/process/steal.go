package process

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Steal takes a share of a core until ctx ends, in bursts of about some length, as a crowded host does from its guest.
// Unless the lab runs as root, a member keeps about a tenth of the core during a burst.
func Steal(ctx context.Context, core int, share float64, burst time.Duration) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()                          // and never unlocked, so that the pinned thread ends here
		_ = unix.Setpriority(unix.PRIO_PROCESS, 0, -20) // which only root may
		err := pin(0, []int{core})
		for err == nil && ctx.Err() == nil {
			began := time.Now()
			for length := burst/2 + rand.N(burst); time.Since(began) < length; {
			}
			time.Sleep(time.Duration(float64(time.Since(began)) * (1 - share) / share))
		}
		done <- err
	}()
	return <-done
}
