package admission

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"

	"depotledger.example/depot/internal/budget"
)

const (
	// Stall is how long a client may take over a request's headers, or over
	// one Piece of a body in either direction.
	Stall = 15 * time.Second
	// Piece sets, with Stall, the slowest client that is served: 4 kB/s.
	Piece = 64 << 10
	// SlowStall takes the place of Stall for an edge, whose pull and pushes may share 4 kbit/s.
	SlowStall = 16 * Stall

	// HeaderBytesMax fits a context of several thousand siblings with all their ancestors.
	HeaderBytesMax = 1 << 20

	// idleLimit is longer than Go's and most other clients' own, so that it is
	// the client who closes, and no request crosses the close.
	idleLimit = 2 * time.Minute
	// grace is how long a stop waits for answers in progress.
	grace = 5 * time.Second
)

// A Handler answers requests, and knows who sent them.
type Handler interface {
	http.Handler
	// Identify returns the sender of a request whose Authorization header has a good token. Any other request is a stranger's,
	// whose connection a newcomer may displace even while it is busy.
	Identify(authorization string) (client string, known bool)
	// CountShed is told of each call that is shed without reaching ServeHTTP.
	CountShed()
}

// A Scheduler gives calls their turns, as [budget.Scheduler] does.
type Scheduler interface {
	Begin(client string, small bool) (waited time.Duration)
	Backlog(client string) time.Duration
	Refuse()
	Gather()
}

// A Server serves HTTP/1.1 over a bounded number of connections. It does not speak HTTP/2, so that
// bounding connections also bounds requests. See journal/lobby.md and journal/own-http.md.
//
// Its handler sees what an [http.Server] would show it, except that:
//   - the request and its headers are used again once the handler has returned, unless it has opened a [Stream];
//   - the request's context is the connection's, so it ends when the client leaves and not when the handler returns; and
//   - there are no trailers, and no 1xx answers or hijacking but by [Upgrade].
type Server struct {
	Handler         Handler
	Scheduler       Scheduler   // gives known clients their turns; may be nil
	TLS             *tls.Config // nil for plain HTTP
	PlainOnLoopback bool        // lets a client on this machine choose plain HTTP even so
	Connections     int         // a quarter as many again are let in only to be refused; see OverLimit
	Lobby           int         // more connections, which are known clients' and cost little
	LargeHeaders    int         // requests at once whose headers are beyond the usual size
	NoTurn          []byte      // the problem document for one more, once it has waited for Stall
	Shed            []byte      // the problem document for a call that would wait too long; see [Shed]
	Logger          *slog.Logger
}

// ConnectionsWithin returns the most Connections that take no more than so many descriptors.
func ConnectionsWithin(descriptors int64) int64 { return descriptors * 4 / 5 }

// Serve serves ln until ctx ends, and closes it. It returns nil after a clean stop.
func (s Server) Serve(ctx context.Context, ln net.Listener) error {
	if s.Scheduler == nil {
		s.Scheduler = (*budget.Scheduler)(nil) // which holds nothing back
	}
	running, stop := context.WithCancel(ctx)
	l := newListener(running, s)
	defer l.workers.stop()
	context.AfterFunc(running, func() { ln.Close() })
	err := l.accept(ln)
	if running.Err() != nil {
		err = nil
	}
	stop()
	l.drain(grace)
	return err
}
