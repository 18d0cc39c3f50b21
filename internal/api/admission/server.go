package admission

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"time"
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
)

// A Server is an [http.Server] over a bounded number of connections. It does not
// speak HTTP/2, so that bounding connections also bounds requests.
type Server struct {
	Handler         http.Handler
	TLS             *tls.Config // nil for plain HTTP
	PlainOnLoopback bool        // lets a client on this machine choose plain HTTP even so
	Connections     int         // a quarter as many again are let in only to be refused; see OverLimit
	LargeHeaders    int         // requests at once whose headers are beyond the usual size
	Logger          *slog.Logger
}

// ConnectionsWithin returns the most Connections that take no more than so many descriptors.
func ConnectionsWithin(descriptors int64) int64 { return descriptors * 4 / 5 }

// Serve serves ln until ctx ends, and closes it. It returns nil after a clean stop.
func (s Server) Serve(ctx context.Context, ln net.Listener) error {
	running, stop := context.WithCancel(ctx)
	l := newListener(running, ln, s)
	server := &http.Server{
		Handler:                      http.HandlerFunc(s.serve),
		ReadHeaderTimeout:            Stall,
		IdleTimeout:                  idleLimit,
		MaxHeaderBytes:               HeaderBytesMax,
		DisableGeneralOptionsHandler: true,
		ErrorLog:                     slog.NewLogLogger(s.Logger.Handler(), slog.LevelError),
		ConnState:                    func(c net.Conn, state http.ConnState) { c.(*conn).enter(state) },
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connKey{}, c)
		},
	}
	context.AfterFunc(running, func() { ln.Close() })
	err := server.Serve(l)
	if running.Err() != nil {
		err = nil
	}
	stop()
	l.evictAll(false)                  // first, or net/http would close them, and wait for TLS to say goodbye
	server.SetKeepAlivesEnabled(false) // the answers in progress say that they are the last
	l.drain(grace)
	return err
}

func (s Server) serve(w http.ResponseWriter, r *http.Request) {
	c := r.Context().Value(connKey{}).(*conn)
	if c.socket.open.Err() != nil { // it was displaced, or the server is stopping
		panic(http.ErrAbortHandler)
	}
	if len(r.Method)+len(r.RequestURI) > strangerHeaderBytes { // net/http keeps a connection's last request line while it is idle
		w.Header().Set("Connection", "close")
	}
	s.Handler.ServeHTTP(w, paced(r, c.socket))
}
