package heaplimit

import (
	"io/fs"
	"math"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"

	"depotledger.example/depot/internal/budget"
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
	files := []string{"sys/fs/cgroup/memory/memory.limit_in_bytes"} // a container's, under the first version
	for _, dir := range budget.ControlGroups(root) {
		files = append(files, dir+"/memory.max")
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
