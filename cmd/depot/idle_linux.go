package main

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"depotledger.example/depot/internal/signal"
)

// idleMeter returns a function that says how many of this process's cores have
// stood idle since its last call. It is nil where there are cores to spare,
// or where the kernel does not say.
func idleMeter() func() float64 {
	var cores unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if !signal.Cramped() || err != nil || unix.SchedGetaffinity(0, &cores) != nil {
		return nil
	}
	idleSeconds := func() (seconds float64) {
		stat, _ := proc.Stat()
		for core, times := range stat.CPU {
			if cores.IsSet(int(core)) {
				seconds += times.Idle + times.Iowait
			}
		}
		return seconds
	}
	idle, at := idleSeconds(), time.Now()
	if idle == 0 {
		return nil
	}
	return func() float64 {
		before, since := idle, at
		idle, at = idleSeconds(), time.Now()
		return (idle - before) / at.Sub(since).Seconds()
	}
}
