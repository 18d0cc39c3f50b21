package gossip

import (
	"context"

	"golang.org/x/time/rate"

	"depotledger.example/depot/internal/mesh"
)

// sendPaced sends a frame of repair, and then waits out its share of the link.
func (g *Gossip) sendPaced(ctx context.Context, conn *mesh.Conn, kind byte, payload []byte) error {
	before := conn.Traffic().Sent.Load()
	if err := conn.Send(kind, payload); err != nil {
		return err
	}
	// A long wait would look like a dead connection.
	for owed := int(conn.Traffic().Sent.Load() - before); owed > 0; owed -= g.pace.Burst() {
		g.pace.wait(ctx, min(owed, g.pace.Burst()))
		if owed > g.pace.Burst() {
			if err := conn.Send(kindPing, nil); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// A pacer spreads work out to a rate, with a burst of a twentieth of a second.
type pacer struct{ *rate.Limiter }

func newPacer(perSecond int64) pacer {
	return pacer{rate.NewLimiter(rate.Limit(perSecond), int(max(perSecond/20, 1)))}
}

func (p pacer) wait(ctx context.Context, n int) {
	for ; n > 0 && p.WaitN(ctx, min(n, p.Burst())) == nil; n -= p.Burst() {
	}
}
