// Package wal keeps the edits that a replica has delivered, in the order
// it delivered them. It is the store's write-ahead log, the source of every
// push and replay, and the feed behind every watch.
//
// Recent edits of every member are in a window that rolls. When a segment
// leaves the window, this member's own unstable edits in it move to a second
// stream, where they are kept until they are stable. So unstable history is
// held once in the network, at its origin. Both streams share one size limit,
// which only the own edits that the caller spares may pass.
package wal

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// LimitMin is the smallest size limit that leaves room for a few segments.
	LimitMin = 16 << 10
	// segmentBytesMax bounds what a seek must read past, and a restart scan.
	segmentBytesMax = 8 << 20
	// unwrittenBytesMax bounds the entries that wait for the disk.
	unwrittenBytesMax = 4 << 20
	// entryBytes is roughly what an Entry takes in memory beside its bytes.
	entryBytes = 96

	windowDir, keptDir = "window", "own"
)

// ErrClosed is returned once the log has been closed.
var ErrClosed = errors.New("the log is closed")

// An Entry is one delivered batch, or a hole.
type Entry struct {
	Position uint64
	First    causal.Dot
	Edits    int
	Prior    causal.Digest // of its origin's edits before it, unless that is a hash, which the batch has (R15)
	Batch    []byte        // an encoded causal.Batch
	Note     []byte        // for this replica alone; never sent
	// Lost marks a hole that stands for an entry which the disk has damaged.
	Lost bool
}

// Hole reports whether e marks edits that the log lacks: a transfer installed them, or they are Lost.
func (e *Entry) Hole() bool { return e.Edits == 0 }

// Last returns the dot of the batch's last edit.
func (e *Entry) Last() causal.Dot {
	return causal.Dot{Origin: e.First.Origin, Counter: e.First.Counter + uint64(e.Edits) - 1}
}

func (e *Entry) size() int64 { return int64(entryBytes + len(e.Batch) + len(e.Note)) }

// Options says where a log is and how it behaves.
type Options struct {
	FS     vfs.FS
	Dir    string
	Member causal.MemberID
	Limit  int64 // bytes on disk
	Memory int64 // bytes of recent entries
	// First is the first position that the store lacks, and so the first of a new log.
	First uint64
	// VoidAt makes Open drop every entry but those of StageOwn, if the log ends there. The store must hold them all.
	VoidAt uint64
	// ReadOnly makes a log that can only be read, and writes nothing to open.
	ReadOnly bool
	// HoldFor is how long such a log counts as not synced the entries that were being written when it stopped.
	HoldFor time.Duration
	// Binding, unless it is nil, reports whether the owner acts on an entry of this member's though it is held. None is held then.
	Binding func(Entry) bool
	// Scratch says that the log will never be opened again, and so needs no witness.
	Scratch bool
	// Unproven says that no entry is known to be on a disk.
	Unproven bool
	// Stored returns the position up to which the store is durable without the
	// log. If flush is set it first makes that as high as it can.
	Stored func(flush bool) (uint64, error)
	// Spare, if set, is asked before the limit forces out own edits. It is given the last
	// of them. While it says yes they stay, and the limit bounds only the window.
	Spare func(last causal.Clock) bool
	// Budget, if set, spaces syncs out while the processor is short.
	Budget *budget.Budget
	// OnFailure is told when the log stops taking entries.
	OnFailure func(error)
}

// A Log is safe for concurrent use, but Reserve and Append need one caller at a time.
type Log struct {
	opts         Options
	window, kept *stream // everyone's recent edits, and this member's older ones
	witness      *witnessFile
	damageFound  atomic.Uint64
	flushWanted  atomic.Bool
	sparing      atomic.Bool  // kept is outside the limit
	keptClock    causal.Clock // owned by shed
	writing      signal.Mutex // held to write to the window
	droppingKept signal.Mutex

	toWrite, toShed      signal.Nudge
	appended, progressed signal.Broadcast
	stop                 context.CancelFunc
	workers              sync.WaitGroup

	keepAfter     atomic.Uint64
	firstUnproven map[causal.Origin]uint64 // see LeaveOutUnproven; it never changes

	mu                    sync.Mutex
	tail                  tail // ends at head, and has every unwritten entry
	unwritten             int64
	head, written, synced uint64
	firstUnsynced         map[causal.Origin]uint64 // among the entries that are written and not synced
	syncing, syncWanted   uint64                   // how far the last sync to begin goes, and the next must
	thisSync, nextSync    *signal.Broadcast        // of the ends of those two
	syncBegan             time.Time                // the last
	syncCallers           int                      // since the last sync began
	roomWanted            int64
	stable                causal.Clock
	flushToTrim           bool
	err                   error
}

// Exists reports whether dir holds a log, or may: a folder that the disk cannot list just now is not missing.
func Exists(files vfs.FS, dir string) bool {
	segments, err := listSegments(files, files.PathJoin(dir, windowDir))
	return len(segments) > 0 || disk.Unreadable(err)
}

// Open recovers the log in opts.Dir, or makes one. It needs no free space. A torn tail is
// dropped. Damage at the end that the store does not make good is an error that wraps
// disk.ErrDamaged, and other damage is found as Lost entries.
func Open(opts Options) (*Log, error) {
	l := &Log{
		opts: opts, writing: signal.NewMutex(), droppingKept: signal.NewMutex(), toWrite: signal.NewNudge(), toShed: signal.NewNudge(),
		thisSync: new(signal.Broadcast), nextSync: new(signal.Broadcast), firstUnsynced: map[causal.Origin]uint64{},
	}
	newStream := func(name string) *stream {
		onDamage := func() { l.damageFound.Add(1); l.flushWanted.Store(true); l.toShed.Send() }
		return &stream{files: opts.FS, dir: opts.FS.PathJoin(opts.Dir, name), segmentBytes: min(opts.Limit/16, segmentBytesMax), readOnly: opts.ReadOnly, onDamage: onDamage}
	}
	l.window, l.kept = newStream(windowDir), newStream(keptDir)
	w, err := readWitness(opts.FS, opts.Dir)
	if err == nil {
		err = l.window.open(opts.First, w, opts.First-1) // the store has every edit that has left the window
	}
	if err == nil {
		err = l.openKept()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the log: %w", err), l.closeFiles())
	}
	l.witness = openWitness(opts, w)
	l.window.shortBy = int64(opts.Member.Phase() * float64(l.window.segmentBytes))
	l.keepAfter.Store(math.MaxUint64)
	l.keptClock = l.kept.clock()
	l.head = l.window.last().next - 1
	l.written, l.synced = l.head, l.head

	ctx, stop := context.WithCancel(context.Background())
	if l.stop = stop; opts.ReadOnly {
		l.halt(ErrClosed)
		if err := l.findUnproven(ctx, w); err != nil {
			return nil, errors.Join(fmt.Errorf("open the log: %w", err), l.Close())
		}
		return l, nil
	}
	l.workers.Go(func() { l.work(ctx, l.toWrite, l.writeAndGather) })
	l.workers.Go(func() { l.work(ctx, l.toShed, l.shed) })
	return l, nil
}

// work runs step after each nudge. An error stops the log for good: a failed
// sync is never tried again (R5).
func (l *Log) work(ctx context.Context, nudge signal.Nudge, step func() error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-nudge:
		}
		if err := step(); err != nil {
			if l.halt(err) {
				l.opts.OnFailure(err)
			}
			return
		}
	}
}

func (l *Log) halt(err error) (first bool) {
	l.mu.Lock()
	if first = l.err == nil; first {
		l.err = err
	}
	l.thisSync.Send()
	l.nextSync.Send()
	l.mu.Unlock()
	l.progressed.Send()
	return first
}

// Close stops the log. Entries that were not synced may be lost.
func (l *Log) Close() error {
	l.halt(ErrClosed)
	l.stop()
	l.workers.Wait()
	l.witness.close()
	return l.closeFiles()
}

func (l *Log) closeFiles() error { return errors.Join(l.window.close(), l.kept.close()) }

// Append adds entries and returns the last one's position. They can be read at
// once, and are durable after Sync. The log keeps their bytes.
func (l *Log) Append(entries ...Entry) uint64 {
	l.mu.Lock()
	for _, e := range entries {
		l.head++
		e.Position = l.head
		l.tail.add(e)
		l.unwritten += e.size()
	}
	head, blockFull := l.head, l.unwritten >= 2*chunkBytes
	l.mu.Unlock()
	if blockFull {
		l.toWrite.Send()
	}
	l.appended.Send()
	return head
}

// recent returns entries from position on, if they are still in memory.
func (l *Log) recent(position uint64) (entries []Entry, inMemory bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if position > l.head {
		return nil, true
	}
	entries = l.tail.from(position)
	return entries[:min(len(entries), readEntriesMax)], len(entries) > 0
}

// Appended returns a channel that is closed by the next Append.
func (l *Log) Appended() <-chan struct{} { return l.appended.Next() }

// Progressed returns a channel that is closed when more may have been synced.
func (l *Log) Progressed() <-chan struct{} { return l.progressed.Next() }

// Head returns the position of the last entry.
func (l *Log) Head() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.head
}

// Synced returns the position of the last durable entry.
func (l *Log) Synced() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.synced
}

// Size returns the bytes that the log takes on disk.
func (l *Log) Size() int64 { return l.window.size() + l.kept.size() }

// Clock returns each origin's last edit that the log still holds.
func (l *Log) Clock() causal.Clock {
	c := l.window.clock() // first, since own edits move from there to the other
	c.Join(l.kept.clock())
	return c
}

// DamageFound counts the files in which reading has come to damage since the log was opened.
func (l *Log) DamageFound() uint64 { return l.damageFound.Load() }

// Damaged reports whether the log holds entries that have been found unreadable.
func (l *Log) Damaged() bool { return l.window.damaged() || l.kept.damaged() }
