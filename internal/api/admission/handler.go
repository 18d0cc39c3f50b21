package admission

import (
	"context"
	"net/http"
)

// connKey finds the connection in a request's context.
type connKey struct{}

// OverLimit reports whether the request came on a connection beyond the limit.
// The handler should close the connection, and refuse all but the operator.
func OverLimit(r *http.Request) bool {
	c, ok := r.Context().Value(connKey{}).(*conn)
	return ok && c.overLimit
}

// MarkAuthenticated says that the request's sender is known. Until then, in each request, its connection
// is a stranger's, which a newcomer may displace even while it is busy.
func MarkAuthenticated(r *http.Request) {
	if c, ok := r.Context().Value(connKey{}).(*conn); ok && !c.authenticated {
		c.listener.mu.Lock()
		defer c.listener.mu.Unlock()
		c.authenticated = true
	}
}

// Uncount frees the place of the request's connection, until it is undone. It is for streams that have a bound of their own.
func Uncount(r *http.Request) (undo func()) {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok {
		return func() {}
	}
	add := func(n int) {
		c.listener.mu.Lock()
		defer c.listener.mu.Unlock()
		c.listener.uncounted += n
	}
	add(1)
	return func() { add(-1) }
}

// UntilStop returns the request's context, ended also when the server begins to
// stop. It is for streams. Other requests get time to finish.
func UntilStop(r *http.Request) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(r.Context())
	c, ok := ctx.Value(connKey{}).(*conn)
	if !ok {
		return ctx, cancel
	}
	detach := context.AfterFunc(c.listener.running, cancel)
	return ctx, func() { detach(); cancel() }
}
