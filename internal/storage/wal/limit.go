package wal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"depotledger.example/depot/internal/budget"
	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/disk"
)

// Reserve waits until entries of the given size can be appended within the
// log's bounds on memory and disk. What is larger than the whole limit is let
// into an empty log.
func (l *Log) Reserve(ctx context.Context, size int) error {
	return l.progressed.Until(ctx, func() (bool, error) { return l.TryReserve(size) })
}

// TryReserve is Reserve without the wait.
func (l *Log) TryReserve(size int) (bool, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	used := l.limited() + l.unwritten
	// Two segments are left for own edits on their way out of the window.
	fits := used == 0 || used+int64(size) <= l.opts.Limit-2*l.window.segmentBytes
	if fits && l.unwritten < unwrittenBytesMax {
		l.roomWanted = 0
		return true, l.err
	}
	l.roomWanted = int64(size)
	l.toShed.Send()
	if l.unwritten > 0 { // an idle write would only wake this again
		l.toWrite.Send()
	}
	return false, l.err
}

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
	return l.limited()+roomWanted > l.opts.Limit-4*l.window.segmentBytes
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

// shed drops the segments that are stable, or that the limit has no room for.
func (l *Log) shed() error {
	l.witness.settle()
	if l.flushWanted.Swap(false) { // the store's memory may have all that is left of some entries
		if _, err := l.opts.Stored(true); err != nil {
			return fmt.Errorf("flush the store after damage to the log: %w", err)
		}
	}
	for task := new(budget.Task); ; task.Yield(context.Background()) {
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

func anyMember(causal.MemberID) bool { return true }

// shedSegment drops the one segment that is least needed, if any should go.
func (l *Log) shedSegment() (dropped bool, err error) {
	kept, _ := l.kept.oldest()
	if l.sparing.Load() && !l.spares(kept) {
		l.sparing.Store(false)
	}
	l.mu.Lock()
	stable, flush, overLimit, err := l.stable, l.flushToTrim, l.overLimit(l.roomWanted), l.err
	l.mu.Unlock()
	if err != nil {
		return false, err
	}
	oldest, sealed := l.window.oldest()
	switch {
	case !kept.empty() && !kept.beyond(stable, anyMember):
		return true, l.dropKept(kept)
	case !oldest.empty() && !oldest.beyond(stable, anyMember) && (overLimit || (sealed || flush) && oldest.next-1 <= l.keepAfter.Load()):
		return l.dropFromWindow(stable, flush || overLimit)
	case !overLimit:
		return false, nil
	case !kept.empty() && !l.sparing.Load() && (l.window.size() <= l.opts.Limit/8 || l.kept.size() > l.opts.Limit):
		// Own edits go last, but a smaller window would flush the store too often.
		if l.spares(kept) {
			l.sparing.Store(true)
			return true, nil
		}
		return true, l.dropKept(kept)
	case !oldest.empty():
		return l.dropFromWindow(stable, true)
	}
	return false, nil
}

// spares reports whether the caller wants a segment of own edits kept past the limit.
func (l *Log) spares(own segment) bool {
	return !own.empty() && l.opts.Spare != nil && l.opts.Spare(own.clock(anyMember))
}

// Relieve drops the own edits that are past the limit and no longer spared. The log does that by itself too,
// but on a full disk it may be waiting for the very room that this makes. This writes nothing.
func (l *Log) Relieve() error {
	for {
		oldest, sealed := l.kept.oldest()
		if !sealed || l.Size() <= l.opts.Limit || l.spares(oldest) {
			return nil
		}
		if err := l.dropKept(oldest); err != nil {
			return fmt.Errorf("drop old log entries: %w", err)
		}
		l.progressed.Send() // Reserve may be waiting for an empty log
	}
}

// dropKept drops a segment of own edits, unless it has just gone. Only shed may give it one that is not sealed.
func (l *Log) dropKept(seg segment) error {
	if oldest, sealed := l.kept.oldest(); !sealed && oldest.first == seg.first {
		if err := l.kept.roll(); err != nil {
			return err
		}
	}
	l.droppingKept.Lock()
	defer l.droppingKept.Unlock()
	if oldest, _ := l.kept.oldest(); oldest.first != seg.first {
		return nil
	}
	return l.kept.dropOldest()
}

func (l *Log) dropFromWindow(stable causal.Clock, flush bool) (dropped bool, err error) {
	if l.window.hasOneFile() {
		return true, l.rollWindow() // and look again: it may have grown meanwhile
	}
	oldest, _ := l.window.oldest()
	stored, err := l.opts.Stored(false)
	if err == nil && flush && stored < oldest.next-1 {
		stored, err = l.opts.Stored(true)
	}
	if err != nil || stored < oldest.next-1 {
		return false, err
	}
	if oldest.beyond(stable, func(m causal.MemberID) bool { return m == l.opts.Member }) {
		if err := l.keepOwn(oldest, stable); err != nil {
			return false, err
		}
	}
	return true, l.window.dropOldest()
}

func (l *Log) rollWindow() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	err := l.err
	l.mu.Unlock()
	if err == nil {
		err = l.window.roll()
	}
	if err != nil && l.halt(err) { // before the writer can touch the file again
		l.opts.OnFailure(err)
	}
	return err
}

// keepOwn copies this member's unstable edits out of a segment of the window.
func (l *Log) keepOwn(seg segment, stable causal.Clock) error {
	var own []Entry
	var ownBytes int64
	r := reader{stream: l.window}
	var task budget.Task
	for position := seg.first; position < seg.next; task.Yield(context.Background()) {
		entries, err := r.read(position)
		if err != nil {
			return cmp.Or(l.kept.append(own), err) // keptClock has them
		}
		position += uint64(len(entries))
		for _, e := range entries {
			// keptClock skips what was copied just before a crash.
			if !e.Hole() && e.First.Origin.Member() == l.opts.Member && !stable.Covers(e.Last()) && !l.keptClock.Covers(e.Last()) {
				own = append(own, Entry{First: e.First, Edits: e.Edits, Prior: e.Prior, Batch: bytes.Clone(e.Batch)})
				ownBytes += e.size()
				l.keptClock.Raise(e.Last())
			}
		}
		if ownBytes >= chunkBytes || position >= seg.next {
			if err := l.kept.append(own); err != nil {
				return err
			}
			own, ownBytes = own[:0], 0
		}
	}
	return l.kept.sync()
}
