//go:build !linux

package vfs

import "golang.org/x/sys/unix"

func blockBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Bsize) }

// Preallocate reserves nothing here, so a member has no ballast.
func (osFile) Preallocate(_, _ int64) error { return nil }
