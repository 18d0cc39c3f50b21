package engine

import (
	"context"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/storage/store"
	"depotledger.example/depot/internal/storage/vfs"
)

// Store is what other packages may do with the store. Nothing here changes what a record holds.
// The methods are those of [store.Store].
type Store interface {
	Read(key string) (store.Record, error)
	ReadToRewrite(key string) (store.Record, error)
	Get(key string) (causal.Record, error)
	Records(from string) *store.Records
	SoundRecords(from string) *store.Records
	RecordsAtFrontier(from string) (*store.Records, *causal.Frontier)
	Tap(key string) *store.Tap
	Moment() *store.Moment
	MomentAtFrontier() (*store.Moment, *causal.Frontier)
	Progress() store.Progress
	Holes() store.Holes
	Entries() uint64
	Size() int64

	Queue(after, upTo causal.Clock, limit int) ([]store.Queued, error)
	CountQueue(from string, limit int, yield func()) (n, read int, next string, err error)
	Retirements() *causal.Retirements
	Retiring() causal.Clock
	Roster() ([]byte, error)
	RosterLost() (bool, error)
	Conflicts() store.ConflictTable

	Checkpoint(ctx context.Context, files vfs.FS, dir string) error
	Flush(ctx context.Context) error
	Compact(ctx context.Context) error
	Rewrite(ctx context.Context, key string, respell store.Respell) (next string, _ error)
	FreeRoom()
}

// Store may be used inside View, in a task that Go runs, or between Enter and Leave.
func (eng *Engine) Store() Store { return eng.store }

// Tables are the store's tables that other packages derive from the records. The methods are those of [store.Batch].
type Tables interface {
	ListConflict(key string, listed bool)
	SetConflictsExact(position uint64)
	SetConflictCheckpoint(checkpoint []byte)

	SaveRoster(values []byte)
	RosterRestored()
	SetRosterDigest(digest uint64)
}

// UpdateTables calls update between two edits, and then commits what it wrote. Every writer waits for it, so it must be brief.
func (eng *Engine) UpdateTables(ctx context.Context, update func(Tables)) error {
	return eng.update(ctx, func(b *store.Batch) { update(b) })
}

// update takes the write lock, and commits a batch that has no log entry.
func (eng *Engine) update(ctx context.Context, fill func(*store.Batch)) error {
	if err := eng.lock.Lock(ctx); err != nil {
		return err
	}
	defer eng.lock.Unlock()
	eng.commitUnlogged(fill)
	return nil
}

// commitUnlogged is update for a caller that has the write lock.
func (eng *Engine) commitUnlogged(fill func(*store.Batch)) {
	b := eng.store.NewBatch()
	fill(b)
	b.Commit(0)
}

// warnOfInstall returns what fills a batch for Hooks.Installing.
func (eng *Engine) warnOfInstall(repair bool) func(*store.Batch) {
	return func(b *store.Batch) {
		if eng.hooks.Installing != nil {
			eng.hooks.Installing(b, repair)
		}
	}
}
