package api

import (
	"context"
	"sync"
	"time"
)

// deadlines bound calls to the node, so that a hung disk gives errors and does
// not hold every place for ever. The calls that begin in one second share a
// context, since a timer for each would cost more than checking its token.
type deadlines struct {
	mu      sync.Mutex
	current context.Context // nil once its second is over
}

// next returns a context that ends in nodePatience, or up to a second later.
func (d *deadlines) next() context.Context {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.current == nil {
		ctx, cancel := context.WithTimeout(context.Background(), nodePatience+time.Second)
		context.AfterFunc(ctx, cancel)
		time.AfterFunc(time.Second, d.retire)
		d.current = ctx
	}
	return d.current
}

func (d *deadlines) retire() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.current = nil
}
