package budget

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheLowestQuotaOfAnyControlGroupCounts(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup":                  {Data: []byte("0::/depots/d042\n")},
		"sys/fs/cgroup/cpu.max":             {Data: []byte("400000 100000\n")},
		"sys/fs/cgroup/depots/cpu.max":      {Data: []byte("150000 100000\n")},
		"sys/fs/cgroup/depots/d042/cpu.max": {Data: []byte("max 100000\n")},
	}
	if cores := quota(root); cores != 1.5 {
		t.Errorf("it has %v cores", cores)
	}
}

// A container sees its own group at the mount, under the name that the host has for it.
func TestAQuotaOfVersion1Counts(t *testing.T) {
	for text, want := range map[string]float64{"100000\n": 1, "-1\n": math.Inf(1)} {
		root := fstest.MapFS{
			"proc/self/cgroup":                    {Data: []byte("4:cpuset:/\n3:cpu,cpuacct:/docker/d042\n0::/\n")},
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us":  {Data: []byte(text)},
			"sys/fs/cgroup/cpu/cpu.cfs_period_us": {Data: []byte("100000\n")},
		}
		if cores := quota(root); cores != want {
			t.Errorf("with a quota of %q it has %v cores", text, cores)
		}
	}
}
