package admission

import (
	"context"
	"net/http"
)

// workerKey finds the worker in a request's context.
type workerKey struct{}

// workerOf reports false for a request that came by another server.
func workerOf(r *http.Request) (*worker, bool) {
	w, ours := r.Context().Value(workerKey{}).(*worker)
	return w, ours
}

// OverLimit reports whether the request came on a connection beyond the limit.
// The handler should close the connection, and refuse all but the operator.
func OverLimit(r *http.Request) bool {
	w, ours := workerOf(r)
	return ours && w.conn.Load().call.overLimit
}

// UntilStop returns the request's context, ended also when the server begins to
// stop. It is for long answers. Other requests get time to finish.
func UntilStop(r *http.Request) (context.Context, context.CancelFunc) {
	if w, ours := workerOf(r); ours {
		return w.conn.Load().listener.untilStop(r.Context())
	}
	return context.WithCancel(r.Context())
}

func (l *listener) untilStop(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	detach := context.AfterFunc(l.running, cancel)
	return ctx, func() { detach(); cancel() }
}
