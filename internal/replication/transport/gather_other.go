//go:build !linux

package transport

const canGather = false

func wakeFor(uintptr, int) {}

func readNow(uintptr, []byte) (n int, waits bool) { return 0, false }
