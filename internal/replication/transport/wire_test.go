package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

// gatheringWire returns both ends of a real socket, one of which looks every so often.
func gatheringWire(t *testing.T, every, timeout time.Duration) (*wire, net.Conn) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	peer, dialErr := net.Dial("tcp", ln.Addr().String())
	socket, err := ln.Accept()
	if err := errors.Join(dialErr, err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = peer.Close(), socket.Close() })
	nextLook := func() (time.Time, bool) { return time.Now().Add(every), true }
	return &wire{Conn: socket, total: new(Traffic), timeout: timeout, opened: time.Now(), nextLook: nextLook}, peer
}

func TestAGatheringWireFindsAFewBytesWhenItLooksAndABacklogAtOnce(t *testing.T) {
	for bytes, every := range map[int]time.Duration{1: 5 * time.Millisecond, gatherBytesMax: time.Hour} {
		w, peer := gatheringWire(t, every, 30*time.Second)
		time.AfterFunc(20*time.Millisecond, func() { _, _ = peer.Write(make([]byte, bytes)) })
		if _, err := io.ReadFull(w, make([]byte, bytes)); err != nil {
			t.Errorf("%d bytes, with a look every %s: %v", bytes, every, err)
		}
	}
}

func TestAGatheringWireStillFailsWhenItsPeerIsSilent(t *testing.T) {
	w, _ := gatheringWire(t, time.Millisecond, 20*time.Millisecond)
	if _, err := w.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the read gave %v", err)
	}
}
