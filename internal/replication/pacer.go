package replication

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/replication/transport"
	"depotledger.example/depot/internal/signal"
)

// giveWay is called after each piece of a repair has been taken in. Without it this
// depot's own crews would queue for as long as it was catching up, and for a while after.
func (g *Gossip) giveWay(began time.Time) {
	signal.Sleep(g.ctx, g.Budget.Charge(budget.Repair, time.Since(began)))
}

// An errand is the sending of one repair, within what live edits leave of the link and of the core.
type errand struct {
	g    *Gossip
	conn *transport.Conn
	task budget.Task
	// live says that it must keep up with live edits, so it is held to neither.
	live bool
}

// flush sends what is queued, and then waits out its share of both.
func (e *errand) flush(ctx context.Context) error {
	pace, before := e.g.pace, e.conn.Traffic().Sent.Load()
	if err := e.conn.Flush(); err != nil || e.live {
		return err
	}
	sent := e.conn.Traffic().Sent.Load() - before
	pace.sent.Add(sent)
	// A long wait would look like a dead connection.
	for owed := int(sent); owed > 0 && ctx.Err() == nil; owed -= pace.Burst() {
		e.task.Yield(ctx)
		e.task.Rest(ctx, pace.ReserveN(time.Now(), min(owed, pace.Burst())).Delay())
		if owed > pace.Burst() {
			if err := e.conn.Send(kindPing, nil); err != nil {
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

// review fits repair into what live traffic leaves of the link. It is told how much the member has sent in all.
func (p *pacer) review(total uint64) {
	const (
		link  = 1.5 // times the rate: at the default, 93 Mbit/s
		floor = 0.5 // with less, a replay would hardly gain on a full load
	)
	now := time.Now()
	if whole := p.most * now.Sub(p.reviewed).Seconds(); whole > 0 {
		others := (float64(total-p.total) - float64(p.sent.Swap(0))) / whole
		p.SetLimit(rate.Limit(p.most * max(min(1, link-others), floor)))
		p.reviewed, p.total = now, total
	}
}

// reviewPace is part of each round.
func (g *Gossip) reviewPace() {
	const (
		windowMin   = time.Second / 2 // the kernel counts in hundredths of a second
		spareRounds = 8               // that the mean is over, since flushes and collections come and go
	)
	since := time.Since(g.pace.reviewed)
	if since < windowMin {
		return
	}
	idle := 1.0
	if g.Idle != nil {
		idle = g.Idle()
	}
	g.pace.review(g.Endpoint.Traffic.Sent.Load())
	spare := g.Budget.Review(idle, since)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.state.idle = idle
	g.state.spare += (spare - g.state.spare) / spareRounds
}
