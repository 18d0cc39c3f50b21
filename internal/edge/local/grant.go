package local

import (
	"errors"
	"fmt"

	"depotledger.example/depot/internal/edge/outbox"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/keyset"
)

var (
	// ErrNotHeld refuses a key outside the edge's prefixes.
	ErrNotHeld = errors.New("this edge does not hold that key")
	// ErrFilling refuses a key that is within them, and whose record has yet to be copied.
	ErrFilling = errors.New("this edge has yet to copy those records from a parent; /v1/status shows its progress")
)

// A Grant is the edge's sync token, and the prefixes that it allows. Those are minimal.
type Grant struct {
	Token    string
	Prefixes wire.Prefixes
}

// CheckHeld passes a key that the edge serves.
func (g *Grant) CheckHeld(st *State, key string) error {
	if !g.Prefixes.Hold(key) {
		return NotHeld(key)
	}
	return st.CheckInstalled(key)
}

// NotHeld refuses a key. It names none of the edge's prefixes, since they can name keys that the caller may not read.
func NotHeld(key string) error {
	return fmt.Errorf("%q: %w; its status lists its prefixes. Ask a member",
		wire.ClientKey(key), ErrNotHeld)
}

// Narrow returns the parts of a scan's or a watch's prefix that the edge is to hold, in order. It refuses a prefix that
// has none.
func (g *Grant) Narrow(prefix string) (parts []string, err error) {
	bare := wire.ClientKey(prefix)
	for _, part := range Meet(wire.Prefixes{bare}, g.Prefixes) {
		parts = append(parts, prefix[:len(prefix)-len(bare)]+part)
	}
	if len(parts) == 0 {
		return nil, NotHeld(prefix)
	}
	return parts, nil
}

// Meet returns the prefixes of the keys that two minimal lists both choose, in order.
func Meet(a, b wire.Prefixes) wire.Prefixes { return wire.Prefixes(keyset.Set(a).Meet(keyset.Set(b))) }

// Grant returns the present one.
func (s *Store) Grant() *Grant { return s.grant.Load() }

// SetGrant takes up a new token. It needs Update. Each stream is written under one token, which is kept with it, so
// that its operations can still be pushed when the prefixes have been narrowed.
func (s *Store) SetGrant(g *Grant) {
	s.grant.Store(g)
	s.Begin().Step(outbox.Interrupted{})
}
