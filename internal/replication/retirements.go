package replication

import (
	"errors"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
)

// A member that has lost some retirements cannot tell which edits it has had. So its links begin with this exchange,
// whichever end has called, and go no further unless the peer had all that were lost:
//
//	refusal → retirements, → proceed, and then the link as usual

// retirementsBytesMax is some ten million retired origins.
const retirementsBytesMax = 256 << 20

// beginLink calls meet once this member and its peer have all their retirements.
func (g *Gossip) beginLink(conn *transport.Conn, dialed bool, meet func() error) error {
	if g.Replica.Origins().Lost() {
		if err := g.fetchRetirements(conn, dialed); err != nil {
			return err
		}
	}
	if err := meet(); !errors.Is(err, wire.RefusedRetirementsLost) {
		return err
	} else if err := g.sendRetirements(conn); err != nil {
		return err
	}
	return meet()
}

func (g *Gossip) sendRetirements(conn *transport.Conn) error {
	if err := conn.Send(wire.KindRetirements, causal.AppendRetirements(nil, g.Replica.Origins().All())); err != nil {
		return err
	}
	_, err := wire.Expect(conn, wire.KindProceed, wire.FrameBytesMax)
	return err
}

func (g *Gossip) fetchRetirements(conn *transport.Conn, dialed bool) error {
	if err := conn.Send(wire.KindRefusal, []byte(wire.RefusedRetirementsLost)); err != nil {
		return err
	}
	kind, payload, err := wire.Receive(conn, retirementsBytesMax)
	both := errors.Is(err, wire.RefusedRetirementsLost)
	if both && dialed { // they may have lost different ones, and the other will call in its turn
		return errors.Join(err, g.sendRetirements(conn))
	} else if both || err == nil && kind != wire.KindRetirements { // the peer had begun to meet
		payload, err = wire.Expect(conn, wire.KindRetirements, retirementsBytesMax)
	}
	if err != nil {
		return err
	}
	r := codec.NewReader(payload)
	theirs := causal.ReadRetirements(r)
	if err := r.Done(); err != nil {
		return err
	} else if err := g.Replica.Origins().Supply(g.ctx, theirs); err != nil {
		return err
	}
	g.Logger.Info("fetched the retirements that were lost", "from", g.name(conn.Peer))
	return conn.Send(wire.KindProceed, nil)
}
