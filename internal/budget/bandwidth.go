package budget

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"depotledger.example/depot/internal/signal"
)

// Bandwidth is repair's share of the uplink. It spreads what is sent out to a rate, with
// a burst of a twentieth of a second. It is safe for concurrent use.
type Bandwidth struct {
	limiter *rate.Limiter
	most    float64       // bytes a second
	sent    atomic.Uint64 // by repairs, since the last review
	total   uint64        // by the member, up to the last review
}

// NewBandwidth returns a share of at most so many bytes a second.
func NewBandwidth(perSecond int64) *Bandwidth {
	return &Bandwidth{limiter: rate.NewLimiter(rate.Limit(perSecond), int(max(perSecond/20, 1))), most: float64(perSecond)}
}

// Burst returns how many bytes may be sent at once.
func (b *Bandwidth) Burst() int { return b.limiter.Burst() }

// Spend waits out some bytes that have been sent. A long wait would look like a dead
// connection, so it calls keepAlive between its parts.
func (b *Bandwidth) Spend(ctx context.Context, bytes int, keepAlive func() error) error {
	b.sent.Add(uint64(bytes))
	for bytes > 0 && signal.Sleep(ctx, b.limiter.ReserveN(time.Now(), min(bytes, b.Burst())).Delay()) {
		if bytes -= b.Burst(); bytes > 0 {
			if err := keepAlive(); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// Review fits repair into what live traffic leaves of the link. It is told how much the
// member has sent in all, and how long ago the last review was. Only one goroutine may call it.
func (b *Bandwidth) Review(total uint64, since time.Duration) {
	const (
		link  = 1.25 // times the rate: at the default, 94 Mbit/s
		floor = 0.5
	)
	live := (float64(total-b.total) - float64(b.sent.Swap(0))) / (b.most * since.Seconds())
	b.limiter.SetLimit(rate.Limit(b.most * max(min(1, link-live), floor)))
	b.total = total
}
