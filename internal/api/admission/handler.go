package admission

import (
	"context"
	"net/http"
)

// connKey finds the connection in a request's context.
type connKey struct{}

// connOf reports false for a request that came by another server.
func connOf(r *http.Request) (*conn, bool) {
	c, ours := r.Context().Value(connKey{}).(*conn)
	return c, ours
}

// OverLimit reports whether the request came on a connection beyond the limit.
// The handler should close the connection, and refuse all but the operator.
func OverLimit(r *http.Request) bool {
	c, ours := connOf(r)
	return ours && c.call.overLimit
}

// UntilStop returns the request's context, ended also when the server begins to
// stop. It is for long answers. Other requests get time to finish.
func UntilStop(r *http.Request) (context.Context, context.CancelFunc) {
	if c, ours := connOf(r); ours {
		return c.listener.untilStop(r.Context())
	}
	return context.WithCancel(r.Context())
}

func (l *listener) untilStop(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	detach := context.AfterFunc(l.running, cancel)
	return ctx, func() { detach(); cancel() }
}
