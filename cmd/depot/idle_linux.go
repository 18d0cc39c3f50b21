package main

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"depotledger.example/depot/internal/signal"
)

// idleMeter returns a function that says what share of this process's cores has
// stood idle since it last looked. It is nil where the kernel does not say.
//
// A machine with several cores is looked at only while it sends a catch-up. Its
// other chores are too small to matter, and hundreds of members may be sharing it.
func idleMeter() func(repairing bool) float64 {
	var cores unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &cores) != nil {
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
	return func(repairing bool) float64 {
		if !repairing && !signal.Cramped() {
			return 1
		}
		before, since := idle, at
		idle, at = idleSeconds(), time.Now()
		return (idle - before) / at.Sub(since).Seconds() / float64(cores.Count())
	}
}
