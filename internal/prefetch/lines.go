//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches every 64-byte line that holds one of the bytes from p on. There must be at least one.
//
//go:noescape
func lines(p unsafe.Pointer, bytes uintptr)
