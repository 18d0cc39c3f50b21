package feeder

import (
	"context"
	"sync"

	"depotledger.example/depot/client"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/view/index"
)

// An annotator gives the played members' edits their terms, with the product's code. They share one, as they share a model.
type annotator struct {
	mu       sync.Mutex
	product  *index.Annotator
	frontier causal.Frontier // covers the edits that it has been shown
}

func newAnnotator(seeded causal.Clock) *annotator {
	return &annotator{product: index.NewAnnotator(nil), frontier: causal.Frontier{Cover: causal.Cover{Clock: seeded.Clone()}}}
}

// learn asks the member for its indexes. It must come before any edit is drafted.
func (a *annotator) learn(ctx context.Context, member *client.Client) error {
	status, err := member.Status(ctx)
	if err != nil || status.Format.InUse < format.Current {
		return err
	}
	indexes, err := member.Indexes(ctx)
	var declarations []index.Declaration
	for _, ix := range indexes {
		declarations = append(declarations, index.Declaration(ix.IndexSpec))
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.product = index.NewAnnotator(declarations)
	return err
}

// seal completes the terms of a played member's batch, which is then taken to have been applied.
func (a *annotator) seal(b *causal.Batch) {
	a.mu.Lock()
	for i := range b.Edits {
		a.product.Seal(&b.Edits[i], &a.frontier)
	}
	a.mu.Unlock()
	a.note(b)
}

func (a *annotator) note(b *causal.Batch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.product.Note(b)
	a.frontier.Clock.Raise(b.Last())
}
