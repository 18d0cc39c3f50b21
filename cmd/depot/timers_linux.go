package main

import (
	"os"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may wake a sleeping thread.
const timerSlack = 400 * time.Microsecond

// keepStacks can be set only before a program starts. Without it, each collection halves the stack
// of every idle connection, whose next request doubles it again.
const keepStacks = "gcshrinkstackoff=1"

// What a process inherits across exec is its first thread's, so main must start there.
func init() { runtime.LockOSThread() }

// relaxTimers starts depot serve again, in the same process, with a larger timer
// slack, unless it has one. Go's monitor thread sleeps 20 µs at a time while a
// program makes blocking calls, and on a one-core virtual machine those wakeups
// took a quarter of a member's CPU. The thread is made before main runs, so
// inheriting is the only way to reach it. The new start also gets keepStacks.
// If anything fails, the program goes on.
func relaxTimers() {
	defer runtime.UnlockOSThread()
	slack := func() time.Duration {
		nanoseconds, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return time.Duration(nanoseconds)
	}
	if len(os.Args) < 2 || os.Args[1] != "serve" || slack() >= timerSlack {
		return
	}
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	if program, err := os.Executable(); err == nil && slack() >= timerSlack {
		_ = os.Setenv("GODEBUG", strings.TrimSuffix(keepStacks+","+os.Getenv("GODEBUG"), ",")) // the operator's come last, and win
		_ = unix.Exec(program, os.Args, os.Environ())
	}
}
