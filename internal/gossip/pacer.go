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
		if err := g.pace.WaitN(ctx, min(owed, g.pace.Burst())); err != nil {
			return err
		}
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

// review fits repair into what live traffic leaves of the link and of the core. It
// is told how much the member has sent in all, and what share of its cores was idle.
func (p *pacer) review(total uint64, idle float64) {
	const (
		link     = 1.5 // times the rate: at the default, 93 Mbit/s
		cores    = 0.3 // that the whole rate takes
		idleKept = 0.1 // with less, a member's clients begin to queue
		floor    = 0.5 // with less, a replay would hardly gain on a full load
	)
	now := time.Now()
	if whole := p.most * now.Sub(p.reviewed).Seconds(); whole > 0 {
		repair := float64(p.sent.Swap(0)) / whole
		others := float64(total-p.total)/whole - repair
		p.SetLimit(rate.Limit(p.most * max(min(1, link-others, repair+(idle-idleKept)/cores), floor)))
		p.reviewed, p.total = now, total
	}
}

// reviewPace is part of each round.
func (g *Gossip) reviewPace() {
	const (
		windowMin  = time.Second / 2 // the kernel counts in hundredths of a second
		catchUpMin = 0.2             // seconds of the whole rate; less is only the mending of small gaps
	)
	if time.Since(g.pace.reviewed) < windowMin {
		return
	}
	idle := 1.0
	if g.Idle != nil {
		idle = g.Idle(float64(g.pace.sent.Load()) > g.pace.most*catchUpMin)
	}
	g.pace.review(g.Endpoint.Traffic.Sent.Load(), idle)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.state.idle = idle
}
