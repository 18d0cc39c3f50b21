package budget

import (
	"encoding/binary"
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ThisMachine measures the cores that this process may run on, within its control group's quota.
//
// What is idle is what the process has not used of that. On one or two cores it is also
// no more than the kernel says, since other programs matter there. On more, hundreds of
// members may share the machine, and none could help the others by giving way.
// Long calls take only time that is spare, so theirs counts as idle.
//
// Under a quota of one core it also holds Go to one processor, unless GOMAXPROCS is set. Go would take two, and all
// that asks how many there are, such as the links' beat, would then count on a core that the quota does not give.
func ThisMachine() Machine {
	cores := min(float64(runtime.NumCPU()), quota(os.DirFS("/")))
	if cores <= 1 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(1)
	}
	used, idle := perSecond(func() float64 { return usedTime().Seconds() }), func() float64 { return cores }
	if runtime.NumCPU() < roomyCores && idleSeconds() > 0 {
		idle = perSecond(idleSeconds)
	}
	s := NewScheduler()
	yielding := perSecond(func() float64 { return time.Duration(s.longWork.Load()).Seconds() })
	return Machine{Cores: cores, Used: usedTime, Scheduler: s, Idle: func() float64 { return (min(cores-used(), idle()) + yielding()) / cores }}
}

// newPoller returns a function that waits for a descriptor which is ready, and so until Go next looks at all of them.
// A sleep would do that too, but the shortest leaves the core idle for a millisecond.
// First it lets other threads run: the kernel would keep the one that syncs the log from the core for milliseconds at each step.
func newPoller() func() {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		panic(err) // a process that starts without a descriptor to spare can do nothing
	}
	event, _ := os.NewFile(uintptr(fd), "scheduler").SyscallConn() // fails only for a nil file
	one := binary.NativeEndian.AppendUint64(nil, 1)
	return func() {
		unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		signalled := false
		_ = event.Read(func(uintptr) (done bool) { // it is never closed
			if signalled {
				return true
			}
			_, err := unix.Write(fd, one) // each write is an event, and the count cannot overflow
			signalled = true
			return err != nil
		})
	}
}

// perSecond returns a function that says how fast a count has risen since its last call.
func perSecond(count func() float64) func() float64 {
	last, at := count(), time.Now()
	return func() float64 {
		before, since := last, at
		last, at = count(), time.Now()
		return (last - before) / at.Sub(since).Seconds()
	}
}

func usedTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// idleSeconds sums over this process's cores. It is zero where the kernel does not say.
func idleSeconds() (seconds float64) {
	var cores unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &cores) != nil {
		return 0
	}
	stat, _ := proc.Stat()
	for core, times := range stat.CPU {
		if cores.IsSet(int(core)) {
			seconds += times.Idle + times.Iowait
		}
	}
	return seconds
}
