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
		// It goes by the time that it has had, since Go keeps it waiting after a sleep, and stops it during a burst.
		for began, before := time.Now(), threadTime(); err == nil && ctx.Err() == nil; {
			for end := threadTime() + burst/2 + rand.N(burst); threadTime() < end; {
			}
			time.Sleep(time.Duration(float64(threadTime()-before)/share) - time.Since(began))
		}
		done <- err
	}()
	return <-done
}

// threadTime returns how much of the processor this thread has had.
func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // fails only for a bad argument
	return time.Duration(t.Nano())
}
