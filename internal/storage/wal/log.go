// Package wal keeps the edits that a replica has delivered, in the order
// it delivered them. It is the store's write-ahead log, the source of every
// push and replay, and the feed behind every watch.
//
// It has two streams of files. The window has every member's recent edits, and rolls. The own
// stream has this member's edits a second time, and keeps them until they are stable, so unstable
// history is held once in the network, at its origin. An own edit is acknowledged only when both
// streams have synced it, and leaves either only when the store holds it durably. So it is always
// in two places on the disk, and what one stream has lost is read and rewritten from the other.
// On a slow disk the sidecar stands in for the own stream, until that stream's next sync.
//
// Both streams share one size limit, which only the own edits that the caller spares may pass.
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
	"depotledger.example/depot/internal/format"
	"depotledger.example/depot/internal/packed"
	"depotledger.example/depot/internal/prefetch"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/vfs"
)

const (
	// LimitMin is the smallest size limit that leaves room for a few segments.
	LimitMin = 16 << 10
	// segmentBytesMax bounds what a seek must read past, and a restart scan.
	segmentBytesMax = 8 << 20
	// unwrittenBytesMax bounds the entries that wait for the disk, but for an Overdraw.
	unwrittenBytesMax = 4 << 20
	// entryBytes is roughly what an Entry takes in memory beside its bytes, and more than it does on the disk.
	entryBytes = 96

	windowDir, ownDir = "window", "own"
)

// ErrClosed is returned once the log has been closed.
var ErrClosed = errors.New("the log is closed")

// An Entry is one delivered batch, or a hole.
type Entry struct {
	Position uint64
	First    causal.Dot
	Edits    int
	Batch    []byte // an encoded causal.Batch
	Note     []byte // for this replica alone; never sent
	// Packed, unless it is nil, is Batch as Book packs it, and Follows is the hash that the batch follows.
	// A Selection gives them for a batch that came packed and is still in memory, or that it has read from a packed block.
	Packed  []byte
	Book    *packed.Codebook
	Follows causal.Hash
	// Hash, unless it is zero, is that of Batch. It is not stored.
	Hash causal.Hash
	// Lost marks a hole that stands for an entry which the disk has damaged, in both streams if it was in both.
	Lost bool
	// Binding is set for Append, on an own entry that the replica acts on even before it is synced, as it does on a
	// ban. A read-only start must not hold that back, so it is synced alone, and is never noted as pending.
	Binding bool
	// KeyAt, unless it is zero, is where in Batch the key of its only edit lies. It is not stored.
	KeyAt uint16
	// Terms may be set for Append, to the batch's, for Cursor.Skim.
	Terms causal.BriefTerms
	// Sealed is the caller's note of when it made the entry, for Options.BeforeWrite. It is not stored.
	Sealed uint64

	twin uint64 // its position in the other stream, or zero
}

// mirrored returns e as the other stream has it.
func (e Entry) mirrored() Entry {
	e.Position, e.twin = e.twin, e.Position
	return e
}

// Hole reports whether e marks edits that the log lacks: a transfer installed them, or they are Lost.
func (e *Entry) Hole() bool { return e.Edits == 0 }

// Last returns the dot of the batch's last edit.
func (e *Entry) Last() causal.Dot {
	return causal.Dot{Origin: e.First.Origin, Counter: e.First.Counter + uint64(e.Edits) - 1}
}

func (e *Entry) size() int64 { return int64(entryBytes + len(e.Batch) + len(e.Note)) }

// memory is size with the packed form, which takes no more disk.
func (e *Entry) memory() int64 { return e.size() + int64(len(e.Packed)) }

// Options says where a log is and how it behaves.
type Options struct {
	FS     vfs.FS
	Dir    string
	Member causal.MemberID
	Limit  int64 // bytes on disk
	Memory int64 // bytes of recent entries
	// Format has the disk number, which says in what form blocks may be written. Nil means format.Current.
	Format *format.InUse
	// First is the first position that the store lacks, and so the first of a new log.
	First uint64
	// ReadOnly makes a log that can only be read, and writes nothing to open.
	ReadOnly bool
	// HoldFor is how long such a log counts as not synced the entries that were being written when it stopped.
	HoldFor time.Duration
	// Scratch says that the log will never be opened again, and so needs no witness.
	Scratch bool
	// Stored returns the position up to which the store is durable without the
	// log. If flush is set it first makes that as high as it can.
	Stored func(flush bool) (uint64, error)
	// Spare, if set, is asked before own edits are dropped, and is given the last of them.
	// While it says yes they stay, stable or not, and the limit bounds only the window.
	Spare func(last causal.Clock) bool
	// BeforeWrite, if set, is shown entries that are about to be written. Its error stops the log without them.
	BeforeWrite func([]Entry) error
	// Budget, if set, spaces syncs out while the processor is short.
	Budget *budget.Budget
	// OnFailure is told when the log stops taking entries.
	OnFailure func(error)
}

// A Log is safe for concurrent use, but Reserve and Append need one caller at a time.
type Log struct {
	opts        Options
	window, own *stream
	witness     *witnessFile
	sidecar     sidecar
	directories directories
	damageFound atomic.Uint64
	flushWanted atomic.Bool
	sparing     atomic.Bool  // the own stream is outside the limit
	writing     signal.Mutex // held to write to either stream
	lastOwn     causal.Dot   // the last own edit that was written; it needs writing
	reshaping   signal.Mutex // held to drop or rewrite a segment
	// singleUnsynced says that the window may have an unsynced entry with no second copy. It needs writing.
	singleUnsynced bool

	toWrite, toShed, toAllocate signal.Nudge
	toHurry                     signal.Nudge // somebody other than a save waits for the next sync
	appended, progressed        signal.Broadcast
	stop                        context.CancelFunc
	workers                     sync.WaitGroup

	keepAfter     atomic.Uint64
	keepsOwn      atomic.Pointer[func(causal.Clock) bool]
	firstUnproven causal.Table[uint64] // see LeaveOutUnproven; it never changes

	mu                    sync.Mutex
	tail                  tail // ends at head, and has every unwritten entry
	origins               causal.Table[originLog]
	unwritten             int64  // counts an own entry twice
	ownHead               uint64 // the own stream's last position, written or not
	head, written, synced uint64
	firstUnsynced         causal.Table[uint64] // among the entries that are written and not synced
	syncing, syncWanted   uint64               // how far the last sync to begin goes, and the next must
	thisSync, nextSync    *signal.Broadcast    // of the ends of those two
	syncBegan             time.Time            // the last
	syncCallers           int                  // since the last sync began
	saves                 savePace
	roomWanted            int64 // within the limit
	granted               int64 // the part of the last reservation that has yet to be appended
	blocksWanted          int64 // of the file system, beyond what is written
	stable                causal.Clock
	flushToTrim           bool
	err                   error
}

// Exists reports whether dir holds a log, or may: a folder that the disk cannot list just now is not missing.
func Exists(files vfs.FS, dir string) bool {
	segments, err := listSegments(files, files.PathJoin(dir, windowDir))
	return len(segments) > 0 || disk.Unreadable(err)
}

// Open recovers the log in opts.Dir, or makes one. It needs no free space. A torn tail is dropped.
// If it finds that entries which the store lacks are in neither stream, its error wraps disk.ErrDamaged.
// Other such damage is found as Lost entries.
func Open(opts Options) (*Log, error) {
	l := newLog(opts)
	found, err := l.load()
	if err == nil {
		err = l.checkStoreMakesGood(found)
	}
	if err == nil && !opts.ReadOnly {
		err = l.resume(found)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the log: %w", err), l.closeFiles())
	}
	l.surveyOrigins()
	l.witness = openWitness(opts, found.witness)
	ctx, stop := context.WithCancel(context.Background())
	if l.stop = stop; opts.ReadOnly {
		l.halt(ErrClosed)
		if err := l.findUnproven(ctx, found.witness); err != nil {
			return nil, errors.Join(fmt.Errorf("open the log: %w", err), l.Close())
		}
		return l, nil
	}
	l.workers.Go(func() { l.work(ctx, l.toWrite, l.writeAndGather) })
	l.workers.Go(func() { l.work(ctx, l.toShed, l.shed) })
	l.workers.Go(func() { l.work(ctx, l.toAllocate, l.allocate) })
	return l, nil
}

func newLog(opts Options) *Log {
	l := &Log{
		opts: opts, writing: signal.NewMutex(), reshaping: signal.NewMutex(),
		toWrite: signal.NewNudge(), toShed: signal.NewNudge(), toAllocate: signal.NewNudge(), toHurry: signal.NewNudge(),
		thisSync: new(signal.Broadcast), nextSync: new(signal.Broadcast),
	}
	l.directories = directories{mu: signal.NewMutex(), scanned: map[uint32]uint64{}}
	newStream := func(name string) *stream {
		return &stream{
			files: opts.FS, dir: opts.FS.PathJoin(opts.Dir, name), segmentBytes: min(opts.Limit/16, segmentBytesMax),
			growing: signal.NewMutex(), onDamage: l.noteDamage,
		}
	}
	l.sidecar.files, l.sidecar.dir = disk.Impatient(opts.FS), opts.Dir
	l.window, l.own = newStream(windowDir), newStream(ownDir)
	l.window.other, l.own.other = l.own, l.window
	l.own.writer = blockWriter{bytesMax: int(min(blockBytes, l.own.segmentBytes))} // plain, so each block stands alone
	l.window.writer = blockWriter{bytesMax: l.own.writer.bytesMax, codes: true, format: opts.Format}
	l.window.writer.packer.makeRoom = l.window.allocateExtra
	l.window.shortBy = int64(opts.Member.Phase() * float64(l.window.segmentBytes))
	l.keepAfter.Store(math.MaxUint64)
	return l
}

func (l *Log) noteDamage(lost bool) {
	if l.damageFound.Add(1); lost {
		l.flushWanted.Store(true)
	}
	l.toShed.Send()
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
	l.writing.Lock() // a Roll may be under way
	defer l.writing.Unlock()
	l.reshaping.Lock() // and so may a Relieve
	defer l.reshaping.Unlock()
	_, _ = l.window.removal.Wait(), l.own.removal.Wait() // a segment that comes back is dropped again
	return l.closeFiles()
}

func (l *Log) closeFiles() error { return errors.Join(l.window.close(), l.own.close()) }

// Append adds entries and returns the last one's position. They can be read at
// once, and are durable after Sync. The log keeps their bytes.
func (l *Log) Append(entries ...Entry) uint64 {
	const prefetchEntries = 8
	l.mu.Lock()
	for i := range entries {
		prefetch.Of(l.origins.Home(entries[i].First.Origin))
	}
	for i, e := range entries {
		if l.head++; i%prefetchEntries == 0 {
			l.tail.prefetchRoom(2 * prefetchEntries)
		}
		if e.Position, e.twin = l.head, 0; l.isOwn(e) {
			l.ownHead++
			e.twin, l.unwritten = l.ownHead, l.unwritten+e.size()
		}
		l.tail.add(&e)
		if !e.Hole() {
			l.origins.At(e.First.Origin).add(Run{e.First.Counter - 1, e.Last().Counter}, e.Position)
		}
		l.unwritten, l.granted = l.unwritten+e.size(), max(0, l.granted-e.size()*3/2)
	}
	head, blockFull := l.head, l.unwritten >= 2*chunkBytes
	l.mu.Unlock()
	if blockFull {
		l.toWrite.Send()
	}
	l.appended.Send()
	return head
}

func (l *Log) isOwn(e Entry) bool { return !e.Hole() && e.First.Origin.Member() == l.opts.Member }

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

// InMemory reports whether the entries from a position on can be read without the disk.
func (l *Log) InMemory(position uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.tail.first() <= position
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
func (l *Log) Size() int64 { return l.window.size() + l.own.size() }

// Backlog returns the share of the window's room that the entries after a position take, to within a segment.
// At 1 they begin to be dropped, whoever has retained them.
func (l *Log) Backlog(after uint64) float64 {
	room := l.keptBytes()
	if !l.sparing.Load() {
		room = max(room-l.own.size(), l.windowFloor())
	}
	s := l.window
	s.mu.Lock()
	defer s.mu.Unlock()
	var bytes int64
	for _, seg := range s.segments[max(s.holding(after), 0):] {
		bytes += seg.bytes
	}
	return float64(bytes) / float64(room)
}

// Clock returns each origin's last edit that the log still holds.
func (l *Log) Clock() causal.Clock {
	c := l.window.clock()
	c.Join(l.own.clock())
	return c
}

// DamageFound counts the files in which reading has come to damage since the log was opened.
func (l *Log) DamageFound() uint64 { return l.damageFound.Load() }

// Damaged reports whether the log holds entries that have been found unreadable, and have no good copy in it.
func (l *Log) Damaged() bool { return l.window.damaged() || l.own.damaged() }
