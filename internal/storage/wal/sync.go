package wal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

// Sync waits until the entries up to position are on the disk. Callers that
// wait at the same time share one sync.
func (l *Log) Sync(ctx context.Context, position uint64) error {
	for {
		ended, err := l.wantSync(position)
		if ended == nil {
			return err
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Hung reports whether a sync has gone on for over a second.
func (l *Log) Hung() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.syncing > l.synced && l.err == nil && time.Since(l.syncBegan) > time.Second
}

// SyncSoon is Sync for a caller that no edit waits for. It begins no sync sooner than
// gap after the last, and so shares somebody else's if it can.
func (l *Log) SyncSoon(ctx context.Context, position uint64, gap time.Duration) error {
	for {
		progressed := l.progressed.Next()
		l.mu.Lock()
		wait, settled := time.Until(l.syncBegan.Add(gap)), max(l.synced, l.syncing) >= position || l.err != nil
		l.mu.Unlock()
		if settled || wait <= 0 {
			return l.Sync(ctx, position)
		}
		select {
		case <-progressed:
		case <-time.After(wait):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// wantSync returns a channel that is closed when the sync that will cover position
// ends, so that no earlier one wakes the caller. It is nil if there is nothing to wait for.
func (l *Log) wantSync(position uint64) (ended <-chan struct{}, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.synced >= position:
		return nil, nil
	case l.err != nil:
		return nil, l.err
	case l.syncing >= position:
		return l.thisSync.Next(), nil
	}
	if position > l.syncWanted {
		l.syncWanted = position
		l.syncCallers++
		l.toWrite.Send()
	}
	return l.nextSync.Next(), nil
}

// writeAndGather writes, and then lets more callers gather for the next sync, since one costs
// as much CPU as several writes. It waits briefly if there were many for this one, and longer if
// other members' edits are filling the core. A lone writer on a quiet member never waits.
func (l *Log) writeAndGather() error {
	const crowd, crowdWait, streamEntries = 3, 2 * time.Millisecond, 8
	l.mu.Lock()
	callers, entries := l.syncCallers, l.head-l.synced
	l.syncCallers = 0
	l.mu.Unlock()
	began := time.Now()
	if err := l.write(); err != nil {
		return err
	}
	var wait time.Duration
	if callers >= crowd {
		wait = crowdWait
	}
	if callers > 0 && entries >= uint64(streamEntries*callers) {
		wait = max(wait, l.opts.Budget.Gather())
	}
	time.Sleep(wait - time.Since(began))
	return nil
}

// write puts the unwritten entries in the window, and syncs it if anyone waits.
func (l *Log) write() error {
	l.writing.Lock()
	defer l.writing.Unlock()

	l.mu.Lock()
	head, bytes, sync, err := l.head, l.unwritten, l.syncWanted > l.synced, l.err
	entries, unsynced := l.tail.allFrom(l.written+1), positions{l.synced + 1, head}
	if sync {
		l.syncing, l.syncBegan = head, time.Now()
		l.thisSync, l.nextSync = l.nextSync, l.thisSync
	}
	l.mu.Unlock()
	if err != nil {
		return err
	}
	if l.witness.pending.Load() || slices.ContainsFunc(entries, l.isOwn) {
		l.witness.announce(unsynced)
	}
	if err := l.window.append(entries); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	if sync {
		if err := l.window.sync(); err != nil {
			return fmt.Errorf("sync the log: %w", err)
		}
		if err := l.witness.note(l.window.last(), l.opts.Member); err != nil { // before anything is acknowledged
			return fmt.Errorf("note that the log is synced: %w", err)
		}
	}

	l.mu.Lock()
	l.written, l.unwritten = head, l.unwritten-bytes
	if sync {
		l.synced = head
		clear(l.firstUnsynced)
		l.thisSync.Send()
	} else {
		noteFirst(l.firstUnsynced, entries)
	}
	l.tail.shrink(l.opts.Memory, head)
	overLimit := l.overLimit(l.roomWanted)
	l.mu.Unlock()
	if overLimit {
		l.toShed.Send()
	}
	l.progressed.Send()
	return nil
}

func (l *Log) isOwn(e Entry) bool { return !e.Hole() && e.First.Origin.Member() == l.opts.Member }

// LeaveOutUnsynced lowers a clock, which covers every entry, to what is on the disk.
func (l *Log) LeaveOutUnsynced(c causal.Clock) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first := maps.Clone(l.firstUnsynced)
	noteFirst(first, l.tail.allFrom(l.written+1))
	leaveOut(c, first)
}

// LeaveOutUnproven lowers a clock, if the log was opened read-only, by the entries that nothing shows to have been synced.
// They may be in the system's memory alone, and such a log cannot make sure of them.
func (l *Log) LeaveOutUnproven(c causal.Clock) {
	if leaveOut(c, l.firstUnproven); l.opts.Unproven {
		clear(c)
	}
}

// findUnproven is for a log that is opened read-only. Entries that the witness calls pending count as not synced, so that the own ones do not leave (R5).
// That ends after HoldFor, since the system may have written that word to the disk, and a power cut taken the next.
func (l *Log) findUnproven(ctx context.Context, w witness) (err error) {
	if l.firstUnproven, err = l.firstFrom(max(l.opts.First, w.next)); err != nil || l.opts.HoldFor == 0 || l.opts.Unproven { // whose witness is of no disk
		return err
	}
	p := w.pending
	if p.first < l.opts.First || l.head < p.first || p.last < l.head { // a word that is out of date, or none
		return nil
	}
	for c := l.From(p.first); l.opts.Binding != nil; {
		entries, _ := c.Next() // they have just been read
		if len(entries) == 0 {
			break
		} else if slices.ContainsFunc(entries, func(e Entry) bool { return l.isOwn(e) && l.opts.Binding(e) }) {
			return nil
		}
	}
	l.synced = p.first - 1
	if l.firstUnsynced, err = l.firstFrom(p.first); err != nil {
		return err
	}
	l.workers.Go(func() {
		if signal.Sleep(ctx, l.opts.HoldFor) {
			l.mu.Lock()
			l.synced, l.firstUnsynced = l.head, nil
			l.mu.Unlock()
			l.progressed.Send()
		}
	})
	return nil
}

// HoldsBack reports whether the log was opened read-only, and still counts pending entries as not synced.
func (l *Log) HoldsBack() bool { return l.opts.ReadOnly && l.Synced() < l.Head() }

// firstFrom returns each origin's first counter from a position on.
func (l *Log) firstFrom(position uint64) (map[causal.Origin]uint64, error) {
	first := map[causal.Origin]uint64{}
	for c := l.From(position); ; {
		entries, err := c.Next()
		if errors.Is(err, ErrDropped) || err == nil && len(entries) == 0 { // the first is damage, which a replay reports
			return first, nil
		} else if err != nil {
			return nil, err
		}
		noteFirst(first, entries)
	}
}

// leaveOut lowers a clock to below some counters.
func leaveOut(c causal.Clock, first map[causal.Origin]uint64) {
	for origin, counter := range first {
		if c[origin] = min(c[origin], counter-1); c[origin] == 0 {
			delete(c, origin)
		}
	}
}

func noteFirst(first map[causal.Origin]uint64, entries []Entry) {
	for i := range entries {
		if e := &entries[i]; !e.Hole() && first[e.First.Origin] == 0 {
			first[e.First.Origin] = e.First.Counter
		}
	}
}
