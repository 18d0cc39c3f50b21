//go:build unix

package api

import (
	"syscall"
	"testing"
)

func TestClientsGetOnlyHalfOfTheDescriptors(t *testing.T) {
	var was syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &was); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: was.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &was)
	for _, memory := range []int64{32 << 20, 1 << 30, 16 << 30} {
		if n := limitsFor(memory).connections; n+n/4+max(limitsFor(memory).lobby, int(limitsFor(memory).watchers)) > 512 || n < 256 {
			t.Errorf("with %d MiB and 1,024 descriptors, it serves %d connections, and refuses a quarter as many more", memory>>20, n)
		}
	}
}
