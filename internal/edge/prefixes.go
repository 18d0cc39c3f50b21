package edge

import (
	"errors"
	"fmt"
	"strings"

	"depotledger.example/depot/internal/document"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/keyset"
)

var (
	// ErrNotHeld refuses a key outside the edge's prefixes.
	ErrNotHeld = errors.New("this edge does not hold that key")
	// ErrFilling refuses a key that is within them, and whose record has yet to be copied.
	ErrFilling = errors.New("this edge has yet to copy those records from a parent; /v1/status shows its progress")
)

// A grant is the edge's sync token, and the prefixes that it allows. Those are minimal.
type grant struct {
	token    string
	prefixes wire.Prefixes
}

func (o Options) readGrant() (*grant, error) {
	text, prefixes, err := o.Token()
	return &grant{text, wire.Prefixes(prefixes).Minimal()}, err
}

// refreshGrant takes up a new token. Each stream is written under one token, which is kept with it,
// so that its operations can still be pushed when the prefixes have been narrowed.
func (e *Edge) refreshGrant() error {
	g, err := e.opts.readGrant()
	if err != nil || g.token == e.grant.Load().token {
		return err
	}
	return e.update(e.ctx, func() error {
		e.opts.Logger.Info("the token has changed", "prefixes", g.prefixes)
		e.grant.Store(g)
		clear(e.open)
		e.link.restart()
		return nil
	})
}

// checkHeld passes a key that the edge serves.
func (g *grant) checkHeld(st *state, key string) error {
	if !g.prefixes.Hold(key) {
		return notHeld(key)
	} else if !st.Installed.Hold(key) {
		return ErrFilling
	}
	return nil
}

// notHeld names none of the edge's prefixes, since they can name keys that the caller may not read.
func notHeld(key string) error {
	return fmt.Errorf("%q: %w; its status lists its prefixes. Ask a member", strings.TrimPrefix(key, document.Prefix), ErrNotHeld)
}

// narrow returns the parts of a scan's or a watch's prefix that the edge is to hold, in order. It refuses a prefix that has none.
func (g *grant) narrow(prefix string) (parts []string, err error) {
	bare := strings.TrimPrefix(prefix, document.Prefix)
	for _, part := range meet(wire.Prefixes{bare}, g.prefixes) {
		parts = append(parts, prefix[:len(prefix)-len(bare)]+part)
	}
	if len(parts) == 0 {
		return nil, notHeld(prefix)
	}
	return parts, nil
}

// meet returns the prefixes of the keys that two minimal lists both choose, in order.
func meet(a, b wire.Prefixes) wire.Prefixes { return wire.Prefixes(keyset.Set(a).Meet(keyset.Set(b))) }
