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
	return ok && c.call.overLimit
}

// Stream goes on with an answer, by calling step until it returns false. It must be the last thing that a handler does,
// and is for streams that have a bound of their own: their connections take no place.
//
// The steps follow the handler's return. Each has a new goroutine, so one that begins by waiting does that on a small stack.
func Stream(r *http.Request, step func() (more bool)) {
	c, ok := r.Context().Value(connKey{}).(*conn)
	if !ok { // another server needs the answer before its handler returns
		for step() {
		}
		return
	}
	c.call.step = step
	l := c.listener
	l.uncount(&c.call)
	l.mu.Lock()
	defer l.mu.Unlock()
	c.call.last = !c.inLobby // it could not stay in the lobby without its stream
	l.enterLobby(c)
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
