package main

import (
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// timerSlack is how late the kernel may wake a sleeping thread, and monitorSlack the same for Go's
	// monitor thread. A call that blocks, other than a sync or a read of a file, keeps its processor for up to twice that.
	timerSlack, monitorSlack = 400 * time.Microsecond, 4 * time.Millisecond
	// spareThreads are made at the start, beyond one for each processor, so that the monitor
	// seldom has to make one. That would inherit its slack, and be late for the timers that it waits on.
	spareThreads = 6
)

// What a process inherits across exec is its first thread's, so main must start there.
func init() { runtime.LockOSThread() }

// relaxTimers starts depot serve again, in the same process, with monitorSlack, unless it has that.
// Go's monitor thread sleeps 20 µs at a time whenever a program has just woken, and on a one-core
// virtual machine those wakeups took a quarter of a member's CPU. The thread is made before main
// runs, so inheriting is the only way to reach it.
// If anything fails, the program goes on. See journal/timer-slack.md.
func relaxTimers() {
	if len(os.Args) < 2 || os.Args[1] != "serve" {
		runtime.UnlockOSThread()
		return
	}
	if slack() < monitorSlack {
		setSlack(monitorSlack)
		if program, err := os.Executable(); err == nil && slack() >= monitorSlack {
			_ = unix.Exec(program, os.Args, os.Environ())
		}
	}
	setSlack(timerSlack)
	tightenOtherThreads()
	runtime.UnlockOSThread()
}

// tightenOtherThreads gives timerSlack to every thread that can run a goroutine. A thread can set
// only its own, so this holds them all at once: Go uses its idle threads before it makes others.
func tightenOtherThreads() {
	var held, done sync.WaitGroup
	threads := runtime.GOMAXPROCS(0) + spareThreads
	held.Add(threads)
	for range threads {
		done.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			setSlack(timerSlack)
			held.Done()
			held.Wait()
		})
	}
	done.Wait()
}

func slack() time.Duration {
	nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return time.Duration(nanoseconds)
}

func setSlack(d time.Duration) { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(d), 0, 0, 0) }
