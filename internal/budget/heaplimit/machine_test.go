package heaplimit

import (
	"math"
	"testing"
	"testing/fstest"
)

func TestTheLimitsOfContainersAndServicesAreFound(t *testing.T) {
	for _, c := range []struct {
		name  string
		files map[string]string
		want  int64
	}{
		{name: "none", want: math.MaxInt64},
		{name: "a container", want: 512, files: map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/memory.max": "512\n"}},
		{name: "an older container", want: 256, files: map[string]string{"sys/fs/cgroup/memory/memory.limit_in_bytes": "256\n"}},
		{name: "a service in a limited slice", want: 128, files: map[string]string{
			"proc/self/cgroup":                     "1:name=systemd:/\n0::/slice/depot\n",
			"sys/fs/cgroup/slice/depot/memory.max": "max\n",
			"sys/fs/cgroup/slice/memory.max":       "128\n",
		}},
	} {
		root := fstest.MapFS{}
		for name, text := range c.files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := groupLimit(root); got != c.want {
			t.Errorf("%s: got %d, want %d", c.name, got, c.want)
		}
	}
}
