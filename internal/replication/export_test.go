package replication

import (
	"context"

	"depotledger.example/depot/internal/replication/nodestate"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/signal"
)

// HearReported tells a Gossip with no links that a peer has heard it report so many edits.
func HearReported(ctx context.Context, opts Options, reported uint64) {
	g := &Gossip{Options: opts, toTell: signal.NewNudge(), Greeting: nodestate.NewGreeting(ctx, nil, 0)}
	g.hearClock(protocol.Peer{}, true, reported)
}
