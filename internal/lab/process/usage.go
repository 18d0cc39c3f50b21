package process

import (
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// clockTick is the unit of the times in /proc.
const clockTick = 10 * time.Millisecond

// Usage is what a process has cost since it started.
type Usage struct {
	CPU          time.Duration // user and system
	Kernel       time.Duration // system alone
	Resident     int64         // bytes
	PeakResident int64         // bytes
	DiskWritten  int64         // bytes
}

// UsageOf reads a running process's usage.
func UsageOf(pid int) (Usage, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, fmt.Errorf("read usage of process %d: %w", pid, err)
	}
	stat, statErr := p.Stat()
	status, statusErr := p.NewStatus()
	io, ioErr := p.IO()
	if err := errors.Join(statErr, statusErr, ioErr); err != nil {
		return Usage{}, fmt.Errorf("read usage of process %d: %w", pid, err)
	}
	return Usage{
		CPU:          time.Duration(stat.UTime+stat.STime) * clockTick,
		Kernel:       time.Duration(stat.STime) * clockTick,
		Resident:     int64(status.VmRSS),
		PeakResident: int64(status.VmHWM),
		DiskWritten:  int64(io.WriteBytes),
	}, nil
}

// TurnsOf returns how often a process's threads have been given a core, or 0 if the kernel does not say.
func TurnsOf(pid int) (turns int64) {
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		stat, _ := thread.Schedstat() // it may have ended since it was listed
		turns += int64(stat.RunTimeslices)
	}
	return turns
}
