package replication

import (
	"context"
	"math"
	"slices"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/signal"
)

const (
	// bulkPatience is the longest that a batch waits for the line. It is then saved all the same.
	bulkPatience = 5 * time.Second
	// bulkLookEvery is how often the first batch in the queue looks for room.
	bulkLookEvery = 2 * time.Millisecond
)

// AwaitLine waits until the links have room for a bulk write of so many bytes. The caller must call saved when that has ended.
func (g *Gossip) AwaitLine(ctx context.Context, bytes int) (saved func()) {
	ctx, cancel := context.WithTimeout(ctx, bulkPatience)
	defer cancel()
	if g.bulkQueue.LockContext(ctx) != nil {
		return func() {}
	}
	defer g.bulkQueue.Unlock()
	flight := g.admitBulk(bytes)
	for ; flight == nil; flight = g.admitBulk(bytes) {
		if !signal.Sleep(ctx, bulkLookEvery) {
			return func() {}
		}
	}
	return func() {
		synced := g.Replica.Log().Synced() // and not its head: later saves wait for the disk, which says nothing of the line
		g.mu.Lock()
		defer g.mu.Unlock()
		flight.Saved(time.Now(), synced)
	}
}

func (g *Gossip) admitBulk(bytes int) *budget.Flight {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.bulk.Admit(time.Now(), g.sentByMost(), bytes)
}

// sentByMost returns the log position that all links have sent, but for the slowest quarter, whose own peers may be to blame.
// A line that is cut or thin, at either end, holds up nothing: its edits are late anyway. It needs mu.
func (g *Gossip) sentByMost() uint64 {
	var sent []uint64
	for peer, l := range g.links {
		if p := g.core.Peer(peer); !p.Quiet && !p.Thin {
			sent = append(sent, l.sent.Load())
		}
	}
	if len(sent) == 0 || g.core.Outlet() != 0 {
		return math.MaxUint64
	}
	slices.Sort(sent)
	return sent[len(sent)/4]
}
