package files

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/peercall"
)

// An edge only dials its parent, which passes each message on to the member that the edge wants. So an edge deals with
// the keepers themselves, by the same rules as a member does, and its parent stores nothing.

// relayedService is the name under which a parent calls for an edge. Its first message is the edge's name.
const relayedService = "files/relayed"

// A Relay is one call of an edge, at its parent.
type Relay struct {
	site   *Site
	ctx    context.Context
	edge   string
	onward peercall.Conn // nil if the call is for this member
}

// EdgeRights say what an edge may do.
type EdgeRights struct {
	// Check fails once its token is no longer good.
	Check func() error
	// Holds reports whether a key is under its prefixes.
	Holds func(key string) bool
}

// OpenRelay reaches a member for an edge. The relay lasts until ctx ends, and must be closed.
func (s *Site) OpenRelay(ctx context.Context, to causal.MemberID, edge string) (_ *Relay, err error) {
	r := &Relay{site: s, ctx: ctx, edge: edge}
	if to == s.Self {
		return r, nil
	} else if !s.Ledger.Reaches(to) {
		return nil, ErrUnavailable
	}
	if r.onward, err = s.Network.Call(ctx, to, relayedService); err == nil {
		err = r.onward.Send([]byte(edge))
	}
	if err != nil {
		r.Close()
		s.Logger.Debug("cannot call a member for an edge", "edge", edge, "error", err)
		return nil, fmt.Errorf("%w: %v", ErrUnavailable, errOutOfReach)
	}
	return r, nil
}

// Close ends the call.
func (r *Relay) Close() {
	if r.onward != nil {
		r.onward.Close()
	}
}

// Serve passes messages both ways until either end hangs up, or the edge asks for what it may not have.
func (r *Relay) Serve(edge peercall.Conn, rights EdgeRights) {
	s, edge := r.site, guardedConn{edge, rights}
	if r.onward == nil {
		_ = s.answerOn(r.ctx, edge, s.sessions.lineBy(route{via: s.Self, edge: r.edge})) // the edge tries again
		return
	}
	var back sync.WaitGroup
	defer back.Wait()
	back.Go(func() { passOn(r.onward, edge) })
	passOn(edge, r.onward)
}

// passOn closes both ends once either has failed.
func passOn(from, to peercall.Conn) {
	defer from.Close()
	defer to.Close()
	for {
		message, err := from.Receive(messageBytesMax)
		if err != nil || to.Send(message) != nil {
			return
		}
		from.Reuse(message)
	}
}

// answerRelayed serves a call that another member has made for an edge.
func (s *Site) answerRelayed(ctx context.Context, conn peercall.Conn) error {
	name, err := conn.Receive(messageBytesMax)
	if err != nil {
		return err
	}
	return s.answerOn(ctx, relayedConn{conn}, s.sessions.lineBy(route{via: conn.Peer(), edge: string(name)}))
}

// A relayedConn has an edge at its other end, which must not be taken for its parent.
type relayedConn struct{ peercall.Conn }

func (relayedConn) Peer() causal.MemberID { return 0 }

// A guardedConn checks each message from an edge.
type guardedConn struct {
	peercall.Conn
	rights EdgeRights
}

var errOutsidePrefixes = errors.New("the edge has named a file outside its prefixes")

func (c guardedConn) Receive(bytesMax int) ([]byte, error) {
	message, err := c.Conn.Receive(bytesMax)
	if err != nil {
		return nil, err
	} else if err := c.rights.Check(); err != nil {
		return nil, err
	}
	key, named, err := keyNamedBy(message)
	if err == nil && named && !c.rights.Holds(key) {
		err = errOutsidePrefixes
	}
	return message, err
}
