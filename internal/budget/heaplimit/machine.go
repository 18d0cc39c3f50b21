package heaplimit

import (
	"io/fs"
	"math"
	"path"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// plentyAvailable is asked before each piece, since members that share a machine start
// together, and their budgets may add up to more than it has.
func plentyAvailable() bool {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return false
	}
	m, err := proc.Meminfo()
	return err == nil && m.MemAvailable != nil && m.MemTotal != nil && *m.MemAvailable > *m.MemTotal/2
}

// groupLimit returns the lowest limit on memory among this process's control groups.
func groupLimit(root fs.FS) int64 {
	const groups = "sys/fs/cgroup"
	files := []string{groups + "/memory/memory.limit_in_bytes"} // a container's, under the first version
	own, _ := fs.ReadFile(root, "proc/self/cgroup")
	if _, group, ok := strings.Cut("\n"+string(own), "\n0::"); ok {
		group, _, _ = strings.Cut(group, "\n")
		for dir := path.Join(groups, group); strings.HasPrefix(dir, groups); dir = path.Dir(dir) {
			files = append(files, dir+"/memory.max")
		}
	}
	limit := int64(math.MaxInt64)
	for _, file := range files {
		text, _ := fs.ReadFile(root, file) // missing, or "max", where there is none
		if n, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			limit = min(limit, n)
		}
	}
	return limit
}
