package engine

import (
	"context"
	"errors"
	"time"

	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
)

// Enter must succeed before the store is used, and be followed by leave.
func (eng *Engine) Enter() error {
	eng.mu.Lock()
	defer eng.mu.Unlock()
	if eng.closed {
		return errors.Join(ErrClosed, eng.Failure()) // which may be why it was closed
	}
	eng.users.Add(1)
	return nil
}

// Leave undoes Enter.
func (eng *Engine) Leave() { eng.users.Done() }

// A writeLock is held to change the records. It is a channel so that waiting for it can be given up.
type writeLock struct {
	eng  *Engine
	held chan struct{}
	// nextWriter is held by the one local write that is waiting for the lock.
	nextWriter signal.Mutex
	// stalled says that the log has had no room since a reservation waited for stallAfter. The lock guards it.
	stalled bool
}

const (
	// The disk has stalled once a reservation has waited for stallAfter.
	stallAfter = 50 * time.Millisecond
	// An edit that is under liveAge old is of the live stream, and not of a backlog.
	liveAge = 5 * time.Second
)

// LockToWrite is Lock for a local write, which first waits behind the other local writes. In one queue with
// hundreds of them, a link would deliver only one frame for all their turns, and the member would fall ever further behind.
func (l *writeLock) LockToWrite(ctx context.Context) error {
	if l.nextWriter.LockContext(ctx) != nil {
		return l.eng.Explain(ctx.Err())
	}
	defer l.nextWriter.Unlock()
	return l.Lock(ctx)
}

// Lock waits for the right to change the records, which Unlock gives back.
func (l *writeLock) Lock(ctx context.Context) error {
	eng := l.eng
	if err := eng.Enter(); err != nil {
		return err
	}
	select {
	case l.held <- struct{}{}:
		if l.awaitRoom(ctx) {
			return nil
		}
		<-l.held
	case <-ctx.Done():
	case <-eng.ctx.Done():
	}
	eng.Leave()
	return eng.Explain(ctx.Err())
}

// awaitRoom waits out the store's write stall, and reports whether it can go on. A full disk would
// stall it for good, and is no reason to wait: edits are then refused, and the rest is small.
func (l *writeLock) awaitRoom(ctx context.Context) bool {
	eng := l.eng
	for eng.ctx.Err() == nil {
		eased, stalled := eng.store.WriteStall()
		if !stalled || eng.volume.Waiting() {
			return true
		}
		roomy, cancel := eng.volume.UnlessFull(eng.ctx)
		select {
		case <-eased:
		case <-roomy.Done():
		case <-ctx.Done():
		}
		if cancel(); ctx.Err() != nil {
			return false
		}
	}
	return false
}

// reserve is wal.Log.Reserve, but gives up on a full disk: its caller has the write lock, and may be the reader of a link.
//
// Live edits do not wait for a disk that has stalled. A backlog does, or on a slow disk it would keep seconds of
// writing ahead of every save.
func (l *writeLock) reserve(ctx context.Context, size int, live bool) error {
	eng := l.eng
	if fits, err := eng.log.TryReserve(size); fits || err != nil {
		l.stalled = false
		return err
	}
	if live && !l.stalled {
		briefly, cancel := context.WithTimeout(ctx, stallAfter)
		defer cancel()
		if eng.log.Reserve(briefly, size) == nil {
			return nil
		}
		l.stalled = ctx.Err() == nil
	}
	if live && l.stalled && !eng.volume.Waiting() && eng.log.Overdraw(size) {
		return nil
	}
	roomy, cancel := eng.volume.UnlessFull(ctx)
	defer cancel()
	err := eng.log.Reserve(roomy, size)
	if err != nil && disk.NoSpace(context.Cause(roomy)) {
		return ErrDiskFull
	}
	return err
}

// reserveOwn is reserve for a client's write, which unlike a peer's edit may never come again.
// So a large one that does not fit must leave no claim on the disk, or it would keep out the small ones that do.
func (l *writeLock) reserveOwn(ctx context.Context, size int) error {
	const footprint = 3 // the log sets aside half as much again, for each of two copies
	if size < groupBytesMax {
		return l.reserve(ctx, size, true)
	} else if footprint*int64(size) > l.eng.volume.Room() {
		return ErrDiskFull
	}
	err := l.reserve(ctx, size, false)
	if err != nil { // as under a quota, which the free space does not show
		_, _ = l.eng.log.TryReserve(0) // the log seeks room only for the last reservation
	}
	return err
}

// Barrier waits for whoever holds the lock now. An edit raises the clock before it changes
// the store, so only after this does the store hold all that the clock covered.
func (eng *Engine) Barrier(ctx context.Context) error {
	err := eng.lock.Lock(ctx)
	if err == nil {
		eng.lock.Unlock()
	}
	return err
}

func (l *writeLock) Unlock() {
	<-l.held
	l.eng.Leave()
}
