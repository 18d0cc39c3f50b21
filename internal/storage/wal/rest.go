package wal

import (
	"context"
	"time"
)

// A disk whose syncs are slow has a queue, and syncing again at once keeps it
// full. So after a slow sync the log rests, for all but those who cannot wait.
// See journal/syncs-on-a-busy-disk.md.
const (
	// syncQuick is how long a sync may take on a disk with time to spare.
	syncQuick = 5 * time.Millisecond
	// restFactor turns the time beyond that into rest.
	restFactor = 6
	restMax    = 600 * time.Millisecond
)

// A rest says when the disk should next be asked for a sync that can wait.
type rest struct {
	syncTime time.Duration // a running mean
	began    time.Time     // with the last sync
}

func (r *rest) left(least time.Duration) time.Duration {
	return time.Until(r.began.Add(max(least, min(restFactor*(r.syncTime-syncQuick), restMax))))
}

func (r *rest) note(took time.Duration) {
	const samples = 8
	r.syncTime += (min(took, restMax) - r.syncTime) / samples
}

// SyncSoon is Sync for a caller that no edit waits for. On a slow disk it first
// waits a little, to share the sync of somebody else. On any, it begins none
// sooner than gap after the last.
func (l *Log) SyncSoon(ctx context.Context, position uint64, gap time.Duration) error {
	for {
		progressed := l.progressed.Next()
		l.mu.Lock()
		wait, settled := l.rest.left(gap), max(l.synced, l.syncing) >= position || l.err != nil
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
