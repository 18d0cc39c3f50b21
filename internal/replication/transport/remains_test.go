package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"
)

// A halfCloser is a socket whose remains can be read.
type halfCloser struct{ net.Conn }

func (halfCloser) CloseWrite() error { return nil }

// The sender of a state delta reads again after a timeout, and holds trimming until that read has ended.
func TestCloseEndsEveryReadThoughOneHadTimedOut(t *testing.T) {
	for name, closeAfter := range map[string]time.Duration{"before the next": 0, "during the next": time.Second} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := &Endpoint{Timeout: 5 * time.Second}
				e.uplink.serving.Store(new(t.Context()))
				socket, silent := net.Pipe()
				defer silent.Close()
				w := e.newWire(halfCloser{socket})
				w.secure(2)
				if _, err := w.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Fatalf("the first read ended with %v", err)
				}
				began := time.Now()
				time.AfterFunc(closeAfter, func() { _ = w.Close() })
				synctest.Wait()
				_, err := w.Read(make([]byte, 1))
				if took := time.Since(began); took != closeAfter || !errors.Is(err, net.ErrClosed) && !errors.Is(err, io.ErrClosedPipe) {
					t.Errorf("the second ended after %v with %v", took, err)
				}
			})
		})
	}
}
