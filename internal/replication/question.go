package replication

import (
	"bytes"
	"context"
	"fmt"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/codec"
	"depotledger.example/depot/internal/replica"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/replication/wire"
)

// questionHopsMax ends a question that goes round while routes are changing.
const questionHopsMax = 16

// Ask returns what another member's Options.Answer says to a question. The question follows
// the route to that member, so it reaches even one that can only call out.
func (g *Gossip) Ask(ctx context.Context, to causal.MemberID, question []byte) ([]byte, error) {
	return g.ask(ctx, to, questionHopsMax, question)
}

// Reaches reports whether there is a route to a member.
func (g *Gossip) Reaches(member causal.MemberID) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return reach(g.core)(member)
}

func (g *Gossip) ask(ctx context.Context, to causal.MemberID, hops uint64, question []byte) ([]byte, error) {
	g.mu.Lock()
	route, known := g.core.Route(to)
	g.mu.Unlock()
	if !known {
		route.Via = to
	}
	conn, hangUp, err := g.call(ctx, route.Via, wire.KindQuestion, append(codec.AppendUint(codec.AppendUint(nil, to), hops), question...))
	if err != nil {
		return nil, err
	}
	defer hangUp()
	answer, err := wire.Expect(conn, wire.KindDone, wire.FrameBytesMax)
	if err != nil { // the question may have arrived
		return nil, fmt.Errorf("%w: %w", replica.ErrOutcomeUnknown, err)
	}
	return bytes.Clone(answer), nil
}

func (g *Gossip) answerQuestion(conn *transport.Conn, request []byte) (err error) {
	r := codec.NewReader(request)
	to, hops := causal.ReadMember(r), r.Uint()
	if r.Failed() || hops == 0 {
		return codec.ErrMalformed
	}
	defer wire.KeepOpen(g.ctx, conn, g.Round)()
	var answer []byte
	if to != g.self {
		answer, err = g.ask(g.ctx, to, hops-1, r.Rest())
	} else if answer, err = g.guard.AnswerRelayed(g.ctx, r.Rest()); answer == nil && err == nil {
		answer = g.Answer(g.ctx, r.Rest())
	}
	if err != nil {
		return err
	}
	return conn.Send(wire.KindDone, answer)
}
