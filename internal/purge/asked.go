package purge

import (
	"context"

	"depotledger.example/depot/internal/signal"
)

// Pass returns once a pass that began after the call has ended. That pass takes no rest first.
// It waits while the disk is full or the store is damaged.
func (p *Purger) Pass(ctx context.Context) error {
	for ticket := p.asked.Add(1); p.served.Load() < ticket; {
		if !signal.Sleep(ctx, p.eng.Options().Round/4) {
			return ctx.Err()
		}
	}
	return nil
}
