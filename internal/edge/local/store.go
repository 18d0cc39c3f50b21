// Package local is an edge's own disk: what its keys mean, and the one place where its state changes.
//
// Every change is a [Tx], made within [Store.Update]. A Tx takes the outbox through its steps, and stores their
// effects in the same batch as the rest, so the state in memory is always that of the tree at one position.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/edge/db"
	"depotledger.example/depot/internal/edge/view/overlay"
	"depotledger.example/depot/internal/signal"
	"depotledger.example/depot/internal/storage/disk"
	"depotledger.example/depot/internal/storage/lsm"
	"depotledger.example/depot/internal/timegap"
)

// Options says whose a store is, and how it behaves. Every field must be set.
type Options struct {
	Folder
	Owner

	MemtableBytes int64
	LogLimit      int64 // also bounds the spares
	// AcceptStaleData has the edge answer from a folder that is a copy, without first catching up.
	AcceptStaleData bool
	Logger          *slog.Logger
	Random          func() uint64
	Gaps            *timegap.Watch
}

// A Store is safe for concurrent use.
type Store struct {
	Options
	DB *db.DB
	// Tables reads the tree as it is now. It agrees with State only within Update or DB.View.
	Tables Tables
	// Committed is sent whenever a new state has been published.
	Committed signal.Broadcast

	CaughtUp    atomic.Bool // some pull has had a commit
	Cramped     atomic.Bool // a pull has lacked room since the last round of maintenance
	Cut         atomic.Bool // a document may have lost a field since then
	DamageFound atomic.Uint64

	ctx   context.Context // ends when the edge closes
	lock  io.Closer
	state atomic.Pointer[State]
	grant atomic.Pointer[Grant] // changes only within Update
	clock causal.Clock          // the view's
	// touched has, for each slot of keys, the last position that changed one. A read waits for the log only that far.
	touched      [4096]atomic.Uint64
	pendingBytes atomic.Int64 // written since nothing was last pending

	// These need Update.
	gapsAtRun timegap.Gaps
	runBegun  bool // by this process

	lastRunBegan uint64      // as the disk had it at the start
	heeded       atomic.Bool // a session has shown that the disk was restored
}

// Open opens or makes an edge's data folder, and begins a run. The store's own work ends with ctx.
func Open(ctx context.Context, opts Options, grant *Grant) (_ *Store, err error) {
	s := &Store{Options: opts, ctx: ctx}
	s.grant.Store(grant)
	s.state.Store(new(State))
	if s.lock, err = opts.claim(opts.Owner); err != nil {
		return nil, err
	}
	storage := opts.storage(opts.LogLimit, opts.MemtableBytes)
	storage.Counted = lsm.Range{From: receiptTable.All().From, To: pushClockTable.All().To} // the outbox
	storage.Tree.Expired, storage.Tree.OnDamage = s.retryExpired, s.noteDamage
	if s.DB, err = db.Open(storage); err != nil {
		return nil, errors.Join(err, s.lock.Close())
	}
	s.Tables = Tables{s.DB.Tree}
	if err := s.start(); err != nil {
		return nil, errors.Join(fmt.Errorf("read the edge's state: %w", err), s.Close())
	}
	return s, nil
}

func (f Folder) storage(logLimit, memtableBytes int64) db.Options {
	return db.Options{
		FS: f.FS, Dir: f.Dir, LogLimit: logLimit, KeptBelow: OverlayTable.All().From, Refilled: outboxRefilled,
		Tree: lsm.Options{MemtableBytes: memtableBytes, Fences: fences, MergeOperator: FoldChanges},
	}
}

// FoldChanges is the tree's merge operator.
func FoldChanges(b []byte, changes [][]byte, whole bool) ([]byte, error) {
	b, err := overlay.Fold(b, changes, whole)
	if err != nil {
		return b, fmt.Errorf("%w: %w", disk.ErrDamaged, err)
	}
	return b, nil
}

func (s *Store) noteDamage(err error) {
	s.DamageFound.Add(1)
	s.Logger.Error("stored data is damaged", "error", err)
}

// start loads the state, and begins a run. On a full disk that is left to the first update, so the edge still reads
// and pushes.
func (s *Store) start() error {
	st, clock, err := loadState(s.DB)
	recovered, recoveredErr := s.DB.Tree.Get(recoveredKey)
	if err = cmp.Or(err, recoveredErr); err != nil {
		return err
	}
	if s.clock = clock; (recovered != nil || s.DB.Loss() != db.NoLoss) && st.Parent != 0 {
		s.Logger.Error("the data folder was damaged, so records are refused until a parent has been reached")
		st.dropView()
	}
	if copied, err := s.isCopy(st); err != nil {
		return err
	} else if copied {
		s.Logger.Warn("the data folder is a copy, and may lack recent writes", "answering", s.AcceptStaleData)
		st.DistrustDisk()
	}
	st.Stale, st.Owner = st.Stale && !s.AcceptStaleData, s.Owner
	st.AcceptedStale = st.AcceptedStale || s.AcceptStaleData
	s.lastRunBegan = st.Began
	s.pendingBytes.Store(st.Outbox.Streams.OnlyPending().Bytes(s.Tables))
	s.state.Store(st)
	roomy, cancel := s.DB.Volume.UnlessFull(s.ctx)
	defer cancel()
	err = s.Change(roomy, func(tx *Tx) error {
		tx.Delete(recoveredKey)
		return nil
	})
	if err == nil {
		err = s.RenewMarker(roomy)
	}
	if errors.Is(err, db.ErrFull) || disk.NoSpace(err) || disk.NoSpace(context.Cause(roomy)) {
		return nil
	}
	return err
}

// LastAlive returns a time at which the disk's earlier runs are known to have been going.
func (s *Store) LastAlive() time.Time {
	return time.UnixMicro(max(int64(s.lastRunBegan), s.State().Cursor.Current.UnixMicro()))
}

// CloseWait bounds the wait for a last sync, which only saves asking a parent for the same changes again.
const CloseWait = 5 * time.Second

// Stop makes the disk durable if it soon can, and then ends every wait for it. Close must follow.
func (s *Store) Stop() {
	brief, cancel := context.WithTimeout(context.Background(), CloseWait)
	defer cancel()
	_ = s.RenewMarker(brief)
	_ = s.Sync(brief)
	s.DB.Interrupt()
}

// Close lets go of the folder. Nothing may be using the store.
func (s *Store) Close() error { return errors.Join(s.DB.Close(), s.lock.Close()) }

// State returns the latest state, which must not be changed.
func (s *Store) State() *State { return s.state.Load() }

// Clock returns a copy of the view's clock. It needs Update, Peek or DB.View.
func (s *Store) Clock() causal.Clock { return s.clock.Clone() }

// Sync waits until every commit so far is durable.
func (s *Store) Sync(ctx context.Context) error { return s.DB.Sync(ctx, s.State().Position) }

// Touched returns a position that is no earlier than the last change of a key.
func (s *Store) Touched(key string) uint64 { return s.slot(key).Load() }

func (s *Store) slot(key string) *atomic.Uint64 {
	return &s.touched[xxhash.Sum64String(key)%uint64(len(s.touched))]
}

// peekWait bounds how long the status waits for the storage.
const peekWait = time.Second

// Peek calls read between two commits, unless the storage is stuck. The status must answer in every state.
func (s *Store) Peek(read func()) {
	ctx, cancel := context.WithTimeout(s.ctx, peekWait)
	defer cancel()
	_ = s.DB.View(ctx, func() error {
		read()
		return nil
	})
}

// A Moment is the state and the tree at one position.
type Moment struct {
	*State
	Tables Tables
	db.Snapshot
}

// Pin returns the present moment, which must be closed. It waits while the overlays are being rebuilt.
func (s *Store) Pin(ctx context.Context) (m Moment, _ error) {
	err := s.Committed.Until(ctx, func() (pinned bool, _ error) {
		err := s.DB.View(ctx, func() error {
			if m.State = s.State(); !m.Rebuilding {
				m.Snapshot, pinned = s.DB.Snapshot(), true
				m.Tables = Tables{m.Snapshot}
			}
			return nil
		})
		return pinned, err
	})
	return m, err
}
