//go:build !linux

package transport

func tune(int) (bbr bool) { return false }
