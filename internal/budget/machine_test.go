package budget

import (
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
