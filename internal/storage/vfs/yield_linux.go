//go:build linux && (amd64 || arm64)

package vfs

import (
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go lets a system call keep its processor until a monitor notices, which takes
// up to 20 ms. On one core, a sync or a read would stop every request and link for as long
// as the disk took. These two calls, which Go keeps stable for gVisor and others
// (go.dev/issue/67401), hand the processor on first. See journal/yield-before-syncing.md.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// blockingCall must not grow the stack between its first line and its last.
//
//go:nosplit
//go:noinline
//go:norace
func blockingCall(trap, fd, a, b, c uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(trap, fd, a, b, c, 0, 0)
	exitsyscall()
	return errno
}

// briefCall is blockingCall for a call that sleeps several times, and needs the core for some microseconds after each.
// Linux would first let a busy thread end its turn of some milliseconds, so the thread asks for short turns meanwhile.
// That changes nobody's share of the core. If the kernel refuses, or is older than 6.12, the call is only slower.
// It sets *ended to one more than the error's number before it has a processor again. See journal/prompt-saves.md.
//
//go:nosplit
//go:noinline
//go:norace
func briefCall(trap, fd uintptr, ended *uint32) {
	const turn = 100 * time.Microsecond // the least that Linux takes
	var usual unix.SchedAttr
	entersyscallblock()
	_, _, unknown := syscall.RawSyscall6(unix.SYS_SCHED_GETATTR, 0, uintptr(unsafe.Pointer(&usual)), unix.SizeofSchedAttr, 0, 0, 0)
	shorten := unknown == 0 && usual.Policy == unix.SCHED_NORMAL
	if shorten {
		brief := usual
		brief.Runtime = uint64(turn)
		syscall.RawSyscall6(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(&brief)), 0, 0, 0, 0)
	}
	_, _, errno := syscall.RawSyscall6(trap, fd, 0, 0, 0, 0, 0)
	*ended = uint32(errno) + 1
	if shorten {
		syscall.RawSyscall6(unix.SYS_SCHED_SETATTR, 0, uintptr(unsafe.Pointer(&usual)), 0, 0, 0, 0)
	}
	exitsyscall()
}

// promptCall makes a call that clients wait for. Go puts a goroutine that
// returns from a call at the back of a queue which it seldom looks at, but one whose timer
// is due at the front. On a full core that made a sync seem to take 50 to 200 ms. So
// another goroutine makes the call, and this one looks for its end. See journal/a-full-core.md.
func promptCall(trap, fd uintptr) syscall.Errno {
	const lookEvery = 3 * time.Millisecond
	var ended uint32
	back := make(chan struct{})
	go func() {
		briefCall(trap, fd, &ended)
		close(back)
	}()
	for atomic.LoadUint32(&ended) == 0 {
		select {
		case <-back:
		case <-time.After(lookEvery):
		}
	}
	return syscall.Errno(atomic.LoadUint32(&ended) - 1)
}

// blockingRead is blockingCall for pread.
//
//go:nosplit
//go:noinline
//go:norace
func blockingRead(fd uintptr, p []byte, offset int64) (int, syscall.Errno) {
	entersyscallblock()
	n, _, errno := syscall.RawSyscall6(unix.SYS_PREAD64, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), uintptr(offset), 0, 0)
	exitsyscall()
	return int(n), errno
}

// ReadAt hands the processor on only for what is not in the page cache, since
// that costs more than a read which is.
func (f osFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := unix.Preadv2(int(f.Fd()), [][]byte{p}, offset, unix.RWF_NOWAIT)
	if n = max(n, 0); n < len(p) && (err == nil || err == unix.EAGAIN) {
		if more, errno := blockingRead(f.Fd(), p[n:], offset+int64(n)); errno == 0 {
			n += more
		}
	}
	if n == len(p) {
		return n, nil
	}
	// The end of the file, an error, or a file system that cannot say what is cached.
	more, err := f.File.ReadAt(p[n:], offset+int64(n))
	return n + more, err
}

func (f osFile) Sync() error     { return f.sync("fsync", unix.SYS_FSYNC) }
func (f osFile) SyncData() error { return f.sync("fdatasync", unix.SYS_FDATASYNC) }

func (f osFile) sync(name string, trap uintptr) error {
	for {
		switch errno := promptCall(trap, f.Fd()); errno {
		case 0:
			return nil
		case unix.EINTR: // a signal, and no verdict on the data
		default:
			return os.NewSyscallError(name, errno)
		}
	}
}

func (f osFile) StartSync(length int64) error {
	const flags = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE
	switch errno := blockingCall(unix.SYS_SYNC_FILE_RANGE, f.Fd(), 0, uintptr(length), flags); errno {
	case 0, unix.ENOSYS, unix.EINTR:
		return nil
	default: // the kernel reports a failed write once, so this must not be dropped
		return os.NewSyscallError("sync_file_range", errno)
	}
}
