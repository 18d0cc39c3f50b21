//go:build !linux

package heaplimit

// UseHugePages does nothing on this system.
func UseHugePages(int64) {}
