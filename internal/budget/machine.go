package budget

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"strings"
	"time"
)

// A Machine is the processor that a process has. The zero value is one that is always idle.
type Machine struct {
	Cores float64
	// Idle, if not nil, returns the share of the cores that has stood idle since its last call.
	Idle func() float64
	// Used, if not nil, returns how much processor time the process has had.
	Used func() time.Duration
	// Scheduler, if not nil, shares the cores among calls and links.
	Scheduler *Scheduler
}

// controlGroups returns the folders of this process's control group and of those above it.
func controlGroups(root fs.FS) (dirs []string) {
	const groups = "sys/fs/cgroup"
	own, _ := fs.ReadFile(root, "proc/self/cgroup")
	if _, group, ok := strings.Cut("\n"+string(own), "\n0::"); ok {
		group, _, _ = strings.Cut(group, "\n")
		for dir := path.Join(groups, group); strings.HasPrefix(dir, groups); dir = path.Dir(dir) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// quota returns the lowest limit, in cores, among this process's control groups.
func quota(root fs.FS) float64 {
	cores := math.Inf(1)
	for _, dir := range controlGroups(root) {
		text, _ := fs.ReadFile(root, dir+"/cpu.max") // missing, or "max", where there is none
		var allowed, period float64
		if _, err := fmt.Sscan(string(text), &allowed, &period); err == nil {
			cores = min(cores, allowed/period)
		}
	}
	return cores
}
