package budget

import (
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
func ThisMachine() Machine {
	cores := min(float64(runtime.NumCPU()), quota(os.DirFS("/")))
	used, idle := perSecond(func() float64 { return usedTime().Seconds() }), func() float64 { return cores }
	if runtime.NumCPU() < roomyCores && idleSeconds() > 0 {
		idle = perSecond(idleSeconds)
	}
	return Machine{Cores: cores, Used: usedTime, Idle: func() float64 { return min(cores-used(), idle()) / cores }}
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
