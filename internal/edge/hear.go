package edge

import (
	"sync"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/link"
	"depotledger.example/depot/internal/edge/local"
	"depotledger.example/depot/internal/edge/wire"
	"depotledger.example/depot/internal/signal"
)

// hearParents runs once after a start, until each parent has answered. The disk's other life may have moved to another
// parent, whose receipts the pull cannot bring while its own parent is down or cut off. clock is the view's at the
// start.
func (e *Edge) hearParents(clock causal.Clock) {
	var asked, heard sync.WaitGroup
	st := e.store.State()
	if st.Unready() == nil || st.AcceptedStale { // or else the pull asks them, to choose where to fill
		for _, address := range e.opts.Parents {
			asked.Add(1)
			heard.Go(func() { e.hearParent(address, clock, sync.OnceFunc(asked.Done)) })
		}
	}
	asked.Wait()
	<-e.link.Greeting.Done()
	e.link.EndHearing()
	if heard.Wait(); st.AcceptedStale && e.ctx.Err() == nil {
		_ = e.store.ChangeMeta(e.ctx, func(m *local.Meta) { m.AcceptedStale = false }) // or the next start does
	}
}

// hearParent returns once the disk has every write that a parent knows of, or is known to be stale. It calls asked
// after each try. The parent's receipts only put retries in doubt if an operator has accepted a loss, or if it lacks
// some of the clock. The edge cannot have moved to such a parent, which may have been removed by force.
func (e *Edge) hearParent(address string, clock causal.Clock, asked func()) {
	defer asked()
	for pause, doubted := wire.RetryMin, false; ; pause = wire.NextRetry(pause) {
		if pull := e.link.State(); pull.Address == address && pull.Following { // its pull has brought them
			return
		} else if pull.Address != address && e.store.State().Unready() == nil {
			switch lacking, stalled, err := e.askReceipts(address, clock); {
			case err != nil:
			case len(lacking) == 0:
				return
			case !stalled && !e.store.State().AcceptedStale:
				if e.store.HeedReceipts(e.ctx, lacking, (*local.Meta).DistrustDisk) == nil {
					e.link.EndPull(link.ErrRestart)
					return
				}
			case !doubted:
				doubted = e.store.HeedReceipts(e.ctx, lacking, (*local.Meta).DoubtRetries) == nil
			}
		}
		if asked(); !signal.Sleep(e.ctx, pause) {
			return
		}
	}
}

// askReceipts returns a parent's receipts for operations that the disk never wrote.
func (e *Edge) askReceipts(address string, clock causal.Clock) (lacking []wire.Receipt, stalled bool, _ error) {
	said, err := e.link.AskPolicy(e.ctx, address, wire.Known{Started: true, Clock: clock})
	if err != nil {
		return nil, false, err
	}
	var receipts []wire.Receipt
	for _, last := range said.Receipts.Dots() {
		receipts = append(receipts, wire.Receipt{Stream: last.Origin, Made: last.Counter})
	}
	lacking, err = e.store.Tables.Unwritten(receipts)
	return lacking, said.Stalled, err
}
