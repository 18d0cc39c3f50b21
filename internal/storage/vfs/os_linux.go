package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

func blockBytes(stat *unix.Statfs_t) uint64 { return uint64(stat.Frsize) }

func (f osFile) Preallocate(offset, length int64) error {
	return os.NewSyscallError("fallocate", unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length))
}

func (f osFile) Uncache() {
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) // it is only advice
}

func (f osFile) StopReadingAhead() {
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM) // it is only advice
}

func (f osFile) Prefetch(offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_WILLNEED) // it is only advice
}
