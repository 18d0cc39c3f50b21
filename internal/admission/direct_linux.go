//go:build amd64 || arm64

package admission

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// A direct connection reads and writes with the bare calls for sockets. They never
// block, so they can skip the kernel's layer for files and the scheduler's
// precautions, which include waking its monitor thread.
type direct struct {
	*net.TCPConn
	raw           syscall.RawConn
	receive, send transfer
}

// A transfer is one direction of a direct connection.
type transfer struct {
	trap    uintptr
	attempt func(fd uintptr) (done bool) // try, bound once so that no call allocates
	bytes   []byte
	moved   int
	errno   syscall.Errno
}

// directly returns c itself unless it is a real socket.
func directly(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	d := &direct{TCPConn: tcp}
	d.raw, _ = tcp.SyscallConn() // fails only for a nil connection
	d.receive = transfer{trap: syscall.SYS_RECVFROM, attempt: d.receive.try}
	d.send = transfer{trap: syscall.SYS_SENDTO, attempt: d.send.try}
	return d
}

func (d *direct) Read(p []byte) (int, error) {
	n, err := d.receive.move(p, d.raw.Read)
	if n == 0 && err == nil && len(p) > 0 {
		err = io.EOF
	}
	return n, err
}

// Write may write only a part, with no error.
func (d *direct) Write(p []byte) (int, error) { return d.send.move(p, d.raw.Write) }

func (t *transfer) move(p []byte, whenReady func(func(uintptr) bool) error) (int, error) {
	t.bytes = p
	err := whenReady(t.attempt)
	if t.bytes = nil; err != nil {
		return 0, err
	} else if t.errno != 0 {
		return 0, &net.OpError{Op: "transfer", Net: "tcp", Err: os.NewSyscallError("socket", t.errno)}
	}
	return t.moved, nil
}

func (t *transfer) try(fd uintptr) (done bool) {
	for {
		n, _, errno := syscall.RawSyscall6(t.trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(t.bytes))), uintptr(len(t.bytes)), syscall.MSG_NOSIGNAL, 0, 0)
		if errno != syscall.EINTR {
			t.moved, t.errno = int(n), errno
			return errno != syscall.EAGAIN
		}
	}
}
