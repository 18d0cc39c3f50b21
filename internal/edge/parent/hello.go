package parent

import (
	"context"
	"slices"
	"strings"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/wire"
)

// helloReceiptsMax keeps a hello within a few hundred kilobytes.
const helloReceiptsMax = 4096

// receiptsFor returns an edge's receipts that are news to it, or are of streams in its outbox. It returns nil if they cannot be read.
func (p *Parent) receiptsFor(ctx context.Context, edge string, req *wire.Pull) []wire.Receipt {
	receipts, prefix := []wire.Receipt{}, receiptsOf(edge)
	if len(req.Clock) == 0 && len(req.Position) == 0 && len(req.Streams) == 0 { // a new edge answers nothing until it has them all
		return receipts
	} else if p.r.Enter() != nil {
		return nil
	}
	defer p.r.Leave()
	records, err := p.r.Snapshot(ctx, prefix)
	if err != nil {
		return nil
	}
	held := slices.Sorted(slices.Values(req.Streams))
	for ; records.Valid() && strings.HasPrefix(records.Key(), prefix) && len(receipts) < helloReceiptsMax; records.Next() {
		record, _ := records.Peek().Narrow() // as a receipt always is
		r := receiptIn(records.Key(), record.Versions)
		if _, asked := slices.BinarySearch(held, r.stream); r.Edge == edge && (asked || !p.r.Store().Retirements().Implies(req.Clock, r.dot)) {
			receipts = append(receipts, wire.Receipt{Stream: r.stream, Made: r.Made, Hash: r.Hash})
		}
	}
	if records.Close() != nil {
		return nil
	}
	return receipts
}

// safe returns the test of whether an edge may let go of the operations under a receipt. The watermark
// leaves out expired members, so it does not show that any other disk holds them: a member's own report must.
func (p *Parent) safe() func(receipt causal.Dot) bool {
	stable, alone := p.r.StableFrontier().Stable, len(p.r.Roster().Members()) == 1
	return func(receipt causal.Dot) bool { return stable(receipt) && (alone || p.host.HeldElsewhere(receipt)) }
}
