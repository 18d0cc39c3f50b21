package replica

import "context"

// turns bound how many requests at once hold something whose size is known only once it has been read.
// There is an element for each turn that is taken.
type turns chan struct{}

// turnsMax keeps a core busy while the disk is read.
const turnsMax = 4

func newTurns() turns { return make(turns, turnsMax) }

func (t turns) take(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t turns) give() { <-t }
