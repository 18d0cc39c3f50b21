package transport

import (
	"net"
	"slices"
	"testing"
)

type closeSpy struct {
	net.Conn
	closed bool
}

func (c *closeSpy) Close() error {
	c.closed = true
	return nil
}

func TestOneHandshakeTooManyDropsTheOldestThatHasNotEnded(t *testing.T) {
	var h handshakes
	sockets := make([]closeSpy, 4)
	for i := range sockets {
		if h.begin(&sockets[i], 2); i == 1 {
			h.end(&sockets[0])
		}
	}
	if want := []closeSpy{1: {closed: true}, 3: {}}; !slices.Equal(sockets, want) {
		t.Errorf("the sockets are %v, want %v", sockets, want)
	}
}
