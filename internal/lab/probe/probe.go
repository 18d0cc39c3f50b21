// Package probe measures what a machine would cost a perfect program: the pauses of its cores, bare syncs and bare
// round trips. From those a report works out the limit of a run. The round trips also compare the machines' clocks,
// and date the cuts of their links.
package probe

import (
	"context"
	"errors"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A core is looked at every pauseTick, and has been paused if the look is pauseMin late.
	pauseTick = 5 * time.Millisecond
	pauseMin  = 8 * time.Millisecond

	syncEvery = 200 * time.Millisecond
	syncBytes = 256 // about an edit
)

// A Span is something that began at a moment, and how long it took.
type Span struct {
	At   time.Time
	Took time.Duration
}

// Pauses lists the times at which a core ran nothing of this machine's, until ctx ends. The probe outranks every
// program, so it is late only when the host or the kernel holds the core. Without the right to that rank it would
// count the member's own work as pauses, and so it returns an error instead.
func Pauses(ctx context.Context, core int) (pauses []Span, err error) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // and never unlocked, so that the pinned thread ends here
		var set unix.CPUSet
		set.Set(core)
		realTime := unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}
		err = errors.Join(unix.SchedSetaffinity(0, &set), unix.SchedSetAttr(0, &realTime, 0))
		for tick := unix.NsecToTimespec(int64(pauseTick)); err == nil && ctx.Err() == nil; {
			due := time.Now().Add(pauseTick)
			_ = unix.Nanosleep(&tick, nil) // a signal only makes the look early
			if late := time.Since(due); late >= pauseMin {
				pauses = append(pauses, Span{due, late})
			}
		}
	}()
	<-done
	return pauses, err
}

// Syncs times small writes to a file, each with its sync, until ctx ends. It removes the file.
func Syncs(ctx context.Context, path string) (syncs []Span, _ error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	defer os.Remove(path)
	defer file.Close()
	ticks := time.NewTicker(syncEvery)
	defer ticks.Stop()
	for block := make([]byte, syncBytes); ctx.Err() == nil; <-ticks.C {
		began := time.Now()
		if _, err := file.WriteAt(block, 0); err != nil {
			return syncs, err
		} else if err := unix.Fdatasync(int(file.Fd())); err != nil {
			return syncs, err
		}
		syncs = append(syncs, Span{began, time.Since(began)})
	}
	return syncs, nil
}
