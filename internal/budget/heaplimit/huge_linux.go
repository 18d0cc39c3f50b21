package heaplimit

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// Under hugeBytesMin, the unused parts of 2 MiB pages would show in a member's size.
	hugeBytesMin, hugeBytesMax = 256 << 20, 2 << 30
	// hugePiece is small enough for any kernel to grant, and for Go to clear if it must.
	hugePiece = 8 << 20
)

// useHugePages asks for huge pages at the addresses that the heap will grow into,
// where the kernel gives them only on request. Go has no setting for that, but
// the advice outlives an allocation that is never touched, and Go uses its
// addresses again. Call it before the heap has grown. See journal/huge-pages.md.
func useHugePages(budget int64) {
	if budget < hugeBytesMin {
		return
	}
	pieces := make([][]byte, min(budget, hugeBytesMax)/hugePiece)
	for i := range pieces {
		pieces[i] = make([]byte, hugePiece)
		if unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) != nil {
			break
		}
	}
	clear(pieces)
	debug.FreeOSMemory()
}
