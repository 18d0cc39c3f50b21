package replica

import (
	"context"

	"depotledger.example/depot/internal/causal"
)

// makeUnasked makes an edit about origins as the present origin's next, unless draft declines. draft is called with
// the write lock, the edit's dot, and the frontier just before that. No feed or watch shows such an edit.
// It waits for the disk, since a gap in time that finds an edit unwritten has the replica opened again.
func (w *writer) makeUnasked(ctx context.Context, draft unaskedDraft) error {
	position, err := w.commitUnasked(ctx, draft)
	if err != nil || position == 0 {
		return err
	}
	return w.r.log.Sync(ctx, position)
}

type unaskedDraft func(causal.Dot, *causal.Frontier) (_ causal.Edit, wanted bool)

func (w *writer) commitUnasked(ctx context.Context, draft unaskedDraft) (position uint64, err error) {
	r := w.r
	var req Request
	req.Begin(r.opts.Gaps)
	if err := r.lock.Lock(ctx); err != nil {
		return 0, err
	}
	defer r.lock.Unlock()
	if err := r.origins.check(); err != nil {
		return 0, err
	} else if err := w.refusal(""); err != nil { // as for a client's key
		return 0, err
	} else if err := w.checkGaps(req); err != nil {
		return 0, err
	}
	var b causal.Batch
	frontier := r.lockedFrontier()
	w.stamp(&b, frontier)
	e, wanted := draft(b.First, frontier)
	if !wanted {
		return 0, nil
	}
	b.Edits = []causal.Edit{e}
	position, err = w.commitOwn(ctx, b, newIdempotencyRecord(req))
	w.ended = e.Key == causal.EndKey
	return position, err
}
