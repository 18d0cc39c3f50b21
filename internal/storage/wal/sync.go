package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/signal"
)

// Sync waits until the entries up to position are on the disk. Callers that
// wait at the same time share one sync.
func (l *Log) Sync(ctx context.Context, position uint64) error { return l.sync(ctx, position, false) }

// BeginSync is Sync without the wait.
func (l *Log) BeginSync(position uint64) { _, _ = l.wantSync(position, false) }

// SyncSave is Sync for a client's write. Where those are many, it may wait up to saveWait for others to share its sync.
func (l *Log) SyncSave(ctx context.Context, position uint64) error {
	return l.sync(ctx, position, true)
}

func (l *Log) sync(ctx context.Context, position uint64, save bool) error {
	for {
		ended, err := l.wantSync(position, save)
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
func (l *Log) Hung() bool { return l.HungFor(time.Second) }

// HungFor reports whether a sync has gone on for longer than d.
func (l *Log) HungFor(d time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.syncing > l.synced && l.err == nil && time.Since(l.syncBegan) > d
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
func (l *Log) wantSync(position uint64, save bool) (ended <-chan struct{}, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.synced >= position:
		return nil, nil
	case l.err != nil:
		return nil, l.err
	case save:
		l.saves.note(time.Now(), position, l.synced, l.syncing)
	case l.syncing < position:
		l.toHurry.Send()
	}
	if l.syncing >= position {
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
	const longSync, afterLongSync = 200 * time.Millisecond, 15 * time.Millisecond
	l.mu.Lock()
	heldUntil := l.saves.heldUntil
	l.mu.Unlock()
	l.toHurry.Await(context.Background(), time.Until(heldUntil))

	began := time.Now()
	l.mu.Lock()
	callers, entries := l.syncCallers, l.head-l.synced
	if l.syncCallers = 0; callers > 0 {
		l.saves.count(began, int(entries), callers)
	}
	for _, served := range [...]signal.Nudge{l.toHurry, l.toWrite} { // by this write
		select {
		case <-served:
		default:
		}
	}
	l.mu.Unlock()
	if err := l.write(); err != nil {
		return err
	}
	var wait time.Duration
	if callers >= crowd {
		wait = crowdWait
	}
	if callers > 0 && entries >= uint64(streamEntries*callers) {
		wait = max(wait, l.opts.Budget.Gather())
		// A watch that this sync has freed reads again at once. If the next had begun, it would wait for two.
		if took := time.Since(began); took >= longSync {
			wait = max(wait, took+afterLongSync)
		}
	}
	time.Sleep(wait - time.Since(began))
	return nil
}

// write puts the unwritten entries in the streams, and syncs those if anyone waits.
func (l *Log) write() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	joined := joinedEntries.Get().(*[]Entry)
	defer func() {
		clear(*joined)
		*joined = (*joined)[:0]
		joinedEntries.Put(joined)
	}()

	l.mu.Lock()
	head, bytes, sync, err := l.head, l.unwritten, l.syncWanted > l.synced, l.err
	entries, unsynced := l.tail.allFrom(l.written+1, joined), l.synced+1
	if sync {
		l.syncing, l.syncBegan = head, time.Now()
		l.thisSync, l.nextSync = l.nextSync, l.thisSync
	}
	l.mu.Unlock()
	if err != nil {
		return err
	}
	if l.opts.BeforeWrite != nil {
		if err := l.opts.BeforeWrite(entries); err != nil {
			return err
		}
	}
	rest := entries
	for i := slices.IndexFunc(rest, isBinding); i >= 0; i = slices.IndexFunc(rest, isBinding) {
		if err := l.writeGroup(rest[:i], unsynced, true); err != nil {
			return err
		}
		if err := l.writeGroup(rest[i:i+1], rest[i].Position, true); err != nil {
			return err
		}
		rest, unsynced = rest[i+1:], rest[i].Position+1
	}
	if err := l.writeGroup(rest, unsynced, sync); err != nil {
		return err
	}

	l.mu.Lock()
	l.written, l.unwritten = head, l.unwritten-bytes
	l.withdrawPromises()
	if sync {
		l.synced = head
		l.firstUnsynced.Clear()
		l.thisSync.Send()
	} else {
		noteFirst(&l.firstUnsynced, entries)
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

// joinedEntries has room for those of one write, so that each need not leave a copy of them as garbage.
var joinedEntries = sync.Pool{New: func() any { return new([]Entry) }}

func isBinding(e Entry) bool { return e.Binding }

// writeGroup writes entries to the window, and the own ones among them to the own stream too.
// unsynced is the first position that has yet to be synced.
//
// An entry enters the own stream only once the window has synced every earlier entry that has no second copy.
// So a crash never leaves an own copy beyond a gap, and a start that finds one knows that the window is damaged.
// The streams are synced at the same time unless such an entry is in the way. A slow disk then syncs the sidecar in the own stream's place.
func (l *Log) writeGroup(entries []Entry, unsynced uint64, sync bool) error {
	var own []Entry
	windowFirst := false
	for i := range entries {
		if entries[i].twin == 0 {
			l.singleUnsynced = true
		} else {
			own, windowFirst = append(own, entries[i].mirrored()), l.singleUnsynced
		}
	}
	if len(entries) > 0 {
		// The own stream's new file cuts off what a crash tore, whose positions are about to be used again.
		if err := l.own.awaitFile(); err != nil {
			return fmt.Errorf("write the log: %w", err)
		}
		if len(own) > 0 && !entries[0].Binding || l.witness.pending.Load() {
			l.witness.announce(positions{max(unsynced, l.witness.last.next), entries[len(entries)-1].Position})
		}
	}
	if len(own) > 0 {
		l.lastOwn = own[len(own)-1].Last()
	}
	inSidecar := windowFirst && sync && l.mayUseSidecar()
	err := l.window.append(entries)
	if err != nil {
		return fmt.Errorf("write the log: %w", err)
	} else if inSidecar {
		inSidecar, err = l.syncWithSidecar(entries)
	} else if windowFirst {
		err = l.syncWindow()
	}
	if err != nil {
		return fmt.Errorf("sync the log: %w", err)
	} else if err := l.own.append(own); err != nil {
		return fmt.Errorf("write the log: %w", err)
	} else if !sync && !l.window.full && !l.own.full {
		return nil
	}
	if !inSidecar {
		if err := l.syncStreams(); err != nil {
			return fmt.Errorf("sync the log: %w", err)
		}
	}
	if err := l.witness.note(l.window.last(), l.own.last().next, l.lastOwn); err != nil { // before anything is acknowledged
		return fmt.Errorf("note that the log is synced: %w", err)
	}
	return nil
}

// syncStreams syncs both at once, so that the file system can commit them together.
func (l *Log) syncStreams() error {
	if !l.own.dirty() {
		return l.syncWindow()
	} else if !l.window.dirty() {
		return errors.Join(l.syncWindow(), l.own.sync())
	}
	own := make(chan error, 1)
	go func() { own <- l.own.sync() }()
	return errors.Join(l.syncWindow(), <-own)
}

func (l *Log) syncWindow() error {
	l.singleUnsynced = false // a failure stops the log
	if !l.window.dirty() {
		return nil
	}
	began := time.Now()
	err := l.window.sync()
	l.sidecar.noteSync(time.Since(began))
	return err
}

// LeaveOutUnsynced lowers a clock, which covers every entry, to what is on the disk.
func (l *Log) LeaveOutUnsynced(c causal.Clock) {
	l.mu.Lock()
	defer l.mu.Unlock()
	var firstUnwritten causal.Table[uint64]
	noteFirst(&firstUnwritten, l.tail.allFrom(l.written+1, new([]Entry)))
	leaveOut(c, l.firstUnsynced)
	leaveOut(c, firstUnwritten)
}

// LeaveOutUnproven lowers a clock, if the log was opened read-only, by the entries that nothing shows to have been synced.
// They may be in the system's memory alone, and such a log cannot make sure of them.
func (l *Log) LeaveOutUnproven(c causal.Clock) { leaveOut(c, l.firstUnproven) }

// findUnproven is for a log that is opened read-only. Entries that the witness calls pending count as not synced, so that the own ones do not leave (R5).
// That ends after HoldFor, since the system may have written that word to the disk, and a power cut taken the next.
func (l *Log) findUnproven(ctx context.Context, w witness) (err error) {
	if l.firstUnproven, err = l.firstFrom(max(l.opts.First, w.next)); err != nil || l.opts.HoldFor == 0 {
		return err
	}
	pending := w.pendingAt(l.head)
	if pending < l.opts.First { // none, or the store shows that the witness is out of date
		return nil
	}
	l.synced = pending - 1
	if l.firstUnsynced, err = l.firstFrom(pending); err != nil {
		return err
	}
	l.workers.Go(func() {
		if signal.Sleep(ctx, l.opts.HoldFor) {
			l.mu.Lock()
			l.synced, l.firstUnsynced = l.head, causal.Table[uint64]{}
			l.mu.Unlock()
			l.progressed.Send()
		}
	})
	return nil
}

// HoldsBack reports whether the log was opened read-only, and still counts pending entries as not synced.
func (l *Log) HoldsBack() bool { return l.opts.ReadOnly && l.Synced() < l.Head() }

// firstFrom returns each origin's first counter from a position on.
func (l *Log) firstFrom(position uint64) (first causal.Table[uint64], _ error) {
	for c := l.From(position); ; {
		entries, err := c.Next()
		if errors.Is(err, ErrDropped) || err == nil && len(entries) == 0 { // the first is damage, which a replay reports
			return first, nil
		} else if err != nil {
			return first, err
		}
		noteFirst(&first, entries)
	}
}

// leaveOut lowers a clock to below some counters.
func leaveOut(c causal.Clock, first causal.Table[uint64]) {
	for origin, counter := range first.All {
		if c[origin] = min(c[origin], counter-1); c[origin] == 0 {
			delete(c, origin)
		}
	}
}

func noteFirst(first *causal.Table[uint64], entries []Entry) {
	for i := range entries {
		if e := &entries[i]; !e.Hole() && first.Get(e.First.Origin) == 0 {
			*first.At(e.First.Origin) = e.First.Counter
		}
	}
}
