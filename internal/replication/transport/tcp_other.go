//go:build !linux

package transport

func tune(int) (bbr bool) { return false }

func wakeAt(int, int) {}
