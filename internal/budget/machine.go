package budget

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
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

// controlGroups returns the folders of this process's control group and of those above it, in the hierarchy that is
// mounted at a folder and has a controller. Version 2 has one hierarchy, whose controller is "".
func controlGroups(root fs.FS, mount, controller string) (dirs []string) {
	own, _ := fs.ReadFile(root, "proc/self/cgroup")
	for line := range strings.Lines(string(own)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || !slices.Contains(strings.Split(fields[1], ","), controller) {
			continue
		}
		for dir := path.Join(mount, fields[2]); strings.HasPrefix(dir, mount); dir = path.Dir(dir) {
			dirs = append(dirs, dir)
		}
	}
	return dirs
}

// quota returns the lowest limit, in cores, among this process's control groups.
func quota(root fs.FS) float64 {
	cores := math.Inf(1)
	limit := func(files ...string) {
		var text string
		for _, file := range files {
			part, _ := fs.ReadFile(root, file) // missing, "max" or -1, where there is none
			text += string(part)
		}
		var allowed, period float64
		if _, err := fmt.Sscan(text, &allowed, &period); err == nil && allowed > 0 {
			cores = min(cores, allowed/period)
		}
	}
	for _, dir := range controlGroups(root, "sys/fs/cgroup", "") {
		limit(dir + "/cpu.max")
	}
	for _, dir := range controlGroups(root, "sys/fs/cgroup/cpu", "cpu") {
		limit(dir+"/cpu.cfs_quota_us", dir+"/cpu.cfs_period_us")
	}
	return cores
}
