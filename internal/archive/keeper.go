package archive

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/archive/folder"
	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
)

const (
	// A memtable takes a sixteenth of the member's memory, within these.
	memtableBytesMin, memtableBytesMax = 256 << 10, 128 << 20
	// An archive leaves a twentieth of the disk, or spareBytesMax, to the member's own saves.
	spareShare, spareBytesMax = 20, 20 << 30
	// smallMergeBytes bounds the merges of one of two workers, so that new tables do not pile up behind a long merge.
	smallMergeBytes = 256 << 20
	// retryRounds pass after a merge has failed, and scrubEvery between two readings of all the files.
	retryRounds, scrubEvery = 30, 7 * 24 * time.Hour
	// readersMax bounds the questions that are being answered at once.
	readersMax = 4
)

// A keeper is the work of a member that is an archive.
type keeper struct {
	*Service
	folder        *folder.Folder
	clock         clusterClock
	age           age
	memtableBytes int
	readers       chan struct{}
	// retention has the log keep what is only in memory.
	retention *engine.Subscription

	ctx     context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	toFollow, toFlush signal.Nudge
	followed          atomic.Pointer[progress] // nil until it has been through the log once
	frozenThrough     atomic.Uint64            // a log position, up to which no edit is in the live memtable
	copying           atomic.Int32             // bases that are being written
	// settled says that no other archive had an older base to give, when they were last asked.
	settled  atomic.Bool
	gapEdits atomic.Uint64
	// troubles has the last error of each kind of work, or nil.
	troubles [troubleKinds]atomic.Pointer[error]
}

const (
	flushTrouble = iota
	followTrouble
	baseTrouble
	mergeTrouble
	troubleKinds
)

// progress says that the folder has been given every edit of the log up to a position. The log will never have another
// that the clock covers, so the rest of those can be fetched with no race.
type progress struct {
	position uint64
	clock    causal.Clock
}

func startKeeper(s *Service) (*keeper, error) {
	r := s.replica
	k := &keeper{
		Service: s, memtableBytes: int(min(max(r.Options().Memory/16, memtableBytesMin), memtableBytesMax)),
		readers: make(chan struct{}, readersMax), toFollow: signal.NewNudge(), toFlush: signal.NewNudge(),
	}
	var err error
	if k.age, err = k.loadAge(); err != nil {
		return nil, err
	}
	k.folder, err = folder.Open(folder.Options{
		FS: s.files, Dir: s.dir, HasRoom: k.hasRoom,
		OnDamage: func(err error) {
			s.logger.Warn("a file of the archive is damaged, and will be fetched again", "error", err)
		},
	})
	if err != nil {
		return nil, err
	}
	k.retention = r.SubscribeAfter(0)
	k.retention.Retain(0)
	k.ctx, k.stop = context.WithCancel(s.ctx)
	k.workers.Go((&follower{keeper: k}).run)
	k.workers.Go(k.flush)
	k.workers.Go((&filler{keeper: k}).run)
	k.workers.Go(func() { k.merge(smallMergeBytes) })
	k.workers.Go(func() { k.merge(folder.MergeBytesMax) })
	k.workers.Go(k.scrub)
	k.workers.Go(k.watchClock)
	return k, nil
}

func (k *keeper) close() {
	k.stop()
	k.workers.Wait()
	k.retention.Release()
	k.folder.Close()
}

// hasRoom asks the replica's volume only if the archive is on that disk, since it may have one of its own.
func (k *keeper) hasRoom() bool {
	usage, err := k.files.GetDiskUsage(k.dir)
	if err != nil { // a write that fails will still say so
		return true
	}
	volume, room := k.replica.Volume(), int64(min(usage.AvailBytes, math.MaxInt64))
	if size := int64(min(usage.TotalBytes, math.MaxInt64)); size == disk.Size(volume) {
		room = disk.RoomFor(volume, disk.Adds)
	}
	return room > int64(min(usage.TotalBytes/spareShare, spareBytesMax))
}

func (k *keeper) task(priority budget.Priority) (rest func()) {
	task := &budget.Task{Budget: k.replica.Options().Budget, Priority: priority}
	return func() { task.Yield(k.ctx) }
}

// note records how some work has ended, and logs the first of a run of failures.
func (k *keeper) note(kind int, err error) {
	if err == nil || k.ctx.Err() != nil {
		k.troubles[kind].Store(nil)
	} else if k.troubles[kind].Swap(&err) == nil {
		k.logger.Warn("the archive cannot go on, and will try again", "error", err)
	}
}

func (k *keeper) trouble() error {
	for i := range k.troubles {
		if err := k.troubles[i].Load(); err != nil {
			return *err
		}
	}
	return nil
}

// flush writes the frozen memtables, and then lets the log drop their edits. An archive that cannot write holds nothing
// back, since the log may be what has filled the disk: it fetches those edits again later.
func (k *keeper) flush() {
	for k.toFlush.Await(k.ctx, k.round) {
		through := k.frozenThrough.Load()
		err := k.folder.Flush(k.ctx)
		if k.note(flushTrouble, err); err == nil {
			k.retention.Retain(through)
		} else {
			k.retention.Release()
		}
	}
}

// flushNow makes all that the archive has durable.
func (k *keeper) flushNow(ctx context.Context) error {
	k.folder.Freeze()
	return k.folder.Flush(ctx)
}

func (k *keeper) merge(bytesMax int64) {
	for wait := k.round; signal.Sleep(k.ctx, wait); {
		merged, err := k.folder.Compact(k.ctx, bytesMax, k.task(budget.Compaction))
		if errors.Is(err, disk.ErrNoRoom) || errors.Is(err, disk.ErrDamaged) { // new edits can still be kept
			k.note(mergeTrouble, nil)
		} else {
			k.note(mergeTrouble, err)
		}
		if wait = k.round; err != nil {
			wait = retryRounds * k.round
		} else if merged {
			wait = 0
		}
	}
}

// scrub begins an hour after a start, so that an archive which is often restarted is read through too.
func (k *keeper) scrub() {
	for wait := time.Hour; signal.Sleep(k.ctx, wait); wait = scrubEvery {
		_ = k.scrubNow() // the next one tries again
	}
}

func (k *keeper) scrubNow() error {
	rest := k.task(budget.Scrubbing)
	return k.folder.Scrub(func() error { rest(); return k.ctx.Err() })
}

// Scrub reads all the files of this member's archive, if it is one.
func (s *Service) Scrub() {
	go s.withKeeper(s.ctx, func(_ context.Context, k *keeper) error { return k.scrubNow() })
}
