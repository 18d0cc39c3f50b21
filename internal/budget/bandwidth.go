package budget

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"depotledger.example/depot/internal/signal"
)

// Bandwidth caps what repairs send, with a burst of a twentieth of a second. Under
// the cap, TCP shares the line between them and live edits. It is safe for concurrent use.
type Bandwidth struct{ limiter *rate.Limiter }

// NewBandwidth returns a cap of so many bytes a second.
func NewBandwidth(perSecond int64) *Bandwidth {
	return &Bandwidth{limiter: rate.NewLimiter(rate.Limit(perSecond), int(max(perSecond/20, 1)))}
}

// Burst returns how many bytes may be sent at once.
func (b *Bandwidth) Burst() int { return b.limiter.Burst() }

// Reserve is Spend without the wait, which it returns.
func (b *Bandwidth) Reserve(bytes int) (wait time.Duration) {
	for now := time.Now(); bytes > 0; bytes -= b.Burst() {
		wait = b.limiter.ReserveN(now, min(bytes, b.Burst())).DelayFrom(now)
	}
	return wait
}

// Spend waits out some bytes that have been sent. A long wait would look like a dead
// connection, so it calls keepAlive between its parts.
func (b *Bandwidth) Spend(ctx context.Context, bytes int, keepAlive func() error) error {
	for bytes > 0 && signal.Sleep(ctx, b.limiter.ReserveN(time.Now(), min(bytes, b.Burst())).Delay()) {
		if bytes -= b.Burst(); bytes > 0 {
			if err := keepAlive(); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}
