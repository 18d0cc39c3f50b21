package process

import (
	"cmp"
	"fmt"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// Machine describes this machine in a line.
var Machine = sync.OnceValue(func() string {
	model, memory := runtime.GOARCH, uint64(0)
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if cpus, err := fs.CPUInfo(); err == nil && len(cpus) > 0 {
			model = cpus[0].ModelName
		}
		if info, err := fs.Meminfo(); err == nil && info.MemTotalBytes != nil {
			memory = *info.MemTotalBytes
		}
	}
	return fmt.Sprintf("%d x %s, %.0f GiB, %s", runtime.NumCPU(), model, float64(memory)/(1<<30), runtime.Version())
})

// MachineCPU returns how long this machine's cores have been busy, in all.
func MachineCPU() (time.Duration, error) {
	stat, err := kernelStat()
	c := stat.CPUTotal
	return fromSeconds(c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal), err
}

// CoreTimes divides all of a core's time.
type CoreTimes struct {
	Busy   time.Duration // with programs, the kernel and interrupts
	Disk   time.Duration // idle, while something awaited the disk
	Idle   time.Duration
	Stolen time.Duration // by its host
}

// CoreTimesOf returns those of a core. All are 0 if the kernel does not say.
func CoreTimesOf(core int) CoreTimes {
	stat, _ := kernelStat()
	c := stat.CPU[int64(core)]
	ticks := func(seconds float64) time.Duration { return fromSeconds(seconds).Round(clockTick) }
	return CoreTimes{ticks(c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ), ticks(c.Iowait), ticks(c.Idle),
		ticks(c.Steal)}
}

func kernelStat() (procfs.Stat, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.Stat{}, err
	}
	return fs.Stat()
}

func fromSeconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// SortByDiskInterrupts puts first the cores that have served most, if the kernel says.
func SortByDiskInterrupts(cores []int) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	served, err := fs.Softirqs()
	if err != nil || slices.Max(cores) >= len(served.Block) {
		return
	}
	slices.SortStableFunc(cores, func(a, b int) int { return cmp.Compare(served.Block[b], served.Block[a]) })
}

// PinSelf moves every thread of this process to the given cores. Children that
// are started afterwards, with no cores of their own, share them.
func PinSelf(cores []int) error {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		_ = pin(thread.PID, cores) // it may have ended since it was listed
	}
	return err
}
