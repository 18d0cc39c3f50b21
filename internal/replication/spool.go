package replication

import (
	"context"
	"errors"
	"math"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	spoolDir = "spool"
	// spoolBytesMax is half an hour at full load.
	spoolBytesMax = 4 << 30
	spoolMemory   = 1 << 20
)

// A spool holds the edits that a sender delivers after its snapshot, until the
// state delta has landed. Without one, a transfer that takes longer than the
// logs last would land too far behind for a replay, again and again. It is only
// a shortcut: whatever goes wrong with it, repair sees the gap that is left.
type spool struct {
	g      *Gossip
	dir    string
	sender causal.MemberID
	log    *wal.Log // nil if it could not be made
	stop   context.CancelFunc
	done   chan struct{}
}

func (g *Gossip) startSpool(sender causal.MemberID, from causal.Clock) *spool {
	volume := g.Replica.Volume()
	ctx, stop := context.WithCancel(g.ctx)
	s := &spool{g: g, dir: volume.PathJoin(volume.Dir(), spoolDir), sender: sender, stop: stop, done: make(chan struct{})}
	limit := min(spoolBytesMax, volume.Room()/4)
	if limit < wal.LimitMin || disk.RemoveAll(volume, s.dir) != nil {
		return s
	}
	s.log, _ = wal.Open(wal.Options{
		FS: volume.Unwrap(), Dir: s.dir, Limit: limit, Memory: spoolMemory, First: 1,
		Stored:    func(bool) (uint64, error) { return math.MaxUint64, nil },
		OnFailure: func(error) { stop() },
	})
	if s.log != nil {
		go s.follow(ctx, from.Clone(), limit*2/3)
	}
	return s
}

// follow fills the spool until it is full, or the sender's log has moved on.
func (s *spool) follow(ctx context.Context, has causal.Clock, limit int64) {
	defer close(s.done)
	errFull := errors.New("the spool is full")
	request := func() replayRequest { return replayRequest{has: has, follow: true} }
	take := func(batches [][]byte) error {
		for _, b := range batches {
			first, edits, err := causal.BatchSpan(b)
			if err != nil {
				return err
			}
			if s.log.Size() > limit || s.log.Reserve(ctx, len(b)) != nil {
				return errFull
			}
			e := wal.Entry{First: first, Edits: edits, Batch: b}
			s.log.Append(e)
			has.Raise(e.Last())
		}
		return nil
	}
	for {
		if err := s.g.fetch(ctx, s.sender, request, take); err == nil || err == errFull || !signal.Sleep(ctx, s.g.Round) {
			return
		}
	}
}

// drain delivers the spool, until it has caught up with what is still arriving.
func (s *spool) drain() error {
	if s.log == nil {
		return nil
	}
	for cursor := s.log.From(1); ; {
		began := time.Now()
		entries, err := cursor.Next()
		if err != nil || len(entries) == 0 {
			return err
		}
		batches := make([][]byte, len(entries))
		for i, e := range entries {
			batches[i] = e.Batch
		}
		tally, err := s.g.deliver(batches)
		if err != nil {
			return err
		}
		s.g.Counters.Spooled.Add(uint64(tally.Delivered))
		s.g.showProgress("replay", s.sender, cursor.Position()-1, s.log.Head())
		s.g.giveWay(began)
	}
}

func (s *spool) close() {
	if s.stop(); s.log != nil {
		<-s.done
		_ = s.log.Close()
	}
	s.g.removeSpool()
}

func (g *Gossip) removeSpool() {
	volume := g.Replica.Volume()
	_ = disk.RemoveAll(volume, volume.PathJoin(volume.Dir(), spoolDir)) // or the next start does
}
