package delta

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/replica"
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
)

// A spool keeps, on the disk, the live edits of the origins that cannot be delivered until a state delta is installed:
// those in which its snapshot is ahead, and those that wait for one of them (R3). All other origins pass it by (R8).
// So a gap ends at the snapshot, however long the transfer takes and however short the neighbours' logs are.
//
// It lasts until it has been delivered, through any further state delta that its edits turn out to wait for.
// It is only a shortcut: whatever goes wrong with it, repair sees the gap that is left.
type spool struct {
	replica *replica.Replica
	ctx     context.Context
	stop    context.CancelFunc
	log     *wal.Log // nil if it could not be made
	limit   int64
	changed signal.Nudge
	shown   atomic.Pointer[Progress]
	// turn is held to append, and to let an origin go.
	turn signal.Mutex

	mu sync.Mutex
	// origins are those whose edits go to the spool, each with the last edit that need not be sent again.
	origins causal.Clock
	// gaps has the origins that a state delta has put in the spool.
	gaps causal.Clock
	// awaited is the incoming delta, or nil.
	awaited *awaitedDelta
	// installed is the last delta, once none is awaited.
	installed    *awaitedDelta
	full         bool
	bytes, edits int64
	keys         *keySample // nil if the spool can never exceed the replica's log
}

// An awaitedDelta is what a spool knows of a state delta.
type awaitedDelta struct {
	sender causal.MemberID
	clock  causal.Clock
	edits  uint64 // that it brings
	began  time.Time
	took   time.Duration // until its install
	// stopsAll says that nothing is to be delivered before the install. The spool's mu guards it.
	stopsAll bool
}

func openSpool(ctx context.Context, opts *Options) *spool {
	volume := opts.Replica.Volume()
	limit := min(spoolBytesMax, volume.Room()/4)
	s := &spool{
		replica: opts.Replica, limit: limit * 2 / 3, changed: signal.NewNudge(), turn: signal.NewMutex(),
		origins: causal.Clock{}, gaps: causal.Clock{},
	}
	s.ctx, s.stop = context.WithCancel(ctx)
	// The spool's syncs are not counted as signs of life, so on such a disk they would be taken for a hang.
	slowDisk := volume.SlowSyncTime() > spoolSyncRoundsMax*opts.Round
	if dir := volume.PathJoin(volume.Dir(), spoolDir); limit >= wal.LimitMin && !slowDisk && volume.RemoveAll(dir) == nil {
		s.log, _ = wal.Open(wal.Options{
			FS: disk.Volatile(disk.Impatient(volume)), Dir: dir, Limit: limit, Memory: spoolMemory, First: 1, Scratch: true,
			Stored:    func(bool) (uint64, error) { return math.MaxUint64, nil },
			OnFailure: func(error) { s.stop() },
		})
	}
	if s.full = s.log == nil; limit > opts.Replica.Options().LogLimit {
		s.keys = newKeySample()
	}
	return s
}

func (s *spool) close() {
	s.stop()
	s.turn.Lock()
	defer s.turn.Unlock()
	if s.log != nil {
		_ = s.log.Close()
	}
	s.mu.Lock()
	s.origins, s.awaited = causal.Clock{}, nil
	s.mu.Unlock()
	removeSpool(s.replica.Volume())
}

func removeSpool(volume *disk.Volume) {
	_ = volume.RemoveAll(volume.PathJoin(volume.Dir(), spoolDir)) // or the next start does
}

// clock returns the origins whose edits go to the spool, each with the last that need not be sent again.
func (s *spool) clock() causal.Clock {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.origins.Clone()
}

// event describes the spool to the protocol. The cursors of some origins must be placed again.
func (s *spool) event(moved causal.Clock) protocol.Spooling {
	return protocol.Spooling{Clock: s.clock, Full: s.standing().full, Moved: moved}
}

// A standing is the state of a spool at one moment.
type standing struct {
	awaiting, full bool
	installed      *awaitedDelta
	bytes, edits   int64
	keys           uint64 // about how many those edits are of, if they exceed the replica's log
}

func (s *spool) standing() standing {
	s.mu.Lock()
	defer s.mu.Unlock()
	return standing{s.awaited != nil, s.full, s.installed, s.bytes, s.edits, s.keys.count()}
}

// await takes the origins in which a state delta is ahead of the replica, from where that ends. It returns them.
func (s *spool) await(sender causal.MemberID, offered causal.Clock) (gaps causal.Clock) {
	clock := s.replica.Clock()
	gaps = s.replica.Origins().With(clock).Lacking(offered)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.origins.Join(gaps)
	s.gaps.Join(gaps)
	s.awaited, s.installed = &awaitedDelta{sender: sender, clock: gaps, edits: clock.Lacks(gaps), began: time.Now()}, nil
	return gaps
}

// noteInstalled lets all of the spool be delivered.
func (s *spool) noteInstalled() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.awaited != nil {
		s.awaited.took = time.Since(s.awaited.began)
		s.awaited, s.installed = nil, s.awaited
	}
	s.changed.Send()
}

// take keeps the batches of its origins, and returns the others. With all set it keeps every batch until the install.
// It counts the edits that it has taken, and reports whether it has just become full.
func (s *spool) take(batches []packed.Batch, all bool) (others []packed.Batch, edits int, filled bool) {
	s.turn.Lock()
	defer s.turn.Unlock()
	received := sync.OnceValue(func() causal.Cover { return receivedBy(s.replica) })
	for _, b := range batches {
		first, link, n, err := causal.BatchPlace(b.Plain)
		has, wanted, full := s.place(first.Origin, all)
		if err != nil || !wanted { // the replica refuses a malformed batch
			others = append(others, b)
			continue
		}
		// An origin's last batches may have gone to the replica just as the spool took it over.
		follows := has > 0 && first.Counter == has+1 ||
			first.Counter > has && first.Counter == received().Last(first.Origin)+1
		if edits += n; follows && !full {
			filled = !s.append(wal.Entry{First: first, Edits: n, Batch: b.Plain, Packed: b.Bytes, Book: b.Book, Follows: link})
		}
	}
	return others, edits, filled
}

// place returns how far the spool has an origin, and whether it wants that origin's edits.
func (s *spool) place(origin causal.Origin, all bool) (has uint64, wanted, full bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if all = all && s.awaited != nil; all {
		s.awaited.stopsAll = true
	}
	has, wanted = s.origins[origin]
	return has, wanted || all, s.full
}

// append reports false if there is no room, and then takes no more. It needs the turn.
func (s *spool) append(e wal.Entry) (appended bool) {
	if appended = s.ctx.Err() == nil && s.log.Size() <= s.limit && s.log.Reserve(s.ctx, len(e.Batch)) == nil; appended {
		s.log.Append(e)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.full = !appended; appended {
		s.origins.Raise(e.Last())
		s.keys.add(e.Batch)
		s.bytes, s.edits = s.bytes+int64(len(e.Batch)), s.edits+int64(e.Edits)
	}
	return appended
}

// divert takes over origins that are parked, from where their queues end, for as long as a gap may be the cause.
func (s *spool) divert(parked causal.Clock) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.gaps) > 0 {
		s.origins.Join(parked)
	}
}

// release lets go of the origins of which all has been delivered.
func (s *spool) release(delivered causal.Clock) {
	s.turn.Lock()
	defer s.turn.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for origin, has := range s.origins {
		if has <= delivered[origin] {
			delete(s.origins, origin)
			delete(s.gaps, origin)
		}
	}
}

// deliverable returns the origins that the incoming delta, if there is one, does not hold back.
func (s *spool) deliverable() (origins []causal.Origin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for origin := range s.origins {
		if s.awaited == nil || !s.awaited.stopsAll && s.awaited.clock[origin] == 0 {
			origins = append(origins, origin)
		}
	}
	return origins
}

// receivedBy returns the edits that a replica has delivered or parked.
func receivedBy(r *replica.Replica) causal.Cover {
	parked := r.Parked() // first, since they may be delivered meanwhile
	clock := r.Clock()
	clock.Join(parked)
	return r.Origins().With(clock)
}
