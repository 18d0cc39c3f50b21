package delta

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replication/protocol"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/wal"
)

const (
	spoolDir = "spool"
	// spoolBytesMax is half an hour at full load.
	spoolBytesMax = 4 << 30
	spoolMemory   = 1 << 20
	// spoolSyncRoundsMax is the slowest sync with which a spool is made.
	spoolSyncRoundsMax = leaseRounds / 20
	// drainBytes are delivered at once, or less if the log is smaller. They are about a live frame.
	drainBytes = 32 << 10
	// drainPatienceRounds is how long a spool waits for an edit that the rest of it depends on.
	drainPatienceRounds = 3
)

// A spool holds the edits that follow a sender's snapshot, until the
// state delta has been installed. Without one, a transfer that takes longer than the
// logs last would finish too far behind for a replay, again and again. It is only
// a shortcut: whatever goes wrong with it, repair sees the gap that is left.
type spool struct {
	ctx   context.Context
	stop  context.CancelFunc
	log   *wal.Log // nil if it could not be made
	limit int64
	began time.Time
	bytes atomic.Int64 // of all its batches, written or not
	turn  signal.Mutex // is held to append

	mu  sync.Mutex
	has causal.Clock
}

func (r *Receiver) startSpool(ctx context.Context, sender causal.MemberID, from causal.Clock) *spool {
	volume := r.Replica.Volume()
	limit, dir := min(spoolBytesMax, volume.Room()/4), volume.PathJoin(volume.Dir(), spoolDir)
	// The spool's syncs are not counted as signs of life, so on such a disk they would be taken for a hang.
	slowDisk := volume.SlowSyncTime() > spoolSyncRoundsMax*r.Round
	s := &spool{limit: limit * 2 / 3, began: time.Now(), turn: signal.NewMutex(), has: from.Clone()}
	s.has.Join(r.Replica.Clock())
	if s.ctx, s.stop = context.WithCancel(ctx); limit < wal.LimitMin || slowDisk || volume.RemoveAll(dir) != nil {
		return s
	}
	s.log, _ = wal.Open(wal.Options{
		FS: disk.Volatile(disk.Impatient(volume)), Dir: dir, Limit: limit, Memory: spoolMemory, First: 1, Scratch: true,
		Stored:    func(bool) (uint64, error) { return math.MaxUint64, nil },
		OnFailure: func(error) { s.stop() },
	})
	if s.log != nil {
		r.spool.Store(s)
		r.host.Step(protocol.Spooling{Clock: s.clock, Sender: sender})
	}
	return s
}

func (s *spool) clock() causal.Clock {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.has.Clone()
}

// Spool takes batches if there is a spool, and counts their edits.
func (r *Receiver) Spool(batches []packed.Batch) (edits int, taken bool) {
	s := r.spool.Load()
	if s == nil {
		return 0, false
	}
	edits, more := s.append(batches)
	if !more && r.spool.CompareAndSwap(s, nil) {
		r.host.Step(protocol.Spooling{})
	}
	return edits, true
}

// append counts the edits, and reports whether the spool can take more.
func (s *spool) append(batches []packed.Batch) (all int, more bool) {
	s.turn.Lock()
	defer s.turn.Unlock()
	for _, form := range batches {
		b := form.Plain
		first, edits, err := causal.BatchSpan(b)
		if err != nil || s.ctx.Err() != nil || s.log.Size() > s.limit || s.log.Reserve(s.ctx, len(b)) != nil {
			return all, false
		}
		if all += edits; first.Counter == s.has[first.Origin]+1 { // or it is of a subscription that was given up
			e := wal.Entry{First: first, Edits: edits, Batch: b}
			s.log.Append(e)
			s.bytes.Add(int64(len(b)))
			s.mu.Lock()
			s.has.Raise(e.Last())
			s.mu.Unlock()
		}
	}
	return all, true
}

// drain delivers the spool, until it has caught up with what is still arriving. Through a small log that
// can take longer than the edits took to come. The rest is then left to repair, which asks for another state delta.
//
// Its edits came by many links, in no common order. So it is read as a link reads a log: by origin, with credit.
func (r *Receiver) drain(s *spool, sender causal.MemberID) error {
	if s.log == nil {
		return nil
	}
	pace, began, done := r.Budget.Scheduler().Link(), time.Now(), uint64(0)
	logLimit, reader := r.Replica.Options().LogLimit, newSpoolReader(s, r.Replica)
	for ; ; pace.Yield() {
		batches, more, err := reader.next(int(min(drainBytes, logLimit)))
		if err != nil {
			return err
		} else if len(batches) == 0 && !more {
			if len(reader.held) == 0 || r.spool.Load() == nil || time.Since(reader.releasedAt) > drainPatienceRounds*r.Round {
				return nil
			} else if !signal.Sleep(s.ctx, r.Round/10) {
				return nil
			}
		}
		if len(batches) == 0 {
			continue
		}
		tally, err := r.host.Deliver(batches)
		if err != nil {
			return err
		}
		r.Counters.Spooled.Add(uint64(tally.Delivered))
		if done += uint64(len(batches)); s.outlastsDelta(done, time.Since(began), logLimit) {
			return nil
		}
		r.shown.Store(&Progress{"replay", sender, done, s.log.Head()})
	}
}

// outlastsDelta reports whether the rest of a spool exceeds the replica's log, and would take longer to
// deliver than the state delta and the spool have taken so far. The first done batches took so long.
func (s *spool) outlastsDelta(done uint64, took time.Duration, logLimit int64) bool {
	all := float64(s.log.Head())
	left := all - float64(done)
	return float64(s.bytes.Load())*left/all > float64(logLimit) && took.Seconds()*left/float64(done) > time.Since(s.began).Seconds()
}

func (r *Receiver) closeSpool(s *spool) {
	r.spool.Store(nil)
	r.host.Step(protocol.Spooling{})
	if s.stop(); s.log != nil {
		s.turn.Lock()
		_ = s.log.Close()
		s.turn.Unlock()
	}
	removeSpool(r.Replica.Volume())
}

func removeSpool(volume *disk.Volume) {
	_ = volume.RemoveAll(volume.PathJoin(volume.Dir(), spoolDir)) // or the next start does
}
