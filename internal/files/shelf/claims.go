package shelf

import (
	"context"
	"sync"
)

// Claims are locks by name, which may be held for as long as a transfer takes. The zero value is ready.
type Claims[K comparable] struct {
	mu   sync.Mutex
	held map[K]chan struct{} // each is closed on release
}

// Try takes a claim unless it is held.
func (c *Claims[K]) Try(name K) (release func(), taken bool) {
	release, _ = c.take(name)
	return release, release != nil
}

// Await takes a claim, unless ctx ends first.
func (c *Claims[K]) Await(ctx context.Context, name K) (release func(), _ error) {
	for {
		release, released := c.take(name)
		if release != nil {
			return release, nil
		}
		select {
		case <-released:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (c *Claims[K]) take(name K) (release func(), released <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if other := c.held[name]; other != nil {
		return nil, other
	} else if c.held == nil {
		c.held = map[K]chan struct{}{}
	}
	own := make(chan struct{})
	c.held[name] = own
	return sync.OnceFunc(func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.held, name)
		close(own)
	}), nil
}
