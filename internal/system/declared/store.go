package declared

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"depotledger.example/depot/internal/causal"
	"depotledger.example/depot/internal/engine"
	"depotledger.example/depot/internal/kv"
	"depotledger.example/depot/internal/roster"
	"depotledger.example/depot/internal/signal"
)

const (
	// Prefix starts the key of each declaration in a Store. The kind, a slash and the name follow.
	Prefix = roster.PolicyPrefix

	// CountMax and BytesMax bound one kind, which every member and edge holds in memory.
	// Members that declare at once may pass them together, and all of those declarations hold.
	CountMax = 10_000
	BytesMax = 1 << 20
)

// Why a change is refused.
var (
	ErrNotDeclared = errors.New("nothing of that name is declared")
	ErrTooMany     = fmt.Errorf("a cluster may have at most %d declarations of one kind, of %d bytes in all; delete one first", CountMax, BytesMax)
)

// A Store reads and writes a replica's declarations of every Kind. It is safe for concurrent use.
type Store struct {
	eng      *engine.Engine
	db       *kv.DB
	changing signal.Mutex
	updating sync.Mutex             // is held to replace last
	last     atomic.Pointer[loaded] // nil before the first load

	loading signal.Mutex // guards saved
	saved   *loaded      // that the files have

	toKeep signal.Nudge     // is sent when news has been heard
	kept   atomic.Uint64    // the hearings that the files have, or have failed to take
	tried  signal.Broadcast // is sent when that may have risen
}

// loaded is what a load found, and what has been heard since.
type loaded struct {
	changes   uint64 // the engine's PolicyChanges from before the load began
	own       ledger
	damage    error        // if the records could not be read; the rest is then from an earlier load
	heard     *ledger      // nil unless own lacks some of it
	lost      causal.Clock // edits that were heard of, and have been given up
	forgotten causal.Clock // edits that an earlier run heard of, and had no room to keep
	hearings  uint64       // since the start
	heardAt   time.Time    // of the last

	merged   ledger    // of own and heard
	snapshot *Snapshot // of that
}

func (l *loaded) sound() bool { return l != nil && l.damage == nil }

// NewStore reads nothing yet.
func NewStore(eng *engine.Engine, db *kv.DB) *Store {
	return &Store{eng: eng, db: db, loading: signal.NewMutex(), changing: signal.NewMutex(), toKeep: signal.NewNudge()}
}

// Last returns the snapshot that was last read, or None, without waiting.
func (s *Store) Last() *Snapshot {
	if last := s.last.Load(); last != nil {
		return last.snapshot
	}
	return None
}

// Current returns a snapshot with every change that the replica has applied, whether by an edit, a state delta or a repair, or has heard of.
// It returns the same pointer until a declaration changes. With an error it returns Last.
func (s *Store) Current(ctx context.Context) (*Snapshot, error) {
	wanted, last := s.eng.PolicyChanges(), s.last.Load()
	if last == nil || last.changes < wanted {
		if err := s.lockAndRefresh(ctx, wanted); err != nil {
			return s.Last(), err
		}
		last = s.last.Load()
	}
	if s.kept.Load() < last.hearings {
		s.awaitKept(ctx, last)
	}
	return last.snapshot, last.damage
}

func (s *Store) lockAndRefresh(ctx context.Context, wanted uint64) error {
	if err := s.loading.LockContext(ctx); err != nil {
		return s.eng.Explain(err)
	}
	defer s.loading.Unlock()
	return s.refresh(ctx, wanted)
}

// refresh loads the records, unless it has since there were so many changes. It needs the loading lock.
func (s *Store) refresh(ctx context.Context, wanted uint64) error {
	defer s.saveFiles()
	last := s.last.Load()
	if last != nil && last.changes >= wanted {
		return nil
	}
	changes := s.eng.PolicyChanges()
	own, err := s.load(ctx)
	if err != nil && !errors.Is(err, engine.ErrDamaged) { // which lasts until a repair, and that raises PolicyChanges
		return err
	}
	return s.update(func(next *loaded) {
		if last == nil {
			next.heard, next.forgotten = s.recall()
			next.snapshot = s.snapshotOfCopy()
		}
		if next.changes, next.damage = changes, err; err == nil {
			next.own = own
		}
	})
}

// update changes a copy of what was last loaded, and puts that in force.
func (s *Store) update(change func(*loaded)) error {
	s.updating.Lock()
	defer s.updating.Unlock()
	next := *cmp.Or(s.last.Load(), &loaded{})
	if change(&next); next.sound() {
		if err := next.merge(); err != nil {
			return err
		}
	}
	s.last.Store(&next)
	return nil
}

func (l *loaded) merge() error {
	if l.heard != nil && len(l.heard.beyond(l.own.cover())) > 0 {
		l.merged = l.own.join(*l.heard)
	} else {
		l.merged, l.heard = l.own, nil
	}
	fresh, err := l.merged.snapshot()
	if l.snapshot == Unknown || fresh.digest != l.snapshot.digest {
		l.snapshot = fresh
	}
	return err
}

// load reads the records, and waits until no crash can take them back.
func (s *Store) load(ctx context.Context) (ledger, error) {
	if err := s.eng.Enter(); err != nil {
		return ledger{}, err
	}
	defer s.eng.Leave()
	own := ledger{Seen: s.eng.Store().Progress().Clock.Clone(), retired: s.eng.Store().Retirements()} // first, so that it covers no more than was read
	now, err := s.db.Moment(ctx, false)
	if err != nil {
		return own, err
	}
	defer now.Close()
	if own.Versions, err = readVersions(now, Prefix); err != nil {
		return own, s.eng.Explain(err)
	}
	var edited uint64
	for name, of := range own.Versions {
		edited = max(edited, s.eng.EditedAt(Prefix+name))
		for _, v := range of {
			if !own.cover().Covers(v.dot()) {
				own.Seen.Raise(v.dot())
			}
		}
	}
	_, err = s.eng.View(ctx, func() (uint64, error) { return min(edited, now.Position), nil })
	return own, err
}

// A Change replaces every version of a name that the replica has.
type Change struct {
	Kind   Kind
	Name   string
	Value  []byte // a JSON object, or nil to delete
	Author string
}

// Change durably makes one.
func (s *Store) Change(ctx context.Context, c Change) (engine.Session, error) {
	if err := CheckName(c.Name); err != nil {
		return engine.Session{}, err
	} else if err := s.changing.LockContext(ctx); err != nil {
		return engine.Session{}, s.eng.Explain(err)
	}
	defer s.changing.Unlock()
	item, _, err := s.db.Get(ctx, c.Kind.Keys().From+c.Name)
	if err != nil {
		return engine.Session{}, err
	}
	item.Close()
	now, err := s.Current(ctx)
	if err == nil {
		err = now.admit(c)
	}
	if err != nil {
		return engine.Session{}, err
	}
	op := kv.Op{Key: item.Key, Context: item.Context, Value: c.Value}
	if c.Value == nil {
		op.Value = []byte(Deletion)
	}
	_, at, err := s.db.Write(ctx, kv.Request{Ops: []kv.Op{op}, Author: c.Author})
	if err == nil {
		s.keep()
	}
	return at, err
}

// admit passes a change that has something to delete, or that leaves its kind within the limits.
// A change that does not grow its entry always passes, so that a role can always be narrowed.
func (s *Snapshot) admit(c Change) error {
	old, found := s.Named(c.Kind, c.Name)
	if c.Value == nil && !found {
		return ErrNotDeclared
	} else if found && len(c.Value) <= len(old.Latest()) {
		return nil
	}
	count, bytes := 1, len(c.Value)
	for _, e := range s.All(c.Kind) {
		if e.Name != c.Name {
			count, bytes = count+1, bytes+len(e.Latest())
		}
	}
	if count > CountMax && !found || bytes > BytesMax {
		return ErrTooMany
	}
	return nil
}
