//go:build !linux

package heaplimit

// useHugePages does nothing on this system.
func useHugePages(int64) {}
