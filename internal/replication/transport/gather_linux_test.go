package transport

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// gatheringPair returns a connection over a real socket that is read each millisecond, and its other end.
func gatheringPair(t *testing.T, timeout time.Duration) (near, far *Conn) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	wrap := func(socket net.Conn, err error) *Conn {
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		w := &wire{Conn: socket, total: new(Traffic), strain: new(strain), uplink: new(uplink), timeout: timeout, opened: time.Now()}
		return newConn(1, w, new(room), w)
	}
	near, far = wrap(net.Dial("tcp", ln.Addr().String())), wrap(ln.Accept())
	near.Gather(func(time.Time) <-chan struct{} {
		due := make(chan struct{})
		time.AfterFunc(time.Millisecond, func() { close(due) })
		return due
	}, func() time.Duration { return 0 })
	return near, far
}

// exchange sends frames until near is gathering, and then one more of some size.
func exchange(t *testing.T, near, far *Conn, size int) {
	for last := false; !last; {
		payload := []byte("edit")
		if last = near.wire.gatherer.on; last {
			payload = bytes.Repeat([]byte{7}, size)
		}
		sent := make(chan error)
		go func() { sent <- far.Send(1, payload) }()
		if _, got, err := near.Receive(1 << 20); errors.Join(err, <-sent) != nil || !bytes.Equal(got, payload) {
			t.Fatalf("%d bytes came as %d: %v", len(payload), len(got), err)
		}
	}
}

func TestAConnectionThatIsReadOnABeatGetsEveryFrameAndItsEnd(t *testing.T) {
	near, far := gatheringPair(t, time.Minute)
	for _, size := range []int{0, 1, headerBytes - 3, gatherBytes - 1, 10 * gatherBytes} {
		exchange(t, near, far, size)
	}
	far.Close()
	if _, _, err := near.Receive(1); !errors.Is(err, io.EOF) {
		t.Errorf("the end came as %v", err)
	}
}

func TestAConnectionThatFallsSilentLeavesTheBeatAndTimesOut(t *testing.T) {
	near, far := gatheringPair(t, time.Minute)
	exchange(t, near, far, 1)
	near.wire.timeout = time.Millisecond
	if _, _, err := near.Receive(1); !errors.Is(err, os.ErrDeadlineExceeded) || near.wire.gatherer.on {
		t.Errorf("the silence gave %v, and it gathers: %v", err, near.wire.gatherer.on)
	}
}

func TestAConnectionStaysOnTheBeatThroughTheSilenceThatItsPeerWasAskedFor(t *testing.T) {
	near, far := gatheringPair(t, time.Minute)
	exchange(t, near, far, 1)
	near.wire.gatherer.apart = func() time.Duration { return time.Minute }
	sent := make(chan error, 1)
	time.AfterFunc(2*gatherIdle, func() { sent <- far.Send(1, nil) })
	if _, _, err := near.Receive(1); errors.Join(err, <-sent) != nil || !near.wire.gatherer.on {
		t.Errorf("the frame gave %v, and it gathers: %v", err, near.wire.gatherer.on)
	}
}
