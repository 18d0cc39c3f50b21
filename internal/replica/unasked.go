package replica

import (
	"context"

	"depotledger.example/depot/internal/causal"
)

// makeUnasked makes an edit about origins as the present origin's next, unless draft declines. draft is called with
// the write lock, the edit's dot, and the frontier just before that. No feed or watch shows such an edit.
func (w *writer) makeUnasked(ctx context.Context, draft func(causal.Dot, *causal.Frontier) (causal.Edit, bool)) error {
	r := w.r
	var req Request
	req.Begin(r.opts.Gaps)
	if err := r.lock.Lock(ctx); err != nil {
		return err
	}
	defer r.lock.Unlock()
	if err := r.origins.check(); err != nil {
		return err
	} else if err := w.refusal(""); err != nil { // as for a client's key
		return err
	} else if err := w.checkGaps(req); err != nil {
		return err
	}
	var b causal.Batch
	frontier := r.lockedFrontier()
	w.stamp(&b, frontier)
	e, wanted := draft(b.First, frontier)
	if !wanted {
		return nil
	}
	b.Edits = []causal.Edit{e}
	_, err := w.commitOwn(ctx, b, newIdempotencyRecord(req))
	w.ended = e.Key == causal.EndKey
	return err
}
