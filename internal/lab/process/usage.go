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
		CPU:          fromSeconds(stat.CPUTime()),
		Kernel:       time.Duration(stat.STime) * clockTick,
		Resident:     int64(status.VmRSS),
		PeakResident: int64(status.VmHWM),
		DiskWritten:  int64(io.WriteBytes),
	}, nil
}
