//go:build !linux

package budget

import "runtime"

// ThisMachine measures nothing on this system, so no task is held back.
func ThisMachine() Machine { return Machine{Scheduler: NewScheduler()} }

func newPoller() func() { return runtime.Gosched }
