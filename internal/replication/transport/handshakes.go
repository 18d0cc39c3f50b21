package transport

import (
	"net"
	"slices"
	"sync"
)

// handshakes are the sockets that are not yet secure, oldest first.
type handshakes struct {
	mu      sync.Mutex
	sockets []net.Conn
}

// A droppable socket's handshake ends when it is closed, even while that waits for its turn and not for the socket.
type droppable struct {
	net.Conn
	cancel func()
}

func (d *droppable) Close() error {
	d.cancel()
	return d.Conn.Close()
}

// begin drops the oldest if there are too many, so that idle sockets cannot keep members out.
func (h *handshakes) begin(socket net.Conn, most int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.sockets = append(h.sockets, socket); len(h.sockets) > most {
		_ = h.sockets[0].Close()
		h.sockets = slices.Delete(h.sockets, 0, 1)
	}
}

func (h *handshakes) end(socket net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sockets = slices.DeleteFunc(h.sockets, func(c net.Conn) bool { return c == socket })
}
