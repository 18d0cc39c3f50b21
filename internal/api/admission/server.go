package admission

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"depotledger.example/depot/internal/signal"
)

const (
	// Stall is how long a client may take over a request's headers, or over
	// one Piece of a body in either direction.
	Stall = 15 * time.Second
	// Piece sets, with Stall, the slowest client that is served: 4 kB/s.
	Piece = 64 << 10

	// HeaderBytesMax fits a context of several thousand siblings with all their ancestors.
	HeaderBytesMax = 1 << 20

	// idleLimit is longer than Go's and most other clients' own, so that it is
	// the client who closes, and no request crosses the close.
	idleLimit = 2 * time.Minute
	// grace is how long a stop waits for answers in progress.
	grace = 5 * time.Second
	// acceptPause follows a failure to accept.
	acceptPause = 50 * time.Millisecond
)

// A Server serves HTTP/1.1 over a bounded number of connections. It does not
// speak HTTP/2, so that bounding connections also bounds requests.
//
// The loop is ours, because [http.Server] starts a goroutine and a context for each
// request. A handler must not keep its request. See journal/http-loop.md.
type Server struct {
	Handler      http.Handler
	TLS          *tls.Config // nil for plain HTTP
	Connections  int         // a quarter as many again are let in only to be refused; see Crowded
	LargeHeaders int         // requests at once whose headers are beyond the usual size
	Logger       *slog.Logger
}

// Serve serves ln until ctx ends, and closes it. It returns nil after a clean stop.
func (s Server) Serve(ctx context.Context, ln net.Listener) error {
	running, stop := context.WithCancel(ctx)
	l := newListener(running, s.Connections, s.LargeHeaders)
	context.AfterFunc(running, func() { ln.Close() })
	defer l.drain(grace)
	defer ln.Close()
	defer stop()
	for {
		raw, err := ln.Accept()
		switch {
		case err == nil:
			if c := s.newConn(l, raw); l.admit(c) {
				go c.serve()
			} else {
				c.socket.Close()
			}
		case running.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // out of descriptors, most likely
			s.Logger.Debug("a connection could not be accepted", "error", err)
			signal.Sleep(running, acceptPause)
		}
	}
}
