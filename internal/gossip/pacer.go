package gossip

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"depotledger.example/depot/internal/mesh"
)

// sendPaced sends a frame of repair, and then waits out its share of the link.
func (g *Gossip) sendPaced(ctx context.Context, conn *mesh.Conn, kind byte, payload []byte) error {
	before := conn.Traffic().Sent.Load()
	if err := conn.Send(kind, payload); err != nil {
		return err
	}
	sent := conn.Traffic().Sent.Load() - before
	g.pace.sent.Add(sent)
	// A long wait would look like a dead connection.
	for owed := int(sent); owed > 0; owed -= g.pace.Burst() {
		g.pace.wait(ctx, min(owed, g.pace.Burst()))
		if owed > g.pace.Burst() {
			if err := conn.Send(kindPing, nil); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// A pacer spreads repair out to a rate, with a burst of a twentieth of a second.
type pacer struct {
	*rate.Limiter
	most float64       // bytes a second
	sent atomic.Uint64 // of repair, since the last review

	reviewed time.Time
	total    uint64 // of all that the member had sent by then
}

func newPacer(perSecond int64) *pacer {
	return &pacer{Limiter: rate.NewLimiter(rate.Limit(perSecond), int(max(perSecond/20, 1))), most: float64(perSecond), reviewed: time.Now()}
}

// review slows repair at a member whose other traffic is heavy, so that the two
// together stay within the link that the rate was chosen for. It is told each
// round how much the member has sent in all.
func (p *pacer) review(total uint64) {
	// At the default rate this is 93 Mbit/s. Below the floor, a replay would hardly gain on a full load.
	const link, floor = 1.6, 2.0 / 3
	now := time.Now()
	if seconds := now.Sub(p.reviewed).Seconds(); seconds > 0 {
		others := (float64(total-p.total) - float64(p.sent.Swap(0))) / seconds
		p.SetLimit(rate.Limit(min(max(link*p.most-others, floor*p.most), p.most)))
		p.reviewed, p.total = now, total
	}
}

func (p *pacer) wait(ctx context.Context, n int) {
	for ; n > 0 && p.WaitN(ctx, min(n, p.Burst())) == nil; n -= p.Burst() {
	}
}
