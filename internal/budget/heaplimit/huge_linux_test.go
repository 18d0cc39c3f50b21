package heaplimit

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
)

// advised reports whether the mapping that holds b is marked for huge pages.
func advised(t *testing.T, b []byte) bool {
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	at, inside := uintptr(unsafe.Pointer(&b[0])), false
	for line := range strings.Lines(string(maps)) {
		var from, until uintptr
		if _, err := fmt.Sscanf(line, "%x-%x", &from, &until); err == nil {
			inside = from <= at && at < until
		} else if inside && strings.HasPrefix(line, "VmFlags:") {
			return strings.Contains(line, " hg")
		}
	}
	return false
}

// This leans on how Go's allocator behaves, so a new Go could end it silently.
func TestTheHeapGrowsIntoHugePagesThatCostNothingUntilThen(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil || operatorDecides() {
		t.Skip("no huge pages here")
	}
	const budget = 1 << 30
	useHugePages(budget)
	self, _ := procfs.Self()
	if status, err := self.NewStatus(); err != nil || status.VmHWM > budget/4 {
		t.Errorf("%d bytes were resident: %v", status.VmHWM, err)
	}
	if later := make([]byte, 4*hugePiece); !advised(t, later[2*hugePiece:]) {
		t.Error("a later allocation is not marked for huge pages")
	}
}
