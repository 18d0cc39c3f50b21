package settle

import (
	"context"
	"errors"
	"slices"

	"depotledger.example/depot/client"
)

// batchBytesMax leaves room in a batch for the worst that JSON makes of its values.
const batchBytesMax = client.MaxBatchBytes / 8

// refusals are of one record's write. Any other error would come again for the next.
var refusals = []error{
	client.ErrInvalid, client.ErrForbidden, client.ErrTooLarge, client.ErrTooManySiblings, client.ErrContextRequired,
	client.ErrBadRequest, client.ErrNotComparable, client.ErrNotACounter, client.ErrUndecodable, client.ErrSealed,
}

// A Writer makes plans in batches, and reports each decision once it has been saved, or has been left.
type Writer struct {
	Depot  *client.Client
	Report func(Decision) error

	plans []Plan
	bytes int
}

// Add may write the plans so far. Flush must follow the last.
func (w *Writer) Add(ctx context.Context, p Plan) error {
	bytes := 0
	if p.Op != nil {
		bytes = len(p.Op.Key) + len(p.Op.Value) + len(p.Op.Context)
	}
	if len(w.plans) == client.MaxBatchOps || w.bytes+bytes > batchBytesMax {
		if err := w.Flush(ctx); err != nil {
			return err
		}
	}
	w.plans, w.bytes = append(w.plans, p), w.bytes+bytes
	return nil
}

// Flush writes the plans so far.
func (w *Writer) Flush(ctx context.Context) error {
	plans := w.plans
	w.plans, w.bytes = nil, 0
	return w.write(ctx, plans)
}

// write halves a batch that is refused, until it has found the records that are.
func (w *Writer) write(ctx context.Context, plans []Plan) (err error) {
	var ops []client.Op
	for _, p := range plans {
		if p.Op != nil {
			ops = append(ops, *p.Op)
		}
	}
	if len(ops) > 0 {
		_, err = w.Depot.Batch(ctx, ops)
	}
	refused := !errors.Is(err, client.ErrOutcomeUnknown) &&
		slices.ContainsFunc(refusals, func(r error) bool { return errors.Is(err, r) })
	if err != nil && !refused {
		return err
	} else if refused && len(ops) > 1 {
		if err := w.write(ctx, plans[:len(plans)/2]); err != nil {
			return err
		}
		return w.write(ctx, plans[len(plans)/2:])
	}
	for _, p := range plans {
		for _, d := range p.Decisions {
			if refused && d.Kept != nil {
				d.Kept, d.Dropped, d.Reason = nil, nil, err.Error()
			}
			if err := w.Report(d); err != nil {
				return err
			}
		}
	}
	return nil
}
