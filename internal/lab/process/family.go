package process

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// family returns a process and its children.
func family(pid int) (procfs.Procs, error) {
	all, err := procfs.AllProcs()
	all = slices.DeleteFunc(all, func(p procfs.Proc) bool {
		stat, err := p.Stat()
		return err != nil || p.PID != pid && stat.PPID != pid
	})
	if err == nil && len(all) == 0 {
		err = fmt.Errorf("process %d has ended", pid)
	}
	return all, err
}

// SignalFamily sends a signal to a process and its children.
func SignalFamily(pid int, s syscall.Signal) error {
	procs, err := family(pid)
	for _, p := range procs {
		_ = syscall.Kill(p.PID, s) // fails only for one that has ended
	}
	return err
}

// UsageOfFamily returns the CPU and DiskWritten of a process and its children, past ones too.
// Their Resident counts a page that they share once.
func UsageOfFamily(pid int) (sum Usage, _ error) {
	procs, err := family(pid)
	for _, p := range procs {
		// A child that has just ended reads as zeros.
		stat, _ := p.Stat()
		io, _ := p.IO()
		memory, _ := p.ProcSMapsRollup()
		sum.CPU += fromSeconds(stat.CPUTime()) + time.Duration(stat.CUTime+stat.CSTime)*clockTick
		sum.DiskWritten += int64(io.WriteBytes)
		sum.Resident += int64(memory.Pss)
	}
	return sum, err
}
