package wal

import (
	"context"
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
)

// dropRest follows each slice of dropping segments. Removing one takes the core and the disk for some milliseconds,
// and a flush, or a member's return, makes dozens needless at once.
const dropRest = 25 * budget.Slice

// limited returns the bytes that count against the limit.
func (l *Log) limited() int64 {
	if l.sparing.Load() {
		return l.window.size()
	}
	return l.Size()
}

// overLimit reports whether entries must go whether or not they are stable. It
// is true well before Reserve has to wait.
func (l *Log) overLimit(roomWanted int64) bool {
	return l.limited()+roomWanted > l.keptBytes()
}

func (l *Log) keptBytes() int64 { return l.opts.Limit - 4*l.window.segmentBytes }

// windowFloor is what own edits must leave to the window. The store is flushed each time that the window
// rolls over, so a small log keeps a larger share for it: up to half of what overLimit allows.
func (l *Log) windowFloor() int64 {
	const fairBytes = 8 << 10
	return max(l.opts.Limit/8, min(l.opts.Limit/8*3, fairBytes))
}

// Trim lets the log drop what stable covers, once the store holds it durably
// (R10). With flush set, it makes the store do so now. The log keeps stable.
func (l *Log) Trim(stable causal.Clock, flush bool) {
	l.mu.Lock()
	l.stable, l.flushToTrim = stable, flush
	l.mu.Unlock()
	l.toShed.Send()
}

// KeepAfter makes the log keep the entries after position, though they are stable, while it has room.
func (l *Log) KeepAfter(position uint64) { l.keepAfter.Store(position) }

// KeepOwn has the log ask before it drops own edits that are stable, and gives the last of them. While keeps says yes
// they stay, unless the log is at its limit and they take over half of that.
func (l *Log) KeepOwn(keeps func(last causal.Clock) bool) { l.keepsOwn.Store(&keeps) }

func (l *Log) keeps(own segment, overLimit bool) bool {
	keeps := l.keepsOwn.Load()
	return keeps != nil && !(overLimit && l.own.size() > l.opts.Limit/2) && (*keeps)(own.clock())
}

// shed repairs damaged segments, and drops those that are stable, or that the limit has no room for.
func (l *Log) shed() error {
	l.witness.settle()
	if l.flushWanted.Swap(false) { // the store's memory may have all that is left of some entries
		if _, err := l.opts.Stored(true); err != nil {
			return fmt.Errorf("flush the store after damage to the log: %w", err)
		}
	}
	if err := l.repair(); err != nil && !wanting(err) && !errors.Is(err, disk.ErrReadsFail) { // or the next round does
		return fmt.Errorf("repair the log: %w", err)
	}
	if err := l.retireSidecar(sidecarLife); err != nil {
		return fmt.Errorf("sync the log: %w", err)
	}
	for task := new(budget.Task); ; {
		if task.Due() {
			l.restFromDrops(task)
		}
		dropped, err := l.shedSegment()
		if errors.Is(err, disk.ErrReadsFail) { // the segment stays for now
			time.AfterFunc(time.Second, l.toShed.Send)
			return nil
		} else if err != nil {
			return fmt.Errorf("drop old log entries: %w", err)
		}
		if !dropped {
			return nil
		}
		l.progressed.Send()
	}
}

// restFromDrops rests for dropRest, but only while the log is within its limit: past that, writers soon wait for the next drop.
func (l *Log) restFromDrops(task *budget.Task) {
	task.Rest(context.Background(), 0)
	for end := time.Now().Add(dropRest); time.Now().Before(end); task.Rest(context.Background(), budget.Slice) {
		l.mu.Lock()
		overLimit := l.overLimit(l.roomWanted)
		if l.mu.Unlock(); overLimit {
			return
		}
	}
}

// shedSegment drops the one segment that is least needed, if any should go.
func (l *Log) shedSegment() (dropped bool, err error) {
	own, ownSealed := l.own.oldest()
	if l.sparing.Load() && !l.spares(own) {
		l.sparing.Store(false)
	}
	l.mu.Lock()
	stable, flush, overLimit, err := l.stable, l.flushToTrim, l.overLimit(l.roomWanted), l.err
	l.mu.Unlock()
	if err != nil {
		return false, err
	}
	if !own.empty() && own.coveredBy(stable) && !l.spares(own) && !l.keeps(own, overLimit) {
		if dropped, err := l.drop(l.own, own, ownSealed, overLimit); dropped || err != nil {
			return dropped, err
		}
	}
	oldest, sealed := l.window.oldest()
	switch {
	case !oldest.empty() && oldest.coveredBy(stable) && (overLimit || (sealed || flush) && oldest.next-1 <= l.keepAfter.Load()):
		return l.drop(l.window, oldest, sealed, flush || overLimit)
	case !overLimit:
		return false, nil
	case !own.empty() && !l.sparing.Load() && (l.window.size() <= l.windowFloor() || l.own.size() > l.opts.Limit):
		// Own edits go last, but a smaller window would flush the store too often.
		if l.spares(own) {
			l.sparing.Store(true)
			return true, nil
		}
		return l.drop(l.own, own, ownSealed, true)
	case !oldest.empty():
		return l.drop(l.window, oldest, sealed, true)
	}
	return false, nil
}

// spares reports whether the caller wants a segment of own edits kept.
func (l *Log) spares(own segment) bool {
	return !own.empty() && l.opts.Spare != nil && l.opts.Spare(own.clock())
}

// Relieve drops the own edits that are past the limit and no longer spared. The log does that by itself too,
// but on a full disk it may be waiting for the very room that this makes. This writes nothing.
func (l *Log) Relieve() error {
	for {
		oldest, _ := l.own.oldest()
		if l.own.hasOneFile() || l.Size() <= l.opts.Limit || l.spares(oldest) {
			return nil
		}
		if stored, err := l.opts.Stored(false); err != nil || stored < oldest.lastTwin {
			return err
		}
		if err := l.dropIfOldest(l.own, oldest); err != nil {
			return fmt.Errorf("drop old log entries: %w", err)
		}
		l.progressed.Send() // Reserve may be waiting for an empty log
	}
}

// drop drops a stream's oldest segment, if the store durably holds its edits. With flush, it has the store do so.
// A segment that is still being written is only sealed: it may have grown, so the caller must look at it again.
func (l *Log) drop(s *stream, oldest segment, sealed, flush bool) (changed bool, err error) {
	last := oldest.next - 1
	if s == l.own {
		last = oldest.lastTwin
	}
	stored, err := l.opts.Stored(false)
	if err == nil && flush && stored < last {
		stored, err = l.opts.Stored(true)
	}
	if err != nil || stored < last {
		return false, err
	}
	if !sealed || s.hasOneFile() {
		return true, disk.Patiently(l.opts.FS, func() error { return l.roll(s) })
	}
	return true, l.dropIfOldest(s, oldest)
}

// dropIfOldest drops a sealed segment, unless it has just gone.
func (l *Log) dropIfOldest(s *stream, seg segment) error {
	l.reshaping.Lock()
	defer l.reshaping.Unlock()
	if s.first() != seg.first {
		return nil
	}
	l.noteDropped(s, seg.spans)
	defer l.forgetDirectory(seg.salt)
	return s.dropOldest()
}

// roll is stream.roll for a goroutine that is not the writer.
func (l *Log) roll(s *stream) error { return l.betweenWrites(s.roll) }

// betweenWrites makes a change in the writer's place. Its failure stops the log.
func (l *Log) betweenWrites(change func() error) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	err := l.err
	l.mu.Unlock()
	if err == nil {
		err = change()
	}
	if err != nil && !errors.Is(err, errRollPutOff) && l.halt(err) { // before the writer can touch the file again
		l.opts.OnFailure(err)
	}
	return err
}
